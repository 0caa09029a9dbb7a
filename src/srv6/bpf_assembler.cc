#include "srv6/bpf_assembler.h"

#include <linux/if_ether.h>
#include <linux/pkt_cls.h>

#include <cstddef>

#include "core/wire/segment_list.h"

namespace weft::srv6 {

BpfAssembler::BpfAssembler() {
  apply(BPF_MOV, kPacket, kArgument1);
}

void BpfAssembler::add(int code, int target, int source, int offset, int32_t constant) {
  code_.push_back({.code = static_cast<uint8_t>(code),
                   .dst_reg = static_cast<uint8_t>(target),
                   .src_reg = static_cast<uint8_t>(source),
                   .off = static_cast<int16_t>(offset),
                   .imm = constant});
}

void BpfAssembler::apply(int operation, Register target, int32_t constant) {
  add(BPF_ALU64 | operation | BPF_K, target, 0, 0, constant);
}

void BpfAssembler::apply(int operation, Register target, Register source) {
  add(BPF_ALU64 | operation | BPF_X, target, source, 0, 0);
}

void BpfAssembler::set(Register target, uint64_t constant) {
  add(BPF_LD | BPF_DW | BPF_IMM, target, 0, 0, static_cast<int32_t>(constant));
  add(0, 0, 0, 0, static_cast<int32_t>(constant >> 32));
}

void BpfAssembler::to_network_order(Register target) {
  add(BPF_ALU | BPF_END | BPF_TO_BE, target, 0, 0, 32);
}

void BpfAssembler::load_from_packet(int size, int offset) {
  add(BPF_LD | size | BPF_ABS, 0, 0, 0, offset);
}

void BpfAssembler::load_packet_length() {
  add(BPF_LDX | BPF_W | BPF_MEM, kResult, kPacket, offsetof(__sk_buff, len), 0);
}

void BpfAssembler::store_on_stack(int size, int offset, int32_t constant) {
  add(BPF_ST | size | BPF_MEM, kStack, 0, offset, constant);
}

void BpfAssembler::point_to_stack(Register target, int offset) {
  apply(BPF_MOV, target, kStack);
  apply(BPF_ADD, target, offset);
}

void BpfAssembler::call(bpf_func_id function) {
  add(BPF_JMP | BPF_CALL, 0, 0, 0, function);
}

void BpfAssembler::count(int map, int index) {
  constexpr int kKeyAt = -4;
  store_on_stack(BPF_W, kKeyAt, index);
  add(BPF_LD | BPF_DW | BPF_IMM, kArgument1, BPF_PSEUDO_MAP_FD, 0, map);
  add(0, 0, 0, 0, 0);
  point_to_stack(kArgument2, kKeyAt);
  call(BPF_FUNC_map_lookup_elem);
  unless(BPF_JEQ, kResult, 0, [&] {
    apply(BPF_MOV, kArgument1, 1);
    add(BPF_STX | BPF_DW | BPF_ATOMIC, kResult, kArgument1, 0, BPF_ADD);
  });
}

void BpfAssembler::skip_rest_if(int comparison, Register one, uint64_t other) {
  set(kArgument5, other);
  jumps_to_end_.push_back(code_.size());
  add(BPF_JMP | comparison | BPF_X, one, kArgument5, 0, 0);
}

void BpfAssembler::skip_rest_unless_in_block() {
  load_from_packet(BPF_H, kEtherTypeAt);
  skip_rest_if(BPF_JNE, kResult, ETH_P_IPV6);
  load_from_packet(BPF_W, kBlockAt);
  skip_rest_if(BPF_JNE, kResult, kAddressBlock);
}

void BpfAssembler::land(size_t jump) {
  code_[jump].off = static_cast<int16_t>(code_.size() - jump - 1);
}

void BpfAssembler::exit_with(int verdict) {
  apply(BPF_MOV, kResult, verdict);
  add(BPF_JMP | BPF_EXIT, 0, 0, 0, 0);
}

void BpfAssembler::drop() {
  exit_with(TC_ACT_SHOT);
}

std::vector<bpf_insn> BpfAssembler::finish() {
  for (const size_t jump : jumps_to_end_) land(jump);
  exit_with(TC_ACT_UNSPEC);
  return std::move(code_);
}

}  // namespace weft::srv6
