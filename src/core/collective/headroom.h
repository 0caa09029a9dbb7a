#pragma once

#include <cstddef>
#include <span>

#include "core/collective/summation.h"

namespace weft {

// Gives narrow partial sums of floats the range for all of their ranks, in no more bytes.
//
// A sum of 2^k ranks needs k more binades than its type has. The codes for them come from the NaNs,
// and from the last bit of the type's k - 1 highest binades. Every smaller number keeps its bits,
// and so does the greatest finite one. So nearly every slot is summed as it is.
class Headroom {
 public:
  enum class Form : uint8_t { kElement, kPartial, kWide };

  // For a sum, premultiplied or not. With no binades, this changes nothing.
  Headroom(Element element, Reduction reduction, int binades)
      : element_(element), reduction_(reduction), binades_(binades) {}

  explicit operator bool() const { return binades_ > 0; }
  int binades() const { return binades_; }

  // Whether these mean the same as elements and as partials, and would if they were doubled. So if
  // an addend and the sum are ordinary, the other addend has been read rightly too.
  bool are_ordinary(const std::byte* numbers, size_t bytes) const;

  // As combine(), for a sum. Narrow operands of several ranks are partials.
  void add(std::span<const Partial> operands, std::byte* to, Form form, size_t bytes) const;

 private:
  Element element_;
  Reduction reduction_;
  int binades_;
};

}  // namespace weft
