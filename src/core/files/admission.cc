#include "core/files/admission.h"

#include <algorithm>

#include "core/files/incoming_file.h"
#include "core/files/offer_exchange.h"

namespace weft {
namespace {

// A transfer that has had nothing from its sender for this part of a newcomer's timeout makes way
// for it. One that is merely slow sends a packet twice as often, if its own timeout is no longer.
constexpr int kStallsPerTimeout = 4;

// Or a tenant could push out any transfer, by giving its own a timeout of a millisecond.
constexpr Duration kLeastTenantTimeout = 10s;

Instant stall_horizon(const files::Offer& offer, Instant now) {
  const Duration timeout = std::max(Duration(offer.timeout_ticks()),
                                    offer.user() == kOperator ? Duration{} : kLeastTenantTimeout);
  return now - timeout / kStallsPerTimeout;
}

bool makes_way(const IncomingFile& file, Instant stalled_before) {
  return file.may_stop() &&
         (file.is_settled() || file.is_idle() || file.is_stalled_since(stalled_before));
}

}  // namespace

bool Admission::admit(HostId sender, TransferKey transfer, const files::Offer& offer, Instant now) {
  const auto known = files_.find(transfer);
  const bool is_known = known != files_.end();
  if (!is_known && !find_share(offer, now)) return false;
  // Questions and cancellations are soon over, and have as many places again.
  if (!offer.has_manifest()) {
    return is_known || files_.size() < 2 * places_ || drop_an_idle_one();
  }
  if (files_.size() < places_ || (is_known && known->second->has_place())) return true;

  Instant& next_search = next_search_for_[sender];
  if (now < next_search) return false;
  if (make_room(sender, stall_horizon(offer, now))) return true;
  next_search = now + shortest_offer_gap(context_.settings);
  return false;
}

bool Admission::drop_an_idle_one() {
  const auto idle =
      std::ranges::find_if(files_, [](const auto& entry) { return entry.second->is_idle(); });
  if (idle == files_.end()) return false;
  files_.erase(idle);
  return true;
}

// A tenant that has its whole share gives up those of its own transfers that are over or stalled.
// Otherwise one of its hosts, by dying, would keep the others out until its transfers timed out.
bool Admission::find_share(const files::Offer& offer, Instant now) {
  const UserId user = context_.share_of(offer.user());
  if (user == kOperator) return true;
  std::erase_if(next_count_for_, [now](const auto& entry) { return entry.second <= now; });
  if (next_count_for_.contains(user)) return false;
  if (has_share_left(user)) return true;
  std::erase_if(files_, [&, before = stall_horizon(offer, now)](const auto& entry) {
    return context_.share_of(entry.second->user()) == user && makes_way(*entry.second, before);
  });
  if (has_share_left(user)) return true;
  next_count_for_[user] = now + shortest_offer_gap(context_.settings);
  return false;
}

// A tenant may send from many hosts, so fairness among hosts is not enough. The operator's
// transfers do not shrink its share, or a busy operator would keep tenants out for good.
bool Admission::has_share_left(UserId user) const {
  size_t own = 0;
  size_t of_tenants = 0;
  for (const auto& [key, file] : files_) {
    if (file->user() == kOperator) continue;
    ++of_tenants;
    if (context_.share_of(file->user()) == user) ++own;
  }
  return is_within_share(user, own, places_ - std::min(places_, of_tenants));
}

// The place comes from a transfer that is over or stalled, or else from the sender that has the
// most, if that leaves it no fewer than the newcomer's.
bool Admission::make_room(HostId sender, Instant stalled_before) {
  struct Holder {
    size_t places = 0;
    const IncomingFiles::value_type* least_advanced = nullptr;
  };
  std::map<HostId, Holder> holders;
  size_t taken = 0;
  const IncomingFiles::value_type* victim = nullptr;
  for (const auto& entry : files_) {
    const IncomingFile& file = *entry.second;
    if (!file.has_place()) continue;
    ++taken;
    Holder& holder = holders[file.sender()];
    ++holder.places;
    if (!file.may_stop()) continue;
    if (makes_way(file, stalled_before)) victim = &entry;
    if (holder.least_advanced == nullptr ||
        file.bytes_arrived() < holder.least_advanced->second->bytes_arrived()) {
      holder.least_advanced = &entry;
    }
  }
  if (taken < places_) return true;

  if (victim == nullptr) {
    size_t most = holders[sender].places + 1;
    for (const auto& [host, holder] : holders) {
      if (holder.places <= most || holder.least_advanced == nullptr) continue;
      most = holder.places;
      victim = holder.least_advanced;
    }
  }
  if (victim != nullptr) files_.erase(TransferKey(victim->first));
  return victim != nullptr;
}

}  // namespace weft
