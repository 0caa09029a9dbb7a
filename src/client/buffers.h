#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "client/copy_meter.h"
#include "client/diversion.h"
#include "client/footprint.h"
#include "weft/weft.h"

namespace weft::clients {

bool is_readable(std::span<std::byte> memory);

// The application's memory that makes up one tensor. Offsets count the tensor's bytes end to end.
class Buffers {
 public:
  Buffers() = default;
  explicit Buffers(std::span<std::byte> row) { append(row.data(), row.size(), {}); }

  // A row of bytes, repeated along each of the axes. False if its addresses would wrap around.
  bool append(std::byte* data, uint64_t row_bytes, std::span<const weft_axis> axes);

  // From now on the memory is never touched, unless this is null. False if it lacks a function.
  bool reach_by(const weft_accessor* accessor);
  bool reach_by(const weft_polled_accessor* accessor);
  bool has_accessor() const { return accessor_.read != nullptr || is_polled(); }
  bool is_polled() const { return polled_.poll != nullptr; }
  bool is_ready() const { return !is_polled() || polled_.is_ready(polled_.context) != 0; }

  uint64_t bytes() const { return bytes_; }
  bool empty() const { return bytes_ == 0; }
  bool is_one_row() const { return regions_.size() == 1 && regions_.front().axes.empty(); }

  // From the lowest byte of each buffer to its highest.
  std::span<const std::span<std::byte>> hulls() const { return hulls_; }
  bool overlap(const Buffers& other) const;

  // Exact, and slower: two columns of a matrix overlap, but share no bytes.
  bool share_bytes_with(const Buffers& other) const;

  // Buffers that touch make one region.
  size_t count_regions() const { return regions_.size(); }
  struct Outline {
    std::span<std::byte> hull;
    uint64_t period = 0;  // Its rows begin at multiples of this in its hull. 0 if it has only one.
    uint64_t row_bytes = 0;
  };
  Outline outline(size_t region) const;  // Needs no memory.
  Footprint footprint(size_t region) const { return regions_[region].footprint(); }

  // Whether all of the other's bytes are plainly among these.
  bool cover(const Buffers& other) const;

  // What is left of the regions, each by itself and for comparisons of addresses alone. Rows are
  // cut by the other's rows. Anything strided is kept, unless it is covered, and cuts nothing.
  std::vector<Buffers> regions_without(const Buffers& other) const;

  // Memory behind an accessor is taken on trust.
  bool have_readable_ends() const;
  bool are_writable(const CopyMeter& meter = {}, Copiers::Team team = {}) const;

  // The team, if its threads may all copy different parts at once. Otherwise the caller alone.
  Copiers::Team team_among(Copiers::Team team) const;

  // From now on, copies pass over the regions whose address passes the test.
  void skip_if(const std::function<bool(const std::byte*)>& test);
  Buffers without_skipped() const;  // For comparisons of addresses alone.

  // From now on, the offsets of copies do not count these bytes. Those of a diversion still do.
  void leave_out(uint64_t offset, uint64_t bytes) { gap_ = {offset, bytes}; }

  // Replaces any earlier one, unless it is null.
  void divert(const std::shared_ptr<const Diversion>& diversion) {
    if (diversion != nullptr) diversion_ = diversion;
  }
  const Diversion* diversion() const { return diversion_.get(); }

  // Whether both plainly give the same bytes.
  bool reads_like(const Buffers& other) const;

  // With each row's offset.
  void visit_rows(const std::function<void(uint64_t, std::span<std::byte>)>& visit) const;

  // These return false if the memory cannot be read, or cannot be written. Only one thread may use
  // them at a time, or those of team_among().
  [[nodiscard]] bool read(uint64_t offset, std::span<std::byte> to) const;
  [[nodiscard]] bool write(uint64_t offset, std::span<const std::byte> from) const;

  // The same, but a polled accessor's copies run on until the last has returned, which must be
  // called even after a failure.
  [[nodiscard]] bool start_read(uint64_t offset, std::span<std::byte> to) const;
  [[nodiscard]] bool start_write(uint64_t offset, std::span<const std::byte> from) const;
  [[nodiscard]] bool finish_copies() const;

 private:
  struct Axis {
    uint64_t count = 0;
    int64_t stride = 0;
    bool operator==(const Axis&) const = default;

    uint64_t distance() const { return stride < 0 ? -static_cast<uint64_t>(stride) : stride; }
  };
  struct Region {
    uint64_t offset = 0;
    std::byte* data = nullptr;
    uint64_t row_bytes = 0;
    std::vector<Axis> axes;  // The innermost first.
    uint64_t period = 0;     // These two are its footprint's, if it has axes.
    uint64_t joined_row_bytes = 0;
    bool is_skipped = false;
    mutable bool is_known_readable = false;
    mutable bool is_known_writable = false;

    bool operator==(const Region& other) const {
      return data == other.data && row_bytes == other.row_bytes && axes == other.axes;
    }
    std::byte* row(uint64_t number) const;
    std::span<std::byte> hull() const;
    Footprint footprint(uint64_t slack = 0) const;
    bool has_usable_rows(bool for_writing, const CopyMeter& meter = {},
                         Copiers::Team team = {}) const;
  };
  enum class Access : uint8_t { kRead, kWrite };

  template <Access kAccess>
  bool copy_around_gap(uint64_t offset, std::span<std::byte> flat) const;
  template <Access kAccess>
  bool copy_around_diversion(uint64_t offset, std::span<std::byte> flat) const;
  template <Access kAccess>
  bool copy(uint64_t offset, std::span<std::byte> flat) const;
  template <Access kAccess>
  bool copy(const Region& region, uint64_t offset, std::span<std::byte> flat) const;

  std::vector<Region> regions_;  // Rows that touch are joined.
  std::vector<std::span<std::byte>> hulls_;
  uint64_t bytes_ = 0;
  Diversion::Stretch gap_;
  weft_accessor accessor_{};
  weft_polled_accessor polled_{};
  std::shared_ptr<const Diversion> diversion_;
};

}  // namespace weft::clients
