#include "core/control/cabling_search.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/control/encoding.h"

namespace weft {
namespace {

constexpr size_t kMostFetches = 16;  // Any other is announced again.

// After the first number of polls, the next host to announce the cabling is asked instead. After
// the second, nobody is until then.
constexpr int kFewestPollsOfHolder = 3;
constexpr int kMostPollsOfHolder = 8;

}  // namespace

CablingSearch::CablingSearch(const Settings& settings, NodeId self, uint64_t seed,
                             ConfigPublisher& publisher)
    : shape_(settings.shape),
      timing_(settings),
      self_(self),
      publisher_(publisher),
      serial_(mix(seed, 1) >> 1) {}

bool CablingSearch::is_wanted(CablingVersion version, uint64_t plan_digest) const {
  return !fetched_.contains(plan_digest) && publisher_.lacks_cabling(version, plan_digest);
}

void CablingSearch::receive(NodeId from, const pb::Envelope& envelope, Instant now) {
  // An announcement may be a replay, but even then it shows that its cabling was once in force.
  if (envelope.has_cabling_announcement()) {
    const pb::CablingAnnouncement& said = envelope.cabling_announcement();
    return note_holder(from, said.incarnation(), CablingVersion::from_bits(said.cabling_version()),
                       said.plan_digest(), now);
  }
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    auto& [digest, fetch] = *entry;
    const bool is_held = fetch.holder != from || take_reply(digest, fetch, envelope, now);
    entry = is_held && is_wanted(fetch.version, digest) ? std::next(entry) : fetches_.erase(entry);
  }
}

void CablingSearch::note_holder(NodeId host, uint64_t incarnation, CablingVersion version,
                                uint64_t digest, Instant now) {
  if (!is_wanted(version, digest)) return;
  if (fetches_.size() == kMostFetches && !fetches_.contains(digest)) return;
  const auto [entry, is_new] = fetches_.try_emplace(digest);
  Fetch& fetch = entry->second;
  if (!is_new && fetch.polls_of_holder < kFewestPollsOfHolder) return;
  if (is_new) fetch.last_serial = serial_;
  fetch.holder = host;
  fetch.version = version;
  fetch.incarnation = incarnation;
  fetch.polls_of_holder = 0;
  fetch.next_poll = std::max(fetch.next_poll, now);
}

// False if the holder has since taken another cabling. Any host that has not will announce it
// again.
bool CablingSearch::take_reply(uint64_t digest, Fetch& fetch, const pb::Envelope& envelope,
                               Instant now) {
  if (envelope.has_page() && envelope.page().incarnation() == fetch.incarnation) {
    if (auto plan = fetch.arriving.add(envelope.page())) fetch.plan = std::move(*plan);
  }
  const pb::Answer& answer = envelope.answer();
  if (answer.incarnation() == fetch.incarnation && answer.serial() > fetch.last_serial &&
      answer.serial() <= serial_) {
    fetch.last_serial = answer.serial();
    fetch.config = read_config(answer.config(), shape_);
  }
  if (!fetch.config) return true;
  if (fetch.config->plan_digest != digest) {
    note_holder(fetch.holder, fetch.incarnation, fetch.config->cabling, fetch.config->plan_digest,
                now);
    return false;
  }
  if (!fetch.plan.empty() && is_wanted(fetch.version, digest)) {
    if (publisher_.learn(*fetch.config, fetch.plan)) fetched_.insert(digest);
    fetch.config.reset();
  }
  return true;
}

Instant CablingSearch::Fetch::due() const {
  return polls_of_holder < kMostPollsOfHolder ? next_poll : kNever;
}

Instant CablingSearch::deadline() const {
  Instant deadline = kNever;
  for (const auto& [digest, fetch] : fetches_) deadline = std::min(deadline, fetch.due());
  return deadline;
}

void CablingSearch::expire(Instant now, Ring<ControlMessage>& outbox) {
  for (auto& [digest, fetch] : fetches_) {
    if (now >= fetch.due()) send_poll(fetch, now, outbox);
  }
}

void CablingSearch::send_poll(Fetch& fetch, Instant now, Ring<ControlMessage>& outbox) {
  pb::Envelope envelope;
  pb::Poll& poll = *envelope.mutable_poll();
  poll.set_serial(++serial_);
  poll.set_incarnation(fetch.incarnation);
  poll.set_wants_config(true);
  poll.set_wants_plan(true);
  write_protocols(publisher_.protocols(), *poll.mutable_acceptable_protocols());
  ControlMessage message = wrap(envelope, self_, fetch.holder);
  message.may_be_elsewhere = true;
  outbox.push(std::move(message));
  fetch.liveness.note_poll(now);
  ++fetch.polls_of_holder;
  // Each poll may bring a whole plan.
  fetch.next_poll =
      now + (fetch.liveness.is_silent(now) ? ControlTiming::kLongestRetry : timing_.first_retry);
}

std::vector<CablingSearch::Missing> CablingSearch::missing() const {
  std::vector<Missing> missing;
  for (const auto& [digest, fetch] : fetches_) {
    if (is_wanted(fetch.version, digest)) missing.push_back(fetch);
  }
  return missing;
}

}  // namespace weft
