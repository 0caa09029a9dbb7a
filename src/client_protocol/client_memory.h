#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "client_protocol/protocol.h"
#include "client_protocol/slot.h"
#include "core/base/result.h"
#include "core/base/users.h"

namespace weft::clients {

// A client's shared memory, mapped by the client or by its daemon.
class ClientMemory {
 public:
  // Refuses any file whose pages could be taken from under us, which would be a fatal signal.
  static Result<std::shared_ptr<ClientMemory>> map(int descriptor);
  // Whether this process has the addresses to map one more.
  static bool has_room_for_another();
  ClientMemory(const ClientMemory&) = delete;
  ~ClientMemory();

  // Unmaps the memory without keeping the process's other threads waiting. It takes long, and the
  // object is of no further use.
  void unmap_gradually();

  std::byte* base() const { return base_; }
  SlotTable& table() const { return *reinterpret_cast<SlotTable*>(base_); }

  // Nothing if any of it lies outside.
  std::optional<std::span<std::byte>> find(Extent extent) const;

 private:
  explicit ClientMemory(std::byte* base) : base_(base) {}

  std::byte* base_;
};

// How much more the daemon will hold for the clients that draw on this.
struct Budget {
  int64_t members = 0;       // Ranks in groups.
  int64_t roster_ranks = 0;  // The sizes of those groups, added up.
  int64_t requests = 0;
  int64_t operations = 0;  // In the transport. The ranks of a host make one of a collective.
  int64_t past_departures = 1 << 20;  // From before this daemon. These are never given back.
  int64_t planned_ranges = 0;
  int64_t dependencies = 1 << 17;  // See Dependency.

  // What of those two is kept for operations that are the first of their queues.
  int64_t reserved_operations = 0;
  int64_t reserved_ranges = 0;
  int64_t ranges_for_awaited = 0;  // Of those, for operations that another host has too.

  int64_t schedules = 0;  // How many operations hold a part of this budget.
  int64_t blocked = 0;    // How many wait for those to end.
  Instant advanced_at{};  // When one that they wait for last made progress, or ended.
};

// What the daemon holds on a client's behalf. Operations keep it after the client has gone.
struct Account {
  std::shared_ptr<ClientMemory> memory;
  UserId user = kOperator;
  std::shared_ptr<Budget> budget;
  uint32_t free_file_slots = kFileSlots;
  uint32_t free_other_slots = kSlots - kFileSlots;
  bool has_just_detached = false;  // Its last message left the daemon a descriptor to keep.

  uint32_t& free_slots_like(uint32_t slot) {
    return slot < kFileSlots ? free_file_slots : free_other_slots;
  }
};

// The means to answer one request: its slot in the client's memory.
class Reply {
 public:
  // Nothing if there is no such slot, or the client has more requests than slots.
  static std::optional<Reply> open(std::shared_ptr<Account> account, uint32_t slot);

  Reply(Reply&&) = default;
  ~Reply() {
    if (account_ == nullptr) return;
    ++account_->free_slots_like(slot_);
    leave_out_of_budget();
  }

  // For a kind of request whose number is bounded otherwise.
  void leave_out_of_budget() {
    if (std::exchange(is_in_budget_, false)) ++account_->budget->requests;
  }

  Account& account() const { return *account_; }
  Slot& slot() const { return account_->memory->table().slots[slot_]; }
  void conclude(const Status& status) const { account_->memory->table().conclude(slot_, status); }
  void announce() const { account_->memory->table().announce(slot_); }

  // Only for one of the slots of files.
  SendNotes& send_notes() const { return account_->memory->table().sends[slot_]; }

 private:
  Reply(std::shared_ptr<Account> account, uint32_t slot)
      : account_(std::move(account)), slot_(slot) {}

  std::shared_ptr<Account> account_;
  uint32_t slot_;
  bool is_in_budget_ = true;
};

}  // namespace weft::clients
