#pragma once

#include <cstdint>
#include <vector>

namespace weft::clients {

// The bytes of one strided buffer, without their order: a row that is repeated along each axis.
class Footprint {
 public:
  struct Axis {
    uint64_t stride = 0;
    uint64_t count = 0;
  };

  // `start` is the lowest address. Rows with up to `slack` bytes between them count as one.
  Footprint(uintptr_t start, uint64_t row_bytes, std::vector<Axis> axes, uint64_t slack = 0);

  uintptr_t start() const { return start_; }
  uint64_t span() const;  // From its lowest byte to its highest.

  uint64_t row_bytes() const { return row_bytes_; }
  uint64_t period() const;  // The greatest that divides all its strides, or 0.
  uint64_t count_rows() const;
  uint64_t offset_of_row(uint64_t number) const;

  // Takes bounded time, and lists no rows. It is exact for views of one array, and errs towards
  // "yes" for strides so unrelated that a long search does not settle it.
  bool shares_bytes_with(const Footprint& other) const;

 private:
  uintptr_t start_;
  uint64_t row_bytes_;
  std::vector<Axis> axes_;  // The shortest stride first.
};

}  // namespace weft::clients
