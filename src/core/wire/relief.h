#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace weft {

class ByteReader;
class ByteWriter;

// The rate of each of a group's hosts, in the order of their numbers, in percent of a sound one's.
using HostRates = std::vector<uint8_t>;
inline constexpr uint8_t kFullRate = 100;

// In place of a rate, for a host that shares no plane with some other of the group.
inline constexpr uint8_t kApart = 0;

// The hosts that a collective takes to be slow, and from which slice of its tensor on. Given the
// call, this fixes the plan, so it is all that hosts must agree on. Empty stands for the usual
// plan. The slices that go by one set of rates are an epoch.
//
// Each host starts with its own choice, and gives it up only for a greater one. Whoever chooses a
// greater one holds back something that every result needs. So no lesser plan can end in success
// anywhere, and nothing is lost by giving one up.
struct Relief {
  // They travel in every open.
  static constexpr size_t kMostEpochs = 4;
  static constexpr size_t kMostRuns = 128;
  static constexpr size_t kMostBytes = 1 + 3 * kMostEpochs + 5 * kMostRuns;

  // Neighbours in HostRates that have the same rate.
  struct Run {
    uint16_t first = 0;
    uint16_t count = 1;
    uint8_t rate = kApart;

    auto operator<=>(const Run&) const = default;
  };

  struct Epoch {
    uint16_t after_slices = 0;  // Of the epoch before. Zero for the first.
    std::vector<Run> slower;    // Than in the epoch before. In rising order.

    // The earlier change is the greater, so all that two reliefs share lies before an epoch of the
    // greater one. Otherwise any order would be safe. In this one, the worse news wins.
    std::strong_ordering operator<=>(const Epoch& other) const;
    bool operator==(const Epoch&) const = default;
  };

  std::vector<Epoch> epochs;

  // For the whole tensor.
  static Relief of(const HostRates& rates);

  // Keeps the first `epoch` epochs and then `slices` slices. The rest go by the lower of `rates`
  // and the present ones. The result is greater than this relief, unless it is the same.
  Relief changed_at(size_t epoch, int slices, const HostRates& rates) const;

  bool empty() const { return epochs.empty(); }
  bool is_well_formed(int members = UINT16_MAX) const;
  HostRates rates(int members, size_t epoch = kMostEpochs) const;

  // How many epochs keep their progress when one of the two gives way to the other.
  size_t epochs_shared_with(const Relief& other) const;

  // Under every plan a host sends to its sponsor: the next in a circle. So that one knows the
  // host's ranks, and can tell them from any that come back under the old group id. A host that is
  // apart passes over others that are. Both are indices into HostRates.
  int sponsor_of(int position, int members) const;

  size_t bytes() const;
  void write(ByteWriter& writer) const;
  static std::optional<Relief> read(ByteReader& reader);

  auto operator<=>(const Relief&) const = default;
};

}  // namespace weft
