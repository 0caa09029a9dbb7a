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
// that have yet to read what it writes. But such a call may end only when a receive's sender has
// gone on. So a receive takes its bytes into a copy first, and then overtakes those calls or waits
// for them in a queue of its own. It waits to begin only where that would gain nothing: behind a
// writer of its own queue, or one whose result another call has yet to read. Even then it does not
// while a receive waits in a queue of its own, since any call of the group may depend on that one.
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
  void retry_put_off() { retry(put_off_); }
  std::vector<Operation*> put_off_calls() const;

  // For a call whose device is not ready. Nothing tells when it is, so it must be asked again.
  void await_device(Operation& call) { move(find(call), awaiting_devices_); }
  bool awaits_devices() const { return !awaiting_devices_.empty(); }
  void retry_devices();

  // Whether an earlier call that has not ended has any byte of its output, even in an input that it
  // has copied. That call may yet fail, so this one must write nothing before it has succeeded.
  bool must_defer_output(const Operation& call) const;

  // Whether one has yet to read or write any such byte.
  bool is_output_in_use(const Operation& call) const {
    return find_user_of_output(call, call.place) != 0;
  }

  std::vector<Operation*> users_before(const Operation& call, const Buffers& bytes) const;
  Operation* any_user_of_output(const Operation& call) const;
  Operation* user_of_output_at(uint64_t place, const Operation& call) const;  // If it still is one.

  // The calls whose progress brings the one at this place nearer to its end. It need not exist.
  std::span<Operation* const> under_way_before(uint64_t place) const;

  // For a call that has succeeded. If its output may not be written yet, this returns true, and
  // next() gives it once more when it may.
  bool wait_to_deliver(Operation& call);

  // Gives a last try to the calls that have been put off for memory for their whole timeout.
  void retry_overdue(Instant now);

  // The daemon takes a queue's calls in order, so the one behind begins only after this.
  void note_submitted(Operation& call);

  // Whether a call of the group has yet to read or write any of these bytes. If so, it is treated
  // as if a later call waited to write them.
  bool hurry_user_of(const Buffers& buffers, const Membership& membership);

  // The call will not read its input again, or will not write its output. Later ones may then.
  void release_input(const Operation& call);
  void release_output(const Operation& call);

  bool empty() const { return places_.empty(); }
  bool has_calls_in(const Membership& group) const { return groups_.contains(group.number); }
  bool has_waiting() const { return waiting_ > 0; }
  size_t under_way() const { return under_way_; }
  std::vector<Operation*> waiting_in(const Membership& membership) const;  // To begin.
  std::vector<Operation*> under_way_in(const Membership& membership) const;
  std::vector<Operation*> arrived_in(const Membership& membership) const;  // In their order.

  // A group that has failed gets no more calls, so those that wait need be looked at only once.
  void note_dropped(const Membership& membership);
  bool has_dropped(const Membership& membership) const;

  // The ranks from which a receive with this tag waits for its turn.
  std::set<int> senders_awaited(const Membership& membership, uint32_t tag) const;

  struct Timeouts {
    Duration plain = Duration::max();
    Duration unreachable = Duration::max();

    bool limit_to(const Timeouts& other);  // Returns whether either has become shorter.
    auto operator<=>(const Timeouts&) const = default;
  };

  // A call keeps its own timeout while it waits, which those under way before it must enforce. It
  // stands still behind a call whose timeout is held.
  std::span<Operation* const> under_way_with(const Operation& call) const;
  Timeouts shortest_timeouts_waiting_with(const Operation& call) const;
  void set_held(Operation& call, bool is_held);

  // So must those of another queue that it waits for, even if their own timeouts are held.
  bool inherits_timeout(const Operation& call) const;

  // What has changed in who waits for whom. This looks at every queue, so among many it lets
  // changes gather, unless `is_due`.
  struct News {
    std::vector<Operation*> heirs;  // A call under way of each queue that inherits other timeouts.
    std::vector<Dependency> dependencies;
  };
  News take_news(bool is_due);
  void note_new_daemon();  // To which all dependencies are news.

 private:
  struct Key {
    MemberNumber member = 0;
    uint64_t arrived = 0;  // The place of the receive whose own queue this is, or 0.
    Sequence first = 0;

    auto operator<=>(const Key&) const = default;
  };

  struct Queue {
    Key key;
    std::map<uint64_t, Operation*> waiting;                        // By place.
    std::set<std::pair<Duration, uint64_t>> timeouts;              // Of those, with their places.
    std::set<std::pair<Duration, uint64_t>> unreachable_timeouts;  // Likewise.
    std::set<uint64_t> held;  // Places, of calls under way too.
    std::vector<Operation*> under_way;
    const Operation* unsubmitted = nullptr;
    uint64_t awaited_place = 0;        // Of the call that has stalled it, or 0.
    uint64_t urgent_until = 0;         // Its calls up to this place are spared the limits above.
    std::list<Queue>* list = nullptr;  // That it is in.

    Duration shortest_running_timeout() const;
    Timeouts shortest_timeouts() const;
  };
  using Position = std::list<Queue>::iterator;

  struct Place {
    Operation* call = nullptr;
    Position queue;
    std::list<Queue> stalled;  // Until this call lets go of a buffer.
  };

  struct Group {
    BufferIndex unread_inputs;
    BufferIndex read_inputs;
    BufferIndex outputs;
    size_t arrived = 0;
    bool has_dropped = false;
  };

  static Key key_of(const Operation& call);
  Position find(const Operation& call) const { return places_.at(call.place).queue; }
  Position find_or_make(const Key& key);
  std::vector<Position> queues_between(const Key& first, const Key& end) const;
  static void move(Position queue, std::list<Queue>& to);
  void retry(Position queue);
  void retry(std::list<Queue>& queues);
  void leave(Position queue, const Operation& call);
  void hurry_send_at(uint64_t place);
  bool has_room(const Queue& queue, const Operation& call) const;
  uint64_t find_user_of_output(const Operation& call, uint64_t place) const;
  uint64_t find_dependency_of_receive(const Operation& call, uint64_t place) const;
  uint64_t find_dependency(const Operation& call, uint64_t place) const;
  std::map<Key, Timeouts> find_inherited_timeouts() const;
  std::map<Key, Key> find_dependencies() const;

  // Each queue is in one of these, or is stalled at a place.
  std::list<Queue> ready_;    // To be looked at.
  std::list<Queue> put_off_;  // Until any call ends.
  std::list<Queue> resting_;  // Until one of their own calls moves.
  std::list<Queue> awaiting_devices_;
  std::map<Key, Position> queues_;
  std::map<MemberNumber, Group> groups_;  // Those that have queues.
  std::map<uint64_t, Place> places_;      // Of all calls.
  std::map<Key, Timeouts> inherited_;
  std::map<Key, Key> dependencies_;  // For each stalled queue, the one at the end of its chain.
  size_t changes_ = 0;               // Since those were updated.
  uint64_t last_place_ = 0;
  size_t waiting_ = 0;
  size_t under_way_ = 0;
};

}  // namespace weft::clients
