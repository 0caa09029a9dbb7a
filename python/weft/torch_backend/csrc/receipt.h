#pragma once

#include <atomic>
#include <cstdint>

namespace weft::pytorch {

// Whether the script has learnt of a failure. The errors that tell of it sign this as they reach
// the script, so one that only lies in a Work or in a future does not count.
class Receipt {
 public:
  void sign() {
    is_signed_ = true;
    ++all_signatures_;
  }
  bool is_signed() const { return is_signed_; }

  // Whether the script has learnt of any failure since this was made.
  bool is_any_signed_since() const { return all_signatures_ != earlier_signatures_; }

 private:
  static inline std::atomic<uint64_t> all_signatures_ = 0;

  const uint64_t earlier_signatures_ = all_signatures_;
  std::atomic<bool> is_signed_ = false;
};

}  // namespace weft::pytorch
