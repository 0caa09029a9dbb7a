#include "lazy_signs.h"

#include <ATen/native/MathBitsFallback.h>

#include <bit>
#include <torch/csrc/distributed/c10d/ProcessGroup.hpp>

#include "backend.h"

namespace weft::pytorch {
namespace {

// A group may have one backend for each type of device.
bool is_for_this_backend(c10::ArrayRef<c10::IValue> arguments, c10::DispatchKeySet keys) {
  const c10::DeviceType device = c10::dispatchKeyToDeviceType(
      c10::toRuntimePerBackendFunctionalityKey(c10::DispatchKey::Dense, keys.highestBackendKey()));
  const auto* const group = std::ranges::find_if(arguments, &c10::IValue::isCustomClass);
  return group != arguments.end() &&
         dynamic_cast<Backend*>(
             group->toCustomClass<c10d::ProcessGroup>()->getBackend(device).get()) != nullptr;
}

// What PyTorch does by default.
struct Copying final : at::native::MathOpFallback {
  using MathOpFallback::MathOpFallback;
  bool is_bit_set(const at::Tensor& tensor) override { return tensor.key_set().has(key); }
};

template <c10::DispatchKey kSign>
void copy_for_other_backends(const c10::OperatorHandle& call, c10::DispatchKeySet keys,
                             torch::jit::Stack* stack) {
  if (is_for_this_backend(torch::jit::last(*stack, call.schema().arguments().size()), keys)) {
    call.redispatchBoxed(keys & c10::DispatchKeySet(c10::DispatchKeySet::FULL_AFTER, kSign), stack);
  } else {
    Copying(kSign, c10::toString(kSign)).fallback_impl(call, keys, stack);
  }
}

template <c10::DispatchKey kSign>
void intercept_lazy_sign() {
  // Never destroyed, since exit handlers may still make calls.
  static auto& kernels =
      *new torch::Library(torch::Library::IMPL, "c10d", kSign, __FILE__, __LINE__);
  for (const c10::OperatorName& call : c10::Dispatcher::singleton().getAllOpNames()) {
    if (call.getNamespace() != "c10d") continue;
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
