#include "client_protocol/slot.h"

#include <algorithm>
#include <cstring>

#include "client_protocol/protocol.h"
#include "client_protocol/send_intent.h"

namespace weft::clients {

void Slot::clear() {
  plans = 0;
  incarnation = 0;
  progress_owner_ = 0;
  receiver_key_ = 0;
  hold_ = 0;
  suspect_lasted_ms_.store(0, std::memory_order_relaxed);
  timeout_behind_ms = 0;
  unreachable_timeout_ms_.store(0, std::memory_order_relaxed);
  set_wait_for_peers({});
  found = -1;
  state_ = kPending;
}

bool Slot::is_output_copy_due() const {
  const int32_t copy = found;
  return copy == kOutputCopyDue || copy == kOutputCopyAdvanced;
}

void Slot::note_advance_of_copy() {
  int32_t due = kOutputCopyDue;
  found.compare_exchange_strong(due, kOutputCopyAdvanced);
}

bool Slot::take_advance_of_copy() {
  int32_t advanced = kOutputCopyAdvanced;
  return found.compare_exchange_strong(advanced, kOutputCopyDue);
}

void Slot::let_timeout_run() {
  if (is_timeout_held()) hold_ = kHoldEnded;
}

// In this order, so that the daemon never counts a new timeout from the start of an old one.
bool Slot::set_timeout_behind(uint32_t milliseconds) {
  if (timeout_behind_ms == milliseconds) return false;
  behind_since_ = kNever;
  timeout_behind_ms = milliseconds;
  return true;
}

Instant Slot::note_timeout_behind(Instant now) {
  Instant since = kNever;
  behind_since_.compare_exchange_strong(since, now);
  return std::clamp(since, Instant(), now);
}

void Slot::limit_unreachable_timeout(Duration timeout) {
  if (timeout < unreachable_timeout()) unreachable_timeout_ms_ = timeout / 1ms;
}

// It sets how often a peer is asked, and never runs out for one that is only late.
Duration Slot::unreachable_timeout() const {
  const Duration timeout = unreachable_timeout_ms_.load() * 1ms;
  return timeout == 0s ? Duration::max() : std::max(timeout, kShortestTimeoutToHold);
}

bool Slot::take_end_of_hold() {
  uint32_t ended = kHoldEnded;
  return hold_ == kHoldEnded && hold_.compare_exchange_strong(ended, 0);
}

std::optional<uint64_t> Slot::receiver_key() const {
  const uint64_t stored = receiver_key_;
  return stored == 0 ? std::nullopt : std::optional(stored - 1);
}

std::optional<Suspect> Slot::suspect() const {
  const uint32_t word = suspect_;
  const Suspect suspect{static_cast<HostId>(word), static_cast<Symptom>(word >> 16),
                        suspect_lasted_ms_.load() * 1ms};
  const bool is_valid = suspect.lasted > 0s && suspect.symptom <= kLastSymptom;
  return is_valid ? std::optional(suspect) : std::nullopt;
}

void Slot::set_suspect(const std::optional<Suspect>& suspect) {
  suspect_lasted_ms_ = 0;
  if (suspect) {
    suspect_ = static_cast<uint32_t>(suspect->symptom) << 16 | suspect->host;
    suspect_lasted_ms_ = std::clamp<int64_t>(suspect->lasted / 1ms, 1, UINT32_MAX);
  }
}

std::optional<LastProgress> Slot::last_progress(uint64_t owner, Instant now) const {
  if (progress_owner_ != owner) return std::nullopt;
  return LastProgress{std::clamp(advanced_at_.load(), Instant(), now),
                      std::clamp(restarted_at_.load(), Instant(), now)};
}

// The owner goes last, so that a daemon which dies here leaves no other request's times to this.
void Slot::set_last_progress(uint64_t owner, const LastProgress& last) {
  advanced_at_.store(last.at, std::memory_order_release);
  restarted_at_.store(last.restarted_at, std::memory_order_release);
  progress_owner_.store(owner, std::memory_order_release);
}

LeftSend Slot::send() const {
  std::string_view bytes(message_.data(), message_.size());
  const FileOrder order = *take<FileOrder>(bytes);
  const auto [name, intent] = split_tagged_name(bytes);
  return {order.transfer, static_cast<HostId>(order.receiver), name, intent.value_or(0),
          receiver_key()};
}

void Slot::set_send(const LeftSend& send) {
  set_message(encode(FileOrder{.transfer = send.transfer, .receiver = send.receiver},
                     tagged_name(send.name, send.intent)));
}

bool Slot::claim_success() {
  return change(kPending, kClaimed);
}

std::string Slot::message() const {
  return {message_.data(), strnlen(message_.data(), message_.size())};
}

void Slot::set_message(std::string_view text) {
  message_[text.copy(message_.data(), message_.size() - 1)] = '\0';
}

void Slot::conclude(const Status& status) {
  if (!status) set_message(status.error().message);
  const ErrorCode code = status ? ErrorCode::kAborted : status.error().code;
  const uint32_t failure = kFirstError + static_cast<uint32_t>(code);
  if (change(kPending, status ? kSuccess : failure) || change(kWithdrawn, failure)) return;
  change(kClaimed, kSuccess);
}

bool Slot::take_back() {
  const bool has_won = change(kPending, kTakenBack) || change(kWithdrawn, kTakenBack);
  if (!has_won) change(kClaimed, kSuccess);
  return has_won;
}

bool Slot::withdraw(std::string_view reason) {
  set_message(reason);
  if (!change(kPending, kWithdrawn)) change(kClaimed, kSuccess);
  return state_ != kSuccess;
}

std::optional<std::string> Slot::reason_for_withdrawal() const {
  return state_ == kWithdrawn ? std::optional(message()) : std::nullopt;
}

Status Slot::outcome() const {
  const uint32_t outcome = state_;
  if (outcome == kSuccess) return {};
  return Error{static_cast<ErrorCode>(outcome - kFirstError), message()};
}

void SlotTable::announce(uint32_t slot) {
  announced[slot / 64] |= uint64_t{1} << slot % 64;
  doorbell.ring(Doorbell::conclusion_of(slot) | Doorbell::kAnyConclusion |
                Doorbell::kAnyForAttendant);
}

void SlotTable::post_notice(std::string_view line) {
  notice[line.copy(notice.data(), notice.size() - 1)] = '\0';
  ++notices;
}

void SlotTable::conclude(uint32_t slot, const Status& status) {
  slots[slot].conclude(status);
  announce(slot);
}

void SendNotes::clear() {
  owner = Owner::kNobody;
  offset_in_log = 0;
  is_let_go = 0;
  turn_length_ = 0;
}

std::string SendNotes::turn() const {
  return {turn_.data(), std::min<size_t>(turn_length_, kTurnBytes)};
}

// A send never has a second turn, so a daemon that dies here tears nothing.
void SendNotes::set_turn(std::string_view turn) {
  if (turn_length_ == 0) turn_length_ = turn.copy(turn_.data(), kTurnBytes);
}

}  // namespace weft::clients
