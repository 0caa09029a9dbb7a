#include "lazy_signs.h"

#include <ATen/native/MathBitsFallback.h>

#include <bit>
#include <list>
#include <torch/csrc/distributed/c10d/GroupRegistry.hpp>
#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>

#include "backend.h"

namespace weft::pytorch {
namespace {

// The functional calls name theirs. Null if the call has none.
c10::intrusive_ptr<c10d::ProcessGroup> group_in(const c10::FunctionSchema& schema,
                                                const torch::jit::Stack& stack) {
  std::optional<int> index = schema.argumentIndexWithName("process_group");
  if (!index) index = schema.argumentIndexWithName("group_name");
  if (!index) return nullptr;
  const c10::IValue& group = torch::jit::peek(stack, *index, schema.arguments().size());
  if (group.isString()) return c10d::resolve_process_group(group.toStringRef());
  return group.isCapsule()
             ? c10::static_intrusive_pointer_cast<c10d::ProcessGroup>(group.toCapsule())
             : group.toCustomClass<c10d::ProcessGroup>();
}

// A group may have one backend for each type of device.
bool has_this_backend(c10d::ProcessGroup& group, c10::DispatchKeySet keys) {
  const c10::DeviceType device = c10::dispatchKeyToDeviceType(
      c10::toRuntimePerBackendFunctionalityKey(c10::DispatchKey::Dense, keys.highestBackendKey()));
  return dynamic_cast<Backend*>(group.getBackend(device).get()) != nullptr;
}

// A functional collective that only reads its inputs gets a copy, since some take no conjugate. No
// schema says of a receive that it writes, and a wait finds its call by the tensor's storage.
bool needs_tensor_itself(const c10::OperatorName& call) {
  if (call.getNamespace() != "_c10d_functional") return call.getNamespace() == "c10d";
  const auto known = c10::Dispatcher::singleton().findSchema(call);
  return known &&
         (known->schema().is_mutable() || !(known->schema().argumentIndexWithName("input") ||
                                            known->schema().argumentIndexWithName("inputs")));
}

// What PyTorch does by default.
struct Copying final : at::native::MathOpFallback {
  using MathOpFallback::MathOpFallback;
  bool is_bit_set(const at::Tensor& tensor) override { return tensor.key_set().has(key); }
};

template <c10::DispatchKey kSign>
void copy_for_other_backends(const c10::OperatorHandle& call, c10::DispatchKeySet keys,
                             torch::jit::Stack* stack) {
  if (const auto group = group_in(call.schema(), *stack);
      !group || has_this_backend(*group, keys)) {
    call.redispatchBoxed(keys & c10::DispatchKeySet(c10::DispatchKeySet::FULL_AFTER, kSign), stack);
  } else {
    Copying(kSign, c10::toString(kSign)).fallback_impl(call, keys, stack);
  }
}

template <c10::DispatchKey kSign>
void intercept_lazy_sign() {
  // Never destroyed, since exit handlers may still make calls.
  static auto& libraries = *new std::list<torch::Library>;
  for (const c10::OperatorName& call : c10::Dispatcher::singleton().getAllOpNames()) {
    if (!needs_tensor_itself(call)) continue;
    torch::Library& kernels = libraries.emplace_back(
        torch::Library::IMPL, std::string(*call.getNamespace()), kSign, __FILE__, __LINE__);
    kernels.impl(c10::toString(call).c_str(),
                 torch::CppFunction::makeFromBoxedFunction<&copy_for_other_backends<kSign>>());
  }
}

}  // namespace

void receive_lazy_tensors_uncopied() {
  intercept_lazy_sign<c10::DispatchKey::Conjugate>();
  intercept_lazy_sign<c10::DispatchKey::Negative>();
}

bool has_lazy_sign(const at::Tensor& tensor) {
  return tensor.is_conj() || tensor.is_neg();
}

std::vector<std::byte> lazy_sign_bits(const at::Tensor& tensor) {
  static_assert(std::endian::native == std::endian::little);
  constexpr std::byte kSignBit{0x80};
  if (!has_lazy_sign(tensor)) return {};
  require(tensor.is_floating_point() || tensor.is_complex(),
          "call resolve_neg() on integers first");
  std::vector<std::byte> bits(tensor.element_size());
  if (tensor.is_neg() != tensor.is_conj()) bits.back() = kSignBit;
  if (tensor.is_neg() && tensor.is_complex()) bits[bits.size() / 2 - 1] = kSignBit;
  return bits;
}

}  // namespace weft::pytorch
