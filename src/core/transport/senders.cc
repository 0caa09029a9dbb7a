#include "core/transport/senders.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace weft {
namespace {

using Entries = std::vector<Senders::Entry>;

Entries::iterator position_in(Entries& entries, const Sender& sender) {
  return std::ranges::lower_bound(entries, sender.listing.place, {}, &Senders::Entry::place);
}

void insert_into(Entries& entries, Sender& sender) {
  entries.insert(position_in(entries, sender), {sender.listing.place, &sender});
}

}  // namespace

void Senders::add(std::unique_ptr<Sender> sender) {
  sender->listing.place = next_place_of(*sender);
  review_readiness(*sender);
  all_.push_back(std::move(sender));
}

void Senders::remove(const Sender& sender) {
  if (sender.listing.is_ready) ready_.erase(position_in(ready_, sender));
  std::erase_if(gated_, [&](const Gated& each) { return each.sender == &sender; });
  std::erase_if(all_, [&](const auto& each) { return each.get() == &sender; });
}

void Senders::review(Sender& sender) {
  if (std::exchange(sender.listing.is_held, false) && sender.listing.is_ready) {
    position_in(ready_, sender)->held_by = nullptr;
  }
  if (sender.update_turn()) {
    set_ready(sender, false);
    sender.listing.place = next_place_of(sender);
  }
  review_readiness(sender);
}

void Senders::review_gated_by(int stream) {
  if (!is_awaited_[stream]) return;
  is_awaited_[stream] = false;
  // Backwards, because a sender that is still held back is appended again.
  for (size_t index = gated_.size(); index-- > 0;) {
    if (gated_[index].stream != stream) continue;
    Sender& sender = *gated_[index].sender;
    gated_[index] = gated_.back();
    gated_.pop_back();
    sender.listing.is_gated = false;
    review_readiness(sender);
  }
}

void Senders::review_all() {
  for (const auto& sender : all_) review_readiness(*sender);
}

bool Senders::stays_ready(size_t index) {
  Sender& sender = *ready_[index];
  if (sender.may_scout()) return true;
  review_readiness(sender);  // It may just have found that it has no more tail probes.
  if (!sender.listing.is_ready) return false;
  ready_[index].held_by = sender.held_by();
  sender.listing.is_held = ready_[index].held_by != nullptr;
  return true;
}

void Senders::set_ready(Sender& sender, bool is_ready) {
  if (std::exchange(sender.listing.is_ready, is_ready) == is_ready) return;
  if (is_ready) {
    insert_into(ready_, sender);
  } else {
    ready_.erase(position_in(ready_, sender));
  }
}

void Senders::review_readiness(Sender& sender) {
  set_ready(sender, sender.may_have_packet());
  // The gate that holds a sender back stays the same until its stream advances.
  if (sender.listing.is_ready || sender.listing.is_gated) return;
  const std::optional<int> stream = sender.awaited_stream();
  if (!stream) return;
  sender.listing.is_gated = true;
  gated_.push_back({*stream, &sender});
  is_awaited_[*stream] = true;
}

}  // namespace weft
