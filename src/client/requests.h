#pragma once

#include <deque>
#include <list>
#include <vector>

#include "client/operation.h"

namespace weft::clients {

// A client's requests, and the slots of those that the daemon has.
class Requests {
 public:
  Requests(Client* client, Arena& arena) : client_(client), arena_(arena) {}

  Operation& make(Duration timeout, std::shared_ptr<Membership> membership);
  void release(Operation& operation);

  // Once its rank has left, and its last request has been released.
  void release_if_unused(Membership& membership);
  void give_back_records();  // Of those that have been.

  enum class Kind { kFile, kQuestion, kCall };
  Status take_slot(Operation& operation, Kind kind, Instant now);
  void free_slot(Operation& operation);  // And its loan.
  void free_only_slot(Operation& operation);
  Slot& slot_of(const Operation& operation) const { return arena_.table().slots[operation.slot]; }
  Operation* in_slot(uint32_t slot) const {
    return slot < by_slot_.size() ? by_slot_[slot] : nullptr;
  }
  uint32_t end_of_slots() const { return static_cast<uint32_t>(by_slot_.size()); }

  // All that have slots, and those of them that the daemon has yet to conclude. Both are in the
  // order in which they took their slots.
  std::vector<Operation*> with_slots() const;
  std::vector<Operation*> unfinished() const;

  // Ends a request without the daemon. Returns false if that has decided its outcome first.
  bool take_back(Operation& operation, const Error& error);

  // Takes over the slot and the loan of an abandoned call, until the daemon has let go of them.
  void keep_for_daemon(Operation& call);
  void release_abandoned(bool has_daemon);

  // Ends it in another slot, since a frozen daemon may yet answer in its own. False if none is
  // free.
  bool abandon_question(Operation& question, const Error& error, Instant now);

  // Both are for one whose slot is concluded. The second records its outcome in its membership, for
  // the next daemon, and is harmless to repeat.
  Status outcome_of(const Operation& operation) const;
  void settle(const Operation& operation) const;
  void record_success(const Operation& operation) const;

 private:
  struct Pool {
    uint32_t first_unused = 0;
    std::vector<uint32_t> freed;
  };

  Client* client_;
  Arena& arena_;
  std::deque<Operation> operations_;  // Never shrinks, so a stale request can be told.
  std::vector<Operation*> released_;
  std::vector<Operation*> by_slot_;
  std::vector<Operation*> abandoned_;
  std::list<Extent> unused_records_;
  Pool file_slots_{0};
  Pool other_slots_{kFileSlots};
  Instant last_started_{};
};

}  // namespace weft::clients
