#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/transport/sender.h"

namespace weft {

// An operation's open senders. A large one has hundreds, and nearly all wait
// for a gate or a grant. So the few that may have something to send are listed apart, the most
// urgent first.
class Senders {
 public:
  // A pointer to a sender with a copy of its place in line, so that a search touches no sender.
  struct Entry {
    Sender::PlaceInLine place;
    Sender* sender;
    const Destination* held_by = nullptr;  // See Sender::held_by.

    Sender& operator*() const { return *sender; }
    Sender* operator->() const { return sender; }
  };

  explicit Senders(size_t incoming_streams) : is_awaited_(incoming_streams) {}

  // At the end of the line.
  void add(std::unique_ptr<Sender> sender);
  void remove(const Sender& sender);

  // To be called when a sender has sent data or has had an acknowledgement.
  void review(Sender& sender);

  // To be called when more of an incoming stream has been saved.
  void review_gated_by(int stream);
  void review_all();

  // All that could send a packet, and perhaps a few more. Any call above invalidates it.
  std::span<const Entry> ready() const { return ready_; }

  // The first of those for which `fill(sender)` is true, or null. With many peers, most of them
  // have full windows, and are passed over without a look at the sender.
  template <typename Fill>
  Sender* first_that(const Congestion& congestion, Fill fill) {
    for (size_t index = 0; index < ready_.size();) {
      const Entry& entry = ready_[index];
      if (entry.held_by != nullptr && congestion.is_full(*entry.held_by)) {
        ++index;
      } else if (fill(*entry)) {
        return entry.sender;
      } else if (stays_ready(index)) {
        ++index;
      }
    }
    return nullptr;
  }

  auto begin() const { return all_.begin(); }
  auto end() const { return all_.end(); }
  const std::unique_ptr<Sender>& back() const { return all_.back(); }
  size_t size() const { return all_.size(); }
  bool empty() const { return all_.empty(); }

 private:
  struct Gated {
    int stream;
    Sender* sender;
  };

  Sender::PlaceInLine next_place_of(const Sender& sender) {
    return {sender.turn(), uint64_t{sender.precedence()} << 48 | ++arrivals_};
  }
  bool stays_ready(size_t index);  // After it has had no packet.
  void set_ready(Sender& sender, bool is_ready);
  void review_readiness(Sender& sender);

  std::vector<std::unique_ptr<Sender>> all_;
  std::vector<Entry> ready_;
  std::vector<Gated> gated_;
  std::vector<bool> is_awaited_;  // By incoming stream: whether `gated_` may name it.
  uint64_t arrivals_ = 0;
};

}  // namespace weft
