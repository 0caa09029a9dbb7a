#pragma once

#include <linux/bpf.h>

#include <span>
#include <string>

#include "io/descriptor.h"

namespace weft::srv6 {

// `name` is what `tc filter show` prints, and has at most 15 letters.
Result<Descriptor> load_tc_program(const char* name, std::span<const bpf_insn> code);

// A place for one BPF filter on an interface of the calling thread's network namespace. A filter
// stays until it is detached or the interface goes, whatever becomes of the process.
struct TcFilter {
  enum Direction { kIngress, kEgress };

  std::string interface;
  Direction direction = kIngress;
  int priority = 0;  // Lower numbers run first.

  Status attach(const Descriptor& program) const;  // Replaces any that is there.
  void detach() const;
  bool is_attached() const;  // Needs no privilege.
};

}  // namespace weft::srv6
