#pragma once

#include <linux/bpf.h>

#include <cstdint>
#include <span>
#include <vector>

namespace weft::srv6 {

// Where things lie in an Ethernet frame that holds IPv6 and UDP.
inline constexpr int kEtherTypeAt = 12;
inline constexpr int kIpv6At = 14;
inline constexpr int kNextHeaderAt = kIpv6At + 6;
inline constexpr int kBlockAt = kIpv6At + 24;  // The destination address begins with it.
inline constexpr int kSegmentsAt = kBlockAt + 4;
inline constexpr int kUdpAt = kIpv6At + 40;

// Writes a small BPF program for tc. Ours are a few dozen instructions each, with their constants
// filled in when they are made, so neither the build nor a host needs a compiler for BPF.
//
// A program runs from top to bottom. Whether it skips the rest or reaches its end, the packet goes
// on to the next filter.
class BpfAssembler {
 public:
  // Calls and loads from the packet leave their result in kResult, and spoil all registers but the
  // last three.
  enum Register : uint8_t {
    kResult = 0,
    kArgument1 = 1,
    kArgument2 = 2,
    kArgument3 = 3,
    kArgument4 = 4,
    kArgument5 = 5,
    kPacket = 6,
    kSaved = 7,
    kStack = 10,
  };

  BpfAssembler();

  // `operation` is one of the kernel's, such as BPF_MOV or BPF_ADD. All work on 64 bits.
  void apply(int operation, Register target, int32_t constant);
  void apply(int operation, Register target, Register source);
  void set(Register target, uint64_t constant);
  void to_network_order(Register target);  // Its low 32 bits.

  // `size` is BPF_B, BPF_H, BPF_W or BPF_DW.
  void load_from_packet(int size, int offset);  // In the host's byte order.
  void load_packet_length();
  void store_on_stack(int size, int offset, int32_t constant);
  void point_to_stack(Register target, int offset);

  void call(bpf_func_id function);

  // Adds one to the 64-bit entry `index` of an array map.
  void count(int map, int index);

  // `comparison` is one of the kernel's, such as BPF_JNE. All are of 64 bits, without sign.
  void skip_rest_if(int comparison, Register one, uint64_t other);
  void skip_rest_unless_in_block();  // Unless it is IPv6, addressed to a segment list.

  // Jumps over what `write` adds.
  template <typename Writer>
  void unless(int comparison, Register one, int32_t other, Writer write) {
    const size_t jump = code_.size();
    add(BPF_JMP | comparison | BPF_K, one, 0, 0, other);
    write();
    land(jump);
  }

  void drop();

  std::vector<bpf_insn> finish();

 private:
  void add(int code, int target, int source, int offset, int32_t constant);
  void land(size_t jump);
  void exit_with(int verdict);

  std::vector<bpf_insn> code_;
  std::vector<size_t> jumps_to_end_;
};

}  // namespace weft::srv6
