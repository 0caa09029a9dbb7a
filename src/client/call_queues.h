#pragma once

#include <list>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "client/buffer_index.h"
#include "client/operation.h"

namespace weft::clients {

// Decides when each of a client's calls has its turn. Until then a call holds no shared memory, and
// the daemon does not know of it.
//
// A group's collectives are one queue, and so are its sends to one rank, or its receives from one,
// under each tag. All ranks make a queue's calls in one order, so none needs a later one in order
// to end. That is why limits may hold back any call but the first of a queue, and never deadlock.
//
// A call also waits for the earlier ones of its whole group that write what it reads or writes, or
// that have yet to read what it writes. But a receive waits for such readers only once its bytes
// have arrived in a copy: a reader may be a send that ends only when the peer's has.
class CallQueues {
 public:
  // A call behind the first begins only while less than this is under way. Enough to hide a round
  // trip and a copy, and little enough for 64 clients to fit in a tenant's share of the daemon.
  static constexpr size_t kMostCallsInQueue = 16;
  static constexpr uint64_t kMostBytesInQueue = 64 << 20;
  static constexpr size_t kMostCallsInClient = 128;

  // A call that fills the queue by itself waits for those before it, so that it can use their
  // pages.
  static constexpr uint64_t kMostBytesBeforeLargeCall = 4 << 20;

  // Whether it would have its turn at once, if it were added.
  bool would_begin(const Operation& call) const;

  // If this throws, the call must still be removed.
  void add(Operation& call);
  void remove(Operation& call);

  // A call whose turn has come, or null. It is given again until it is begun, put off or removed.
  Operation* next();
  void begin(Operation& call);
  void put_off(Operation& call);  // Until another has been removed.

  bool is_output_yet_to_be_read(const Operation& call) const;
  void wait_again(Operation& call);

  // Gives a last try to the calls that have been put off for memory for their whole timeout.
  void retry_overdue(Instant now);

  // The daemon takes a queue's calls in order, so the one behind begins only after this.
  void note_submitted(Operation& call);
  void release_input(const Operation& call);  // Later calls may then write it.

  // Whether a call of the group has yet to read or write any of these bytes. If so, it is treated
  // as if a later call waited to write them.
  bool hurry_user_of(const Buffers& buffers, const Membership& membership);

  bool has_waiting() const { return waiting_ > 0; }
  size_t under_way() const { return under_way_; }
  std::vector<Operation*> waiting_in(const Membership& membership) const;
  std::vector<Operation*> under_way_in(const Membership& membership) const;
  Operation* earliest() const;  // Or null.

  // The ranks from which a receive with this tag waits for its turn.
  std::set<int> senders_awaited(const Membership& membership, uint32_t tag) const;

  // A call keeps its own timeout while it waits, which those under way before it must enforce.
  std::span<Operation* const> under_way_with(const Operation& call) const;
  Duration shortest_timeout_waiting_with(const Operation& call) const;
  void set_held(Operation& call, bool is_held);

  // So must those of another queue that it waits for, even if their own timeouts are held. This
  // gives a call under way of each queue for which that has changed.
  std::vector<Operation*> update_inherited_timeouts();
  bool inherits_timeout(const Operation& call) const { return inherited_.contains(key_of(call)); }

 private:
  using Key = std::pair<MemberNumber, Sequence>;

  struct Queue {
    std::map<uint64_t, Operation*> waiting;                    // By place.
    std::set<std::pair<Duration, uint64_t>> running_timeouts;  // Of those, with their places.
    std::vector<Operation*> under_way;
    const Operation* unsubmitted = nullptr;
    uint64_t awaited_place = 0;  // Of the call that its first waiting one was last found to need.
    uint64_t urgent_until = 0;   // Its calls up to this place begin whatever the limits are.
    std::list<Queue>* list = nullptr;  // That it is in.
  };
  using Position = std::list<Queue>::iterator;

  struct Group {
    BufferIndex inputs;
    BufferIndex outputs;
  };

  static Key key_of(const Operation& call);
  Position find(const Operation& call) const { return queues_.at(key_of(call)); }
  std::vector<Position> queues_of(const Membership& membership) const;
  static void move(Position queue, std::list<Queue>& to);
  void retry_stalled();
  void hurry_send_at(uint64_t place);
  bool has_room(const Queue& queue, const Operation& call) const;
  uint64_t find_dependency(const Operation& call, uint64_t place) const;

  std::list<Queue> ready_;    // To be looked at.
  std::list<Queue> stalled_;  // Until any call lets go of memory.
  std::list<Queue> resting_;  // Until one of their own calls moves.
  std::map<Key, Position> queues_;
  std::map<MemberNumber, Group> groups_;  // Those that have queues.
  std::map<uint64_t, Key> keys_;          // Of all calls, by place.
  std::map<Key, Duration> inherited_;
  bool has_changed_ = false;  // Since those were updated.
  uint64_t last_place_ = 0;
  size_t waiting_ = 0;
  size_t under_way_ = 0;
};

}  // namespace weft::clients
