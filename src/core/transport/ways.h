#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "core/transport/way.h"

namespace weft {

// One stream's Way in each plane, and which of them its data may take.
//
// Planes need no weights: a port asks for data when it is free, and gets some if its plane's
// windows are open. Data keeps to the planes that rank best, and leaves one that has gone silent
// without waiting for a verdict. Calls that have no comment are those of Way, for all planes
// together.
class Ways {
 public:
  Ways(Context& context, const Request& request, HostId peer, Instant now);

  // `lost_in` is the plane that has lost the slot, if it is a repeat.
  enum class Turn : uint8_t { kNone, kScout, kNewData, kAnyData };
  Turn turn_of(Port port, std::optional<int> lost_in, Instant now, Instant& paced_until) {
    return ways_.size() == 1 ? Turn::kAnyData : turn_among_planes(port, lost_in, now, paced_until);
  }
  Way& operator[](Port port) const { return *ways_[port]; }

  // Applies an acknowledgement to the scoreboard. Returns the packets that it takes out of flight.
  Scoreboard::ByPlane apply(const Ack& ack, Scoreboard& scoreboard, Instant now);

  // After that. Tells the scoreboard what has been lost.
  void learn(const Ack& ack, const Scoreboard::ByPlane& delivered, Way::Outcome outcome,
             Scoreboard& scoreboard, Instant now);

  void start_by_ticket(Instant now) {
    for (const auto& way : ways_) way->start_by_ticket(now);
  }
  void restart() { std::ranges::for_each(ways_, &Way::restart); }
  void skip_wait() { std::ranges::for_each(ways_, &Way::skip_wait); }

  // What is in flight no longer counts against the windows.
  void release_windows() {
    for (const auto& way : ways_) way->charge_windows(0);
  }

  std::vector<Packet> take_round_of_search(Duration pause, Instant now);
  void end_search() { std::ranges::for_each(ways_, &Way::end_search); }
  bool is_searching() const { return std::ranges::any_of(ways_, &Way::is_searching); }

  void note_lost_open(Instant now) {
    for (const auto& way : ways_) way->note_lost_open(now);
  }
  bool may_lose_open(PathId path, Instant sent_at) const {
    return along(path).may_lose_open(path, sent_at);
  }

  bool crosses_spines() const { return std::ranges::all_of(ways_, &Way::crosses_spines); }
  bool has_no_path() const { return std::ranges::all_of(ways_, &Way::has_no_path); }
  Duration queueing_allowance() const;
  Duration processor_wait() const { return ways_.front()->processor_wait(); }

  bool may_be_in_receive_queue(Duration silence) const {
    return ways_.front()->may_be_in_receive_queue(silence);
  }

  void prefetch(Prefetcher& prefetcher) const {
    fetch_ahead(ways_);
    context_.steering.prefetch(peer_);
    prefetcher.later<&Ways::prefetch_each>(*this);
  }

 private:
  void prefetch_each(Prefetcher& prefetcher) const {
    for (const auto& way : ways_) prefetcher.follow(*way);
  }
  Way& along(PathId path) const { return *ways_[context_.steering.plane_of(path)]; }
  Turn turn_among_planes(Port port, std::optional<int> lost_in, Instant now, Instant& paced_until);

  template <typename Visitor>
  void divide(const Ack& ack, Visitor visit) const;

  Context& context_;
  const Request& request_;
  HostId peer_;
  Instant lost_at_ = Instant::min();
  std::vector<std::unique_ptr<Way>> ways_;  // By plane.
};

}  // namespace weft
