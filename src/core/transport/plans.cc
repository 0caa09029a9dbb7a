#include "core/transport/plans.h"

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {
namespace {

// Faults come together, as when a leaf dies, and one change of plan should serve for all.
constexpr int kRoundTripsToGatherNews = 2;

bool is_sponsor(HostId host, HostId of, const Relief& relief, std::vector<HostId> hosts) {
  std::ranges::sort(hosts);
  const auto position = static_cast<int>(std::ranges::lower_bound(hosts, of) - hosts.begin());
  return hosts[relief.sponsor_of(position, static_cast<int>(hosts.size()))] == host;
}

bool must_yield(const Request& request, const Open& open, HostId sender, HostId self) {
  return !request.is_on_side_lane && open.relief > *request.relief &&
         std::ranges::count(request.hosts, sender) > 0 &&
         (open.is_sponsored || is_sponsor(self, sender, open.relief, request.hosts));
}

// For the same call, as far as the open says. Any other is left to be found a mismatch.
bool is_of_another_plan(const Open& open, const Request& request) {
  if (!request.relief || open.relief == *request.relief) return false;
  return open.description == request.description ||
         (open.description.empty() && open.relief.empty());
}

}  // namespace

// Only saved bytes are passed on, so this holds across restarts too.
std::optional<uint64_t> Operation::first_byte_held_back() const {
  std::optional<uint64_t> first;
  const auto note = [&](uint64_t offset) { first = std::min(offset, first.value_or(offset)); };
  for (const Receiver& receiver : receivers_) {
    if (receiver.has_all_so_far()) continue;
    const Stream& stream = request_.schedule.incoming[receiver.index()];
    const uint64_t saved = saved_[receiver.index()];
    if (receiver.index() < request_.schedule.tokens_that_all_need) note(UINT64_MAX);
    if (!stream.terms.empty()) {
      note(UINT64_MAX);  // A column's reduction tells nothing of how far the rows have come.
      const auto range = std::ranges::upper_bound(stream.ranges, saved, {}, &Range::start) - 1;
      for (const Term& term : stream.terms[range - stream.ranges.begin()]) {
        if (term.place.buffer != Buffer::kInput) continue;
        note(term.place.offset + range->in_tensor(saved - range->start, context_.slot_bytes));
      }
    }
    // Other local work may read input that is sent away too.
    const auto is_held_back = [&](const Range& range) {
      return range.with.buffer == Buffer::kInput && saved <= range.start;
    };
    if (stream.peer != context_.self && std::ranges::any_of(stream.ranges, is_held_back)) note(0);
  }
  return first;
}

std::optional<Relief> Operation::find_better_plan() const {
  if (!request_.relief || request_.is_on_side_lane) return std::nullopt;
  const std::optional<uint64_t> held_back = first_byte_held_back();
  // Nothing leaves, under this daemon or an earlier, until every receiver knows these ranks.
  const bool has_sent_nothing = !strangers_.empty() && !has_side_lanes(request_.schedule);
  if (!held_back && !has_sent_nothing) return std::nullopt;
  Relief relief = request_.advise_relief(*request_.relief, held_back.value_or(UINT64_MAX));
  return relief > *request_.relief ? std::optional(std::move(relief)) : std::nullopt;
}

bool Plans::change_if_outdated(Operation& operation) {
  const std::optional<Relief> better = operation.find_better_plan();
  if (better) supersede(operation, *better);
  return better.has_value();
}

// The greater plan wins. A sender of the lesser is put off, until this host's own opens, or those
// of hosts that follow it, bring it round. So is one that its sponsor may yet refuse.
bool Plans::settle_any_dispute(Operation& operation, const Open& open, const Packet& packet,
                               Instant now) {
  const Request& request = operation.request();
  if (!is_of_another_plan(open, request)) return false;
  const HostId sender = packet.source.index();
  // The first lane settles it for all, and the open is answered then.
  if (open.relief > *request.relief) operations_.early_opens.keep(request.id, open.ordinal, packet);
  if (must_yield(request, open, sender, context_.self)) {
    take_over_plan(operation, open, sender, now);
    return true;
  }
  egress_.answer_open(packet, {.standing = Ack::Standing::kDisputed, .serial = open.serial}, now);
  if (open.relief < *request.relief) tell_of_plan(request, sender);
  return true;
}

// All that the greater plan sends to a host may come from hosts that cannot reach it, as perhaps
// only it knows. So one that turns to this host is told of the plan by an open of no stream.
void Plans::tell_of_plan(const Request& request, HostId peer) {
  if (context_.steering.size() == 1 || request.is_on_side_lane || !request.relief ||
      request.relief->empty() ||
      std::ranges::count(request.schedule.outgoing, peer, &Stream::peer) > 0) {
    return;
  }
  egress_.send(open_for(request).to_packet(), {peer, request.id});
}

void Plans::hear_of_plan(const Open& open, HostId sender, Instant now) {
  Operation* const operation = operations_.find({open.group, open.sequence});
  if (operation == nullptr || !operation->has_started()) return;
  const Request& request = operation->request();
  if (request.relief && open.description == request.description &&
      must_yield(request, open, sender, context_.self)) {
    take_over_plan(*operation, open, sender, now);
  }
}

void Plans::take_over_plan(Operation& operation, const Open& open, HostId sender, Instant now) {
  const Request& request = operation.request();
  if (!request.participants->recognize(sender, open.incarnation)) {
    return lifecycle_.abort_group_of(operation, rejoined_with_old_id(sender), now);
  }
  // Only this host may know whom it cannot reach, and as a guest it could never say so. It has
  // given nothing to the new plan yet, so it is still free to choose a greater one.
  const Relief amended =
      context_.steering.size() > 1 ? request.advise_relief(open.relief, UINT64_MAX) : Relief();
  supersede(operation, std::max(open.relief, amended));
}

void Plans::note_news_of_host_cables(Instant now) {
  const auto has_other_plans = [](const auto& each) { return may_change(each.second->request()); };
  if (std::ranges::none_of(operations_.by_id(), has_other_plans)) return;
  review_at_ = std::min(review_at_, now + kRoundTripsToGatherNews * context_.timing.round_trip);
}

void Plans::expire(Instant now) {
  if (now < review_at_) return;
  review_at_ = kNever;
  for (auto next = operations_.by_id().begin(); next != operations_.by_id().end();) {
    change_if_outdated(*next++->second);
  }
}

void Plans::supersede(Operation& operation, const Relief& greater) {
  set_aside(operation);
  operation.tell_slices(SliceCommand::Kind::kSetAside);
  lifecycle_.end(operation, {operation.request().id,
                             Error{ErrorCode::kAborted, "its plan has been superseded"}, greater});
}

void Plans::set_aside(Operation& operation) {
  superseded_.insert_or_assign(operation.request().id,
                               Kept{operation.progress(), operation.watch()});
}

std::optional<Plans::Kept> Plans::take_kept(const OperationId& id) {
  auto kept = superseded_.extract(id);
  return kept ? std::optional(std::move(kept.mapped())) : std::nullopt;
}

bool Plans::has_changing(GroupId group) const {
  const auto first = superseded_.lower_bound({group, 0});
  return first != superseded_.end() && first->first.group == group;
}

void Plans::drop(GroupId group) {
  const auto is_of_group = [group](const auto& each) { return each.first.group == group; };
  if (std::erase_if(superseded_, is_of_group) > 0) context_.side_lanes.tell(DropSuperseded{group});
}

}  // namespace weft
