// How a send gets its turn.

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/files/outgoing_file.h"

namespace weft {
namespace {

// A send behind others asks the receiver nothing unless they have got no turn for this part of its
// timeout. Then it does, to find out for itself whether it should time out, and whom to blame.
constexpr int kQuietPartOfTimeout = 8;

}  // namespace

// The next incarnation reports the loss, unless it can go on from this.
void OutgoingFile::journal_without_turn() {
  journal_due_ = kNever;
  if (journal_.has_turn() || std::exchange(is_journaled_without_turn_, true)) return;
  record_.store(journal_.SerializeAsString());
}

bool OutgoingFile::have_clients_gone() const {
  return !callers_.is_awaited() && !is_given_up() &&
         std::ranges::all_of(turn_watchers_,
                             [](const auto& each) { return each.caller == kNoCaller; });
}

// A client that is still there gives its orders again, in the order of their calls, and none that
// has resumed may come before those. It may also have told its application of a failure by then.
void OutgoingFile::note_whether_left() {
  if (journal_.has_turn()) return;
  const std::optional<HostKey> key = exchange_.intended_receiver();
  const bool is_left = key && have_clients_gone();
  if (is_left == journal_.is_left()) return;
  journal_.set_is_left(is_left);
  if (is_left) note_ends(*key);
  is_journaled_without_turn_ = false;
  journal_without_turn();
}

void OutgoingFile::note_ends(HostKey receiver_key) {
  journal_.set_fabric_id(context_.settings.fabric_id);
  journal_.set_sender_key(context_.key);
  journal_.set_receiver_key(receiver_key);
}

void OutgoingFile::follow_earlier_sends(Instant now) {
  if (!waits_for_earlier_sends_ || journal_.has_turn()) return;
  if (journal_.is_hashed()) note_disk_work(position_.moved_at());
  if (position_.is_next()) {
    waits_for_earlier_sends_ = false;
    return exchange_.begin_new_session(now);  // A turn that is on its way may be too early.
  }
  const Instant quiet_until = position_.moved_at() + timeout() / kQuietPartOfTimeout;
  if (now < quiet_until) exchange_.pause(quiet_until);
}

bool OutgoingFile::is_given_up() const {
  return !journal_.has_turn() && std::ranges::all_of(turn_watchers_, [](const TurnWatcher& each) {
    return each.was_given_up && each.was_given_up();
  });
}

// The turn was issued before this moment. So if an application still waits, the turn comes before
// that of every send that begins after the application hears of a failure.
Status OutgoingFile::take_turn(files::Turn turn, Instant now) {
  if (journal_.has_turn()) return {};
  if (waits_for_earlier_sends_) {
    if (journal_.is_hashed()) note_disk_work(last_answer_);  // They will get theirs too.
    return {};
  }
  if (is_given_up()) {
    return local_trouble({ErrorCode::kAborted, "its application has given up waiting"});
  }
  turn.set_is_late(turn_deadline_.has_passed(now));
  // The receiver decides at the rename. To give up here keeps no newer send out, and leaves the
  // identity free to be used again.
  if (turn.is_late() && !position_.follows_no_stranger(turn)) {
    const char* const doubt = turn.has_is_contested()
                                  ? "has been sent a file of this name which may be newer"
                                  : "runs a release too old to rule out a newer file of this name";
    return local_trouble(
        {ErrorCode::kTimedOut, fmt::format("it first reached {} after its timeout, and that {}; "
                                           "send it again if it is still wanted",
                                           host_name(receiver()), doubt)});
  }
  position_.complete(turn);
  keep_turn(turn, now);
  return {};
}

void OutgoingFile::keep_turn(const files::Turn& turn, Instant now) {
  for (const TurnWatcher& each : std::exchange(turn_watchers_, {})) {
    if (each.note_turn) each.note_turn(turn.SerializeAsString());
  }
  position_.note_taken(turn, now);
  *journal_.mutable_turn() = turn;
  note_ends(*exchange_.receiver_key());
  record_.store(journal_.SerializeAsString());
  if (progress_.phase == FilePhase::kAwaitingTurn) enter(FilePhase::kOffering, now);
}

}  // namespace weft
