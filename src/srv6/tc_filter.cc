#include "srv6/tc_filter.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>

#include <cstring>

namespace weft::srv6 {
namespace {

bpf_tc_hook hook_of(const TcFilter& filter) {
  libbpf_set_print(nullptr);  // It would print errors that are expected, such as "exists".
  bpf_tc_hook hook{};
  hook.sz = sizeof(hook);
  hook.ifindex = static_cast<int>(if_nametoindex(filter.interface.c_str()));
  hook.attach_point = filter.direction == TcFilter::kIngress ? BPF_TC_INGRESS : BPF_TC_EGRESS;
  return hook;
}

// libbpf insists that even the padding of its options is zero, so they are filled in place.
void describe(const TcFilter& filter, bpf_tc_opts& options) {
  std::memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
  options.handle = 1;
  options.priority = filter.priority;
}

}  // namespace

Result<Descriptor> load_tc_program(const char* name, std::span<const bpf_insn> code) {
  const int program =
      bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, name, "", code.data(), code.size(), nullptr);
  if (program >= 0) return Descriptor(program);
  return system_error("cannot load a BPF program, which needs root and CONFIG_BPF_SYSCALL",
                      ErrorCode::kUnavailable, -program);
}

Status TcFilter::attach(const Descriptor& program) const {
  bpf_tc_hook hook = hook_of(*this);
  bpf_tc_opts options;
  describe(*this, options);
  options.prog_fd = program.get();
  options.flags = BPF_TC_F_REPLACE;
  int result = bpf_tc_hook_create(&hook);
  if (result == 0 || result == -EEXIST) result = bpf_tc_attach(&hook, &options);
  if (result == 0) return {};
  return system_error("cannot attach a BPF filter to " + interface +
                          ", which needs root, CONFIG_NET_SCH_INGRESS and CONFIG_NET_CLS_BPF",
                      ErrorCode::kUnavailable, -result);
}

void TcFilter::detach() const {
  const bpf_tc_hook hook = hook_of(*this);
  bpf_tc_opts options;
  describe(*this, options);
  bpf_tc_detach(&hook, &options);
}

bool TcFilter::is_attached() const {
  const bpf_tc_hook hook = hook_of(*this);
  bpf_tc_opts options;
  describe(*this, options);
  return bpf_tc_query(&hook, &options) == 0;
}

}  // namespace weft::srv6
