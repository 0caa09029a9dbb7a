#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "core/topology/node_id.h"
#include "core/transport/request.h"

namespace weft {

class Operation;

// What an operation does when it is offered the link.
enum class Use : uint8_t {
  kIdle,      // It has nothing to send until a packet or a timer concerns it.
  kBlocked,   // A window or the pace holds it back, as it would any other to the same host.
  kDeclined,  // Something else does.
  kMeasured,  // It sent a scout or a reference.
  kSentData,
};

struct LinkUse {
  Use use;
  int packets = 0;
};

// Operations in line for the link. Each keeps its place until it is sent to the back, but those
// that would only decline are passed over at no cost, however many there are.
//
// Those of one queue stay in their order, so the first ends as early as it can, and a later one
// gets only what the earlier ones leave. It cannot time out for that, since their progress counts
// for it.
class Line {
 public:
  // `peer` is the host that it sends to, if there is only one.
  void add(Operation& operation, const OperationId& id, std::optional<HostId> peer);
  void remove(const Operation& operation);
  void send_to_back(const Operation& operation);  // With the rest of its queue.
  bool empty() const { return places_.empty(); }
  size_t size() const { return places_.size(); }
  bool is_idle() const { return awake_.empty(); }

  // It may no longer be idle.
  void wake(const Operation& operation);

  struct Taker : LinkUse {
    Operation* operation;
  };

  // Offers the link to one after another, until `transmit(operation)` takes it.
  template <typename Transmit>
  std::optional<Taker> offer(Transmit& transmit) {
    blocked_.clear();
    refusals_ = 0;
    for (auto next = awake_.begin(); next != awake_.end();) {
      Place& place = *next->second;
      const LinkUse usage = transmit(*place.operation);
      if (usage.use >= Use::kMeasured) return Taker{usage, place.operation};
      note_refusal(place, usage.use);
      next = awake_.upper_bound(place.number);
    }
    return std::nullopt;
  }

 private:
  struct Place;
  using ById = std::multimap<OperationId, Place*>;
  struct Place {
    Operation* operation;
    std::optional<HostId> peer;
    uint64_t number = 0;
    bool is_awake = true;
    ById::iterator by_id;
  };
  using Places = std::map<uint64_t, Place*>;  // By number.

  void send_queue_to_back(ById::iterator from);
  void note_refusal(Place& place, Use use);
  void wake(Place& place);
  void wake_next_to(std::optional<HostId> peer);

  std::unordered_map<const Operation*, Place> places_;
  ById by_id_;
  Places awake_;

  // Those that wait for the same window as several that are awake. Whenever one of the latter
  // ceases to wait for it, the first of these takes its place.
  std::map<std::optional<HostId>, Places> behind_;
  std::map<std::optional<HostId>, int> blocked_;  // In the offer under way.
  int refusals_ = 0;                              // Likewise, by those that had something to send.
  uint64_t numbers_ = 0;
};

}  // namespace weft
