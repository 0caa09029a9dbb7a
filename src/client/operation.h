#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/daemon_link.h"
#include "client/loan.h"
#include "client/membership.h"
#include "client/overtaking.h"
#include "client/spoilt_outputs.h"

namespace weft::clients {

class Client;

// A function of the application's, and the outcome that it is to be told.
struct Notification {
  std::function<void(const Status&)> tell;
  Status outcome;
};

// A request that the application has not released: a call, which is a collective or a message, or
// else a join, a question or a file. Only a call has any stage but kSubmitted.
struct Operation {
  enum class Stage {
    kWaiting,     // For its turn. It has no slot.
    kStaging,     // Its input is to be copied.
    kSubmitted,   // The daemon has it, or the next one will.
    kArrived,     // A receive that has succeeded, and waits until its output may be written.
    kDelivering,  // It has succeeded, and its output is to be copied.
    kFailed,      // A collective, which ends when those before it have.
    kEnded,       // It has its outcome, and no slot or loan any more.
  };

  // Settled when a copy falls due. A thread that has taken one changes the loan without the lock,
  // so no other may ask the loan meanwhile. A call that is being overtaken counts as taken too.
  struct Copy {
    enum class Kind : uint8_t {
      kInput,
      kSlices,
      kOutput,
      kOvertaking,
      kRestoration
    } kind = Kind::kInput;
    enum class State : uint8_t { kNone, kQuick, kLarge, kTaken } state = State::kNone;
  };

  Client* client = nullptr;
  bool is_active = false;
  Stage stage = Stage::kWaiting;
  uint32_t slot = kNoSlot;

  Outgoing message;  // Kept, to be sent again to a restarted daemon.
  Instant started;   // When it took its slot.
  Duration timeout{};
  Instant behind_since;  // When Slot::timeout_behind_ms began to run.

  std::shared_ptr<Membership> membership;  // None for a file or a question.
  std::optional<Error> taken_back;         // Why the library, and not the daemon, has ended it.

  // For a call.
  std::optional<Sequence> sequence;
  Call call;
  uint64_t number = 0;  // As in Submit.
  uint64_t place = 0;   // Among all the client's calls, while it is in a queue.
  Weight weight = kDefaultWeight;
  Duration unreachable_timeout = Duration::max();
  std::vector<Incarnation> answer;  // The input of a roll call.
  Loan loan;
  enum class Room { kUnsought, kRefused, kLent } room = Room::kUnsought;
  Instant needs_room_by = kNever;  // Once it has been refused memory.
  Instant progress_ahead{};        // Of the calls that it waits for, on the daemon's clock.
  bool is_last_try = false;
  bool is_question = false;   // It lends the daemon nothing but its slot.
  bool is_abandoned = false;  // It ends without a frozen daemon, which keeps its slot and loan.
  bool is_held = false;
  bool is_input_released = false;
  Copy copy;
  uint64_t copy_steps = 0;          // Since timeouts were last checked: see CopyMeter.
  std::set<uint32_t> slots_behind;  // Of receives that have begun, and need its buffers.
  uint64_t awaited_place = 0;       // For such a receive: of the call that it is behind.
  std::unique_ptr<Overtaking>
      overtaking;           // By its copy. Those calls stand still until that is made.
  bool is_watched = false;  // Its end must be seen to at once, even if nobody waits.
  int waiters = 0;
  bool expects_caller = false;  // One of the waiters is its caller, who has yet to wait.
  std::list<Notification> notifications;
  bool is_notified = false;  // It has had one, or will.
  SpoiltOutputs::Id spoilt = 0;
  double seconds_waited_for_peers = 0;
  Status outcome;  // Once it is an error, the call copies nothing more, but to restore its input.

  // For a send of a file.
  uint64_t intent = 0;             // As in LeftSend, or 0 if it has none.
  bool is_left_to_daemon = false;  // The application was told that it needs us no more.
  Instant awaited_until{};         // The latest deadline of any wait for it.
  bool is_loss_reported = false;
  bool is_failure_passed_on = false;  // To the daemon, after the library has taken it back.
  bool is_risk_reported = false;      // That it was left to a daemon which had not journaled it.
  bool is_overridden = false;  // This client has cancelled or replaced it, so kAborted is no news.

  // For a call, as in Dependency.
  Sequence queue_in_daemon() const {
    return start_of_queue({.sequence = sequence.value_or(0)}).sequence + (call.receives ? 1 : 0);
  }
  // A send must not succeed unless its receive does, and a copy can fail.
  bool holds_up_sender() const { return call.receives && loan.copies_output(); }
  bool sends_file() const { return message.attachment != nullptr; }
};

}  // namespace weft::clients
