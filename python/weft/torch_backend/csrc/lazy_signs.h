// Tensors whose values are the conjugates or the negatives of what their memory holds, such as
// `z.conj()` and `z.conj().imag`.
#pragma once

#include "tensors.h"

namespace weft::pytorch {

// PyTorch gives a backend a copy of such a tensor, so a result written there would be lost. From
// now on this backend gets the tensor itself. Other backends still get the copy.
void receive_lazy_tensors_uncopied();

bool has_lazy_sign(const at::Tensor& tensor);

// For each byte of an element, the bits in which its value differs from its memory. Empty if none
// do.
std::vector<std::byte> lazy_sign_bits(const at::Tensor& tensor);

}  // namespace weft::pytorch
