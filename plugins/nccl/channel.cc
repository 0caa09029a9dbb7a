#include "channel.h"

#include <algorithm>

namespace weft::nccl {

Channel::Channel(std::shared_ptr<Client> client, const weft_group_id& id, int other_host,
                 std::shared_ptr<Presence> presence)
    : client_(std::move(client)),
      end_(presence ? kReceiver : kSender),
      envelopes_(client_->allocate<Envelope>(kLanes)),
      presence_(std::move(presence)) {
  std::vector<int> hosts(2, other_host);
  hosts[end_] = client_->host();
  envelope_group_ = client_->join(id, end_, hosts, kTimeoutSeconds);
  parcel_group_ = envelope_group_->subset({kSender, kReceiver});
  // The sender's part in this is how the listener learns its host.
  greeting_ = envelope_group_->barrier();
  if (end_ == kReceiver) {
    presence_->accept();
  } else {
    listener_.emplace(*client_, id, other_host);
  }
}

// This ends the requests, which their destructors wait for.
void Channel::leave() {
  if (listener_) listener_->stop();
  envelope_group_.reset();
  parcel_group_.reset();
}

Channel::Message* Channel::post(void* data, size_t bytes) {
  Message& message = message_at(posted_);
  if (message.channel != nullptr) return nullptr;
  message = {this, static_cast<std::byte*>(data), bytes, posted_++};
  advance();
  return &message;
}

std::optional<size_t> Channel::test(Message& message) {
  try {
    if (message.number >= finished_) advance();
  } catch (const Failure&) {
    if (message.number >= finished_) throw;  // Otherwise it is a later message's.
  }
  if (message.number >= finished_) return std::nullopt;
  message.channel = nullptr;
  return message.bytes;
}

// A request that has thrown counts as ended, so a failure must be remembered.
void Channel::advance() try {
  if (failure_) throw *failure_;
  // To close after the last message would abort a greeting that was still unfinished, and so fail
  // the other end's sends although they had been delivered.
  const bool may_finish = has_met_other_end();
  // A message that has arrived is finished before the next can throw, as it does once the other
  // end has closed.
  while (true) {
    if (may_finish) finish_opened();
    if (opened_ == launched_ || !lane_of(opened_).envelope_request.test()) break;
    open_envelope(opened_++);
  }
  while (launched_ < posted_ && launched_ < finished_ + kLanes) launch(launched_++);
} catch (const Failure& failure) {
  failure_ = failure;
  throw;
}

void Channel::finish_opened() {
  while (finished_ < opened_ && lane_of(finished_).parcel_request.test()) deliver(finished_++);
}

bool Channel::has_met_other_end() {
  const bool has_met = greeting_.test();
  if (listener_) has_met ? listener_->stop() : listener_->check();
  return has_met;
}

void Channel::launch(uint64_t number) {
  Lane& lane = lane_of(number);
  Envelope& envelope = envelope_of(number);
  std::byte* const envelope_bytes = reinterpret_cast<std::byte*>(&envelope);
  if (end_ == kReceiver) {
    lane.envelope_request = envelope_group_->receive(envelope_bytes, sizeof envelope, kSender);
    return;
  }
  const Message& message = message_at(number);
  envelope.bytes = message.bytes;
  if (!needs_parcel(message.bytes)) {
    std::copy_n(message.data, message.bytes, envelope.contents.data());
  }
  lane.envelope_request = envelope_group_->send(envelope_bytes, sizeof envelope, kReceiver);
  if (needs_parcel(message.bytes)) {
    std::byte* const parcel = parcel_for(number, message.bytes);
    std::copy_n(message.data, message.bytes, parcel);
    lane.parcel_request = parcel_group_->send(parcel, message.bytes, kReceiver);
  }
}

void Channel::open_envelope(uint64_t number) {
  if (end_ == kSender) return;
  Message& message = message_at(number);
  const size_t bytes = envelope_of(number).bytes;
  if (bytes > message.bytes) {
    const std::string reason = "a message of " + std::to_string(bytes) +
                               " bytes met a receive of " + std::to_string(message.bytes) +
                               ": NCCL's ranks disagree on sizes or settings";
    envelope_group_->abort(reason);
    parcel_group_->abort(reason);
    throw Failure(WEFT_MISMATCH, reason);
  }
  message.bytes = bytes;
  if (needs_parcel(bytes)) {
    lane_of(number).parcel_request =
        parcel_group_->receive(parcel_for(number, bytes), bytes, kSender);
  }
}

void Channel::deliver(uint64_t number) {
  if (end_ == kSender) return;
  const Message& message = message_at(number);
  const std::byte* const from = needs_parcel(message.bytes) ? lane_of(number).parcel.get()
                                                            : envelope_of(number).contents.data();
  std::copy_n(from, message.bytes, message.data);
}

std::byte* Channel::parcel_for(uint64_t number, size_t bytes) {
  Lane& lane = lane_of(number);
  if (lane.parcel_room < bytes) {
    lane.parcel = client_->allocate<std::byte>(bytes);
    lane.parcel_room = bytes;
  }
  return lane.parcel.get();
}

}  // namespace weft::nccl
