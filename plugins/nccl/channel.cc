#include "channel.h"

#include <algorithm>

namespace weft::nccl {

Channel::Channel(Lease client, const weft_group_id& id, int other_host,
                 std::shared_ptr<Presence> presence)
    : client_(std::move(client)),
      end_(presence ? kReceiver : kSender),
      other_host_(other_host),
      presence_(std::move(presence)) {
  std::vector<int> hosts(2, other_host);
  hosts[end_] = client_->host();
  group_ = join(*client_, id, end_, hosts);
  // The sender's part in this is how the listener learns its host.
  greeting_ = group_->barrier();
  if (end_ == kReceiver) {
    presence_->accept();
  } else {
    listener_.emplace(*client_, id, other_host);
  }
}

// This ends the requests, which their destructors wait for.
void Channel::leave() {
  if (listener_) listener_->stop();
  group_.reset();
}

Channel::Posting* Channel::post(std::span<const Message> messages, const int* tags) {
  const auto is_valid = [](int tag) { return tag >= 0 && tag < Stream::kMostTags; };
  if (!std::all_of(tags, tags + messages.size(), is_valid)) {
    throw Failure(WEFT_INVALID, "a tag is negative or too large");
  }
  Posting& posting = postings_.emplace_back(Posting{this, messages.size()});
  std::ranges::copy(messages, posting.messages.begin());
  for (size_t index = 0; index < posting.count; ++index) {
    const int tag = tags[index];
    streams_.try_emplace(tag, *client_, end_, tag).first->second.post(posting.messages[index]);
  }
  advance();
  return &posting;
}

bool Channel::test(Posting& posting, int* sizes) {
  const std::span messages(posting.messages.data(), posting.count);
  // To close after the last message would abort a greeting that was still unfinished, and so fail
  // the other end's sends although they had been delivered.
  const auto is_done = [&] {
    return has_met_other_end_ && std::ranges::all_of(messages, &Message::is_done);
  };
  if (!is_done()) advance();
  if (!is_done()) return failure_ ? throw Failure(*failure_) : false;
  if (sizes != nullptr) std::ranges::transform(messages, sizes, &Message::bytes);
  postings_.remove_if([gone = &posting](const Posting& each) { return &each == gone; });
  return true;
}

// After a failure it goes on, since messages that had arrived by then are still to be delivered.
void Channel::advance() {
  const auto attempt = [this](const auto& step) {
    try {
      step();
    } catch (const Failure& failure) {
      if (!failure_) failure_.emplace(failure.status(), describe_failure(failure.what()));
    }
  };
  attempt([this] {
    has_met_other_end_ = greeting_.test();
    if (listener_) has_met_other_end_ ? listener_->stop() : listener_->check();
  });
  for (auto& entry : streams_) {
    attempt([&] { entry.second.advance(*group_); });
  }
}

// NCCL tags each message with its sender's rank.
std::string Channel::describe_failure(const char* reason) const {
  std::string senders;
  for (const auto& [tag, stream] : streams_) {
    senders += (senders.empty() ? "" : ", ") + std::to_string(tag);
  }
  const auto host_of = [this](End end) {
    return "host" + std::to_string(end == end_ ? client_->host() : other_host_);
  };
  return "the connection from NCCL's rank " + senders + " on " + host_of(kSender) + " to " +
         host_of(kReceiver) +
         " has failed. With its sender as rank 0 and its receiver as 1: " + reason;
}

}  // namespace weft::nccl
