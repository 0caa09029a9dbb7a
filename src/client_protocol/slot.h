#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client_protocol/doorbell.h"
#include "client_protocol/message_ring.h"
#include "core/base/digest.h"
#include "core/base/last_progress.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/wire/suspect.h"

namespace weft::clients {

// How a send of a file gets one of its host's places. While it waits the daemon holds no descriptor
// for it, so the library must give the order again.
enum FilePlace : int32_t {
  kPlaceWanted = -100,  // By the library, with the order.
  kPlaceAwaited,        // By the daemon: there is none yet.
  kPlaceOffered,        // By the daemon: give the order again.
  kPlaceClaimed,        // By the library, as it does so.
  kPlaceTaken,          // By the daemon: the send goes on without the client.
  kPlaceDetached,       // By the library, to a frozen daemon: the order may not be given again.
};

// How a receive whose bytes the library must copy out keeps its sender from succeeding until then.
enum OutputCopy : int32_t {
  kOutputCopyNeeded = -200,  // By the library, as it submits the receive.
  kOutputCopyDue,            // By the daemon: all the bytes are in shared memory.
  kOutputCopyMade,           // By the library, which claimed the success before it began.
  kOutputCopyPutOff,         // By the library: an earlier call has the buffer, so do not wait.
  kOutputCopyAdvanced,  // By the library: still due, but a slice further than the daemon knows.
};

// A file as it was when the application sent it. Only bytes with this digest are saved. The version
// ends the send early after most changes.
struct SourceStamp {
  uint64_t version = 0;
  uint64_t size = 0;
  Digest digest;
};

// What it takes to report a send as failed.
struct LeftSend {
  uint64_t transfer = 0;  // As in FileOrder.
  HostId receiver = 0;
  std::string name;
  uint64_t intent = 0;  // Tells this call's intent from those of others under the same identity.
  std::optional<uint64_t> receiver_key;
};

// A stalled operation asks after its peer several times in each timeout. With a short one that
// never ran out, it would fill the control class.
inline constexpr Duration kShortestTimeoutToHold = 1s;

// Where the daemon reports on one request. It lies in the client's memory, so it outlives the
// daemon, and the daemon believes nothing in it that could harm anyone but that client's group.
//
// The daemon and the library can both end a request, and either may be frozen at any instruction.
// So one word decides, it leaves the pending state only by compare-and-swap, and the loser obeys:
//
//     pending --> claimed --> succeeded     the daemon has won
//     pending --> succeeded or failed       the daemon has won
//     pending --> taken back                the library has won
//     pending --> withdrawn                 it cannot succeed, but the daemon still has its memory
//     withdrawn --> failed or taken back
class Slot {
 public:
  // By the client, before it names the slot in a message.
  void clear();

  // By the daemon, before it lets any peer or rank know of a success. False if it has lost.
  //
  // The rank is not told yet. One that has been told may leave at once, so should the daemon die
  // just then, the host's other ranks must be able to tell without it.
  bool claim_success();

  // Stores the outcome, unless it is decided already. A claimed success stands, whatever `status`
  // is. Nobody hears of it before SlotTable::announce().
  void conclude(const Status& status);

  // By the library, when it gives up on its daemon. False if it has lost, and the request then has
  // the daemon's outcome.
  bool take_back();

  // By the library, for a receive whose rank leaves. False if it has succeeded. Otherwise its
  // outcome() means nothing, since the daemon may have been writing a message too.
  bool withdraw(std::string_view reason);
  std::optional<std::string> reason_for_withdrawal() const;  // In the client's own words.

  bool is_claimed() const { return state_ == kClaimed; }
  bool is_taken_back() const { return state_ == kTakenBack; }
  bool is_concluded() const { return is_final(state_); }

  // Once it is concluded, and was not taken back.
  Status outcome() const;

  // By the daemon, before it concludes a call: see weft_wait_measured.
  void set_wait_for_peers(Duration time) {
    seconds_for_peers_.store(static_cast<float>(to_seconds(time)), std::memory_order_relaxed);
  }
  double seconds_waited_for_peers() const { return seconds_for_peers_; }

  // How many plans the operation has had. While it is zero, the workspace holds nothing of worth.
  std::atomic<uint64_t> plans;

  // That of the host's ranks in the operation. Zero until it has started with this rank in it.
  // For a request about a file, it counts the fresh starts since the last lasting headway.
  std::atomic<uint64_t> incarnation;
  bool has_run() const { return incarnation != 0; }

  // By the daemon alone, on its clock. `owner` tells this request from the slot's earlier ones.
  std::optional<LastProgress> last_progress(uint64_t owner, Instant now) const;
  void set_last_progress(uint64_t owner, const LastProgress& last);
  Instant advanced_at() const { return progress_owner_ != 0 ? advanced_at_.load() : Instant(); }

  // Likewise: Request::suspect.
  std::optional<Suspect> suspect() const;
  void set_suspect(const std::optional<Suspect>& suspect);

  // By the library. While a message's timeout is held it does not run, and once it is let go it
  // runs from the beginning. A receive that is only posted need not begin before its send has.
  void hold_timeout(bool is_posted = false) { hold_ = is_posted ? kPosted : kHeld; }
  void let_timeout_run();

  // By the library: the shortest timeout of the calls that wait there behind this one, if it is
  // shorter than this one's. Otherwise 0. The setter returns whether it has changed.
  std::atomic<uint32_t> timeout_behind_ms;
  bool set_timeout_behind(uint32_t milliseconds);

  // By the daemon, on its clock, after it has read that timeout: when any daemon first did.
  Instant note_timeout_behind(Instant now);

  // By the library, for the operation and for each call that waits for it: as in Request.
  void limit_unreachable_timeout(Duration timeout);
  Duration unreachable_timeout() const;

  // By the daemon. take_end_of_hold() is true once after each hold.
  bool is_timeout_held() const { return hold_ % 2 == kHeld; }
  bool is_posted() const { return hold_ == kPosted; }
  bool take_end_of_hold();
  bool has_unseen_end_of_hold() const { return hold_ == kHoldEnded; }

  // The answers to questions.
  // A host for FindCaller and FindHost, a rank for FindSender, or -1. For a send of a file, it is
  // a FilePlace, and for a receive it may be an OutputCopy.
  std::atomic<int32_t> found;
  bool is_output_copy_due() const;
  void note_advance_of_copy();  // By the library.
  bool take_advance_of_copy();  // By the daemon.
  bool is_output_copied() const { return found == kOutputCopyMade; }
  enum class FileState : uint32_t { kUnknown, kPartial, kSaved, kCancelled };
  FileState file_state;
  uint64_t file_bytes_saved;  // Until the request ends, the furthest that any daemon has come.
  uint64_t file_bytes_in_all;

  // The HostKey of a file's receiver. The library repeats an order to the next daemon, by when the
  // number in it may be another host's. FindHost gives it too, for the orders that follow.
  std::optional<uint64_t> receiver_key() const;
  void set_receiver_key(uint64_t key) { receiver_key_ = key + 1; }

  // By the library, before it orders a send. A daemon may look at the file only long afterwards.
  SourceStamp source() const { return source_; }
  void set_source(const SourceStamp& stamp) { source_ = stamp; }

  // Likewise, for a daemon that never gets the order. It lasts until a daemon fails the request.
  LeftSend send() const;
  void set_send(const LeftSend& send);

 private:
  static constexpr uint32_t kPending = 0;
  static constexpr uint32_t kSuccess = 1;
  static constexpr uint32_t kFirstError = 2;
  static constexpr uint32_t kClaimed = 0x100;
  static constexpr uint32_t kTakenBack = 0x101;
  static constexpr uint32_t kWithdrawn = 0x102;

  static constexpr uint32_t kHeld = 1;
  static constexpr uint32_t kHoldEnded = 2;
  static constexpr uint32_t kPosted = 2 + kHeld;

  static bool is_final(uint32_t state) {
    return state != kPending && state != kClaimed && state != kWithdrawn;
  }
  bool change(uint32_t from, uint32_t to) { return state_.compare_exchange_strong(from, to); }
  std::string message() const;
  void set_message(std::string_view text);

  std::atomic<uint32_t> state_;
  std::array<char, 880> message_;  // The daemon may write it before it loses.
  std::atomic<float> seconds_for_peers_;
  std::atomic<Instant> behind_since_;             // Or kNever.
  std::atomic<uint32_t> unreachable_timeout_ms_;  // 0 if there is none.
  std::atomic<uint32_t> suspect_;                 // Its symptom above its host.
  std::atomic<uint32_t> suspect_lasted_ms_;       // 0 if there is none.
  std::atomic<uint32_t> hold_;

  SourceStamp source_;

  std::atomic<uint64_t> progress_owner_;
  std::atomic<Instant> advanced_at_;
  std::atomic<Instant> restarted_at_;

  std::atomic<uint64_t> receiver_key_;  // Plus one, so that zero is none.
};

// What a send of a file keeps beside its slot.
class SendNotes {
 public:
  static constexpr size_t kTurnBytes = 112;

  // By the client, with the slot.
  void clear();

  // By the daemon, for the next one: see FileRequest::turn.
  std::string turn() const;
  void set_turn(std::string_view turn);

  // Who must make the send's failure known. If it is the library when the client goes, the daemon
  // records the send as lost. The application becomes the owner by being told.
  enum class Owner : uint32_t { kNobody, kLibrary, kDaemon, kApplication, kListOfFailures };
  std::atomic<Owner> owner;
  bool pass_to_daemon() { return pass(Owner::kLibrary, Owner::kDaemon); }
  void pass_to_library() { pass(Owner::kDaemon, Owner::kLibrary); }
  void pass_to_list() { pass(Owner::kDaemon, Owner::kListOfFailures); }  // Before it is settled.

  // Where the library has logged the send (see abort_log.h), or 0. Once it is journaled or has
  // ended, the daemon stores kSettled and erases that record.
  static constexpr uint32_t kSettled = 0xffffffff;
  std::atomic<uint32_t> offset_in_log;
  bool is_logged() const { return offset_in_log != 0 && offset_in_log != kSettled; }

  // Whether it needs no more records. A failure is settled before it is saved, or in the slot.
  bool is_durable() const { return offset_in_log == kSettled && owner != Owner::kListOfFailures; }

  // By the library: as in FileRequest. Daemons put the deadline off while the send waits in line.
  std::atomic<Instant> ordered_at;
  std::atomic<Instant> turn_deadline;
  std::atomic<uint32_t> is_let_go;

 private:
  bool pass(Owner from, Owner to) { return owner.compare_exchange_strong(from, to); }

  std::atomic<uint32_t> turn_length_;  // Written last.
  std::array<char, kTurnBytes> turn_;
};

// The first slots are for requests about files. The others are enough for a send to each of 16,384
// ranks and a receive from each. Only those that are used take memory.
inline constexpr uint32_t kFileSlots = 1024;
inline constexpr uint32_t kSlots = 34 * 1024;

// The start of a client's shared memory. All zeros at first.
struct SlotTable {
  static constexpr size_t kSlotsOffset = 152 << 10;

  // Tells the client's threads that a slot has been concluded. Harmless to repeat.
  void announce(uint32_t slot);
  void conclude(uint32_t slot, const Status& status);  // And announces it.

  void post_notice(std::string_view line);

  // By the library. Visits the slots below `end` that were announced since it last did, but for
  // those of files. If `visit` throws, some are not visited until they are announced again.
  template <typename Visit>
  void take_announced(uint32_t end, Visit visit) {
    for (uint32_t first = kFileSlots; first < end; first += 64) {
      std::atomic<uint64_t>& word = announced[first / 64];
      for (uint64_t bits = word != 0 ? word.exchange(0) : 0; bits != 0; bits &= bits - 1) {
        visit(first + std::countr_zero(bits));
      }
    }
  }

  std::atomic<uint64_t> heartbeat;
  std::array<char, 64> host_name;  // For messages. The daemon writes it before its welcome.
  Duration round_trip;             // Likewise. For the ids that the client draws: see group_key.h.
  // By the daemon, as 1, before its welcome to a tenant: see HoleFiller.
  std::atomic<uint64_t> must_allocate_loans;
  // By the daemon. It shows life while a ping waits behind other messages.
  std::atomic<uint64_t> messages_read;
  // By the library, as 1, if its process may end without a Leave for each rank. They have then
  // left, and have not died.
  std::atomic<uint64_t> has_left_all;
  // By the daemon, as 1, before its welcome, if half of its places for clients are taken.
  std::atomic<uint64_t> is_crowded;

  alignas(64) Doorbell doorbell;
  std::array<std::atomic<uint64_t>, kSlots / 64> announced;  // A bit for each slot.
  std::array<SendNotes, kFileSlots> sends;
  std::array<char, 256> device;  // See weft_link_device. Written with host_name.

  // By the daemon: its latest line for the application's log, and then how many there have been.
  std::array<char, 400> notice;
  std::atomic<uint64_t> notices;

  std::atomic<uint32_t> file_slots_used;  // By the library. No later slot has ever held a send.

  // By the daemon, before its welcome: one more than the user whose folder takes this client's
  // intents. 0 if it keeps none. The library clears it as it reads it.
  std::atomic<uint64_t> intents_user;

  // By the daemon, as 1, before its welcome, if it cannot see memory freed: see MemoryLedger.
  std::atomic<uint32_t> loans_count_for_good;

  // By the daemon, as 1, from before its welcome until it has tried to make the intents' folder.
  std::atomic<uint32_t> is_making_folder;

  alignas(4096) std::array<Slot, kSlots> slots;
  MessageRing messages;
};
static_assert(sizeof(SlotTable) ==
              SlotTable::kSlotsOffset + kSlots * sizeof(Slot) + MessageRing::kBytes);

// A client shares one sparse file of this size. Only the pages that it uses take memory.
#ifdef __SANITIZE_THREAD__
// ThreadSanitizer leaves a process too few addresses for more than twenty clients of the full size.
inline constexpr uint64_t kClientMemoryBytes = uint64_t{2} << 30;
#else
inline constexpr uint64_t kClientMemoryBytes = uint64_t{64} << 30;
#endif

}  // namespace weft::clients
