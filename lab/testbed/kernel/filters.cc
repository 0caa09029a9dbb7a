#include "lab/testbed/kernel/filters.h"

#include <cmath>

#include "core/wire/codec.h"
#include "srv6/bpf_assembler.h"

namespace weft {
namespace {

using srv6::BpfAssembler;
using enum BpfAssembler::Register;

constexpr int kShiftPriority = 10'000;  // After every fault.

uint64_t nanoseconds_of(Instant time) {
  return time.time_since_epoch() / 1ns;
}

void skip_rest_unless_active(BpfAssembler& program, const InjectedFault& injected) {
  program.call(BPF_FUNC_ktime_get_ns);
  program.skip_rest_if(BPF_JLT, kResult, nanoseconds_of(injected.at));
  program.skip_rest_if(BPF_JGE, kResult, nanoseconds_of(injected.until));
  if (injected.fault.kind != FaultKind::kFlap) return;
  program.set(kSaved, nanoseconds_of(injected.at));
  program.apply(BPF_SUB, kResult, kSaved);
  program.set(kSaved, injected.fault.period / 1ns);
  program.apply(BPF_DIV, kResult, kSaved);
  program.skip_rest_if(BPF_JSET, kResult, 1);  // It is up in the odd periods.
}

// Neighbour discovery suffers from faults too, but is not counted.
void count_if_ours(BpfAssembler& program, int id, const Descriptor& counters) {
  program.load_packet_length();
  program.unless(BPF_JLT, kResult, srv6::kIpv6At + kHeaderBytes, [&] {
    program.load_from_packet(BPF_H, srv6::kUdpAt);
    program.apply(BPF_SUB, kResult, kUdpPort);
    program.unless(BPF_JGE, kResult, kMostLanes, [&] {
      program.count(counters.get(), packets_hit_entry(id));
      program.load_from_packet(BPF_B, srv6::kIpv6At + kKindAt);
      program.apply(BPF_AND, kResult, kKindMask);
      program.unless(BPF_JNE, kResult, static_cast<int>(PacketKind::kData),
                     [&] { program.count(counters.get(), data_packets_hit_entry(id)); });
    });
  });
}

}  // namespace

Result<Descriptor> load_shift_program(NodeId node) {
  constexpr int kListBytes = sizeof(SegmentList);
  constexpr int kRestBytes = kListBytes - sizeof(NodeId);
  constexpr int kCopyAt = -16;  // On the stack.
  BpfAssembler program;
  program.skip_rest_unless_in_block();
  program.load_from_packet(BPF_H, srv6::kSegmentsAt);
  program.skip_rest_if(BPF_JNE, kResult, node.bits());

  const auto copy = [&](bpf_func_id direction, int offset, int bytes) {
    program.apply(BPF_MOV, kArgument1, kPacket);
    program.apply(BPF_MOV, kArgument2, offset);
    program.point_to_stack(kArgument3, kCopyAt);
    program.apply(BPF_MOV, kArgument4, bytes);
    program.apply(BPF_MOV, kArgument5, BPF_F_RECOMPUTE_CSUM);
    program.call(direction);
  };
  copy(BPF_FUNC_skb_load_bytes, srv6::kSegmentsAt + sizeof(NodeId), kRestBytes);
  program.store_on_stack(BPF_H, kCopyAt + kRestBytes, 0);
  copy(BPF_FUNC_skb_store_bytes, srv6::kSegmentsAt, kListBytes);
  return srv6::load_tc_program("weft_shift", program.finish());
}

srv6::TcFilter shift_filter(const std::string& port) {
  return {port, srv6::TcFilter::kIngress, kShiftPriority};
}

Result<Descriptor> load_fault_program(const InjectedFault& injected, const Descriptor& counters) {
  const Fault& fault = injected.fault;
  BpfAssembler program;
  skip_rest_unless_active(program, injected);
  if (fault.over > 0) {
    program.load_packet_length();
    program.skip_rest_if(BPF_JLE, kResult, srv6::kIpv6At + fault.over);
  }
  if (fault.kind == FaultKind::kLoss) {
    program.call(BPF_FUNC_get_prandom_u32);
    program.skip_rest_if(BPF_JGE, kResult, static_cast<uint64_t>(std::ldexp(fault.share, 32)));
  }
  count_if_ours(program, injected.id, counters);
  if (fault.kind != FaultKind::kDegrade) program.drop();
  return srv6::load_tc_program("weft_fault", program.finish());
}

srv6::TcFilter fault_filter(int id, Link link) {
  return {link.from.numbered_name(), srv6::TcFilter::kIngress, 1 + id};
}

}  // namespace weft
