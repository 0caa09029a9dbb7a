#include "core/node/controller.h"

#include <algorithm>

#include "core/control/leader_term.h"

namespace weft {
namespace {

constexpr Duration kClaimPeriod = 250ms;

// A leader that no host has answered for this long may be cut off from them, or hold another key.
constexpr Duration kLongestSilence = 5s;

// Enough for a standby to take the lead, even if the lease has to run out first.
constexpr Duration kHandover = 4s;

bool is_of_no_use(const LeaderTerm& term, Instant now) {
  const bool may_not_publish =
      !term.last_save() && term.last_save().error().code == ErrorCode::kRefused;
  return std::ranges::all_of(term.poller().hosts(),
                             [&](NodeId host) {
                               const Liveness& liveness = term.liveness(host);
                               return liveness.is_silent(now) &&
                                      liveness.unanswered_since < now - kLongestSilence;
                             }) ||
         (may_not_publish && now > term.began() + kLongestSilence);
}

}  // namespace

Controller::Controller(const Settings& settings, Topology topology, NodeId self, uint64_t seed,
                       ControlStore& store, Duration telemetry_period, Instant now)
    : settings_(settings),
      topology_(std::move(topology)),
      self_(self),
      telemetry_period_(telemetry_period),
      store_(store),
      random_(seed),
      leads_until_(now) {
  claim(now);
}

Controller::~Controller() = default;

// If the store cannot be reached, the lease that it granted last still holds until it runs out.
void Controller::claim(Instant now) {
  if (term_ && settings_.controllers > 1 && is_of_no_use(*term_, now)) return resign(now);
  next_claim_ = now + kClaimPeriod;
  const Result<Duration> lease = store_.claim();
  last_claim_ = lease ? Status() : lease.error();
  if (!lease) return;
  leads_until_ = *lease == ControlStore::kForGood ? kNever : now + *lease;
  if (term(now) == nullptr && now < leads_until_) {
    const Result<std::string> saved = store_.load();
    if (!saved) {
      last_claim_ = saved.error();
      return;
    }
    term_ = std::make_unique<LeaderTerm>(settings_, topology_, self_, random_.next(), store_,
                                         *saved, telemetry_period_, now);
  }
  if (leads_until_ == kNever) next_claim_ = kNever;
}

// It stays out of the election until every standby can have had its turn.
void Controller::resign(Instant now) {
  leads_until_ = now;
  term(now);
  store_.release();
  next_claim_ = now + kHandover + (settings_.controllers - 2) * (kLongestSilence + kHandover);
}

LeaderTerm* Controller::term(Instant now) {
  if (term_ && now >= leads_until_) {
    term_.reset();
    outbox_.clear();
  }
  return term_.get();
}

void Controller::receive_control(const ControlMessage& message, Instant now) {
  if (term(now) != nullptr && message.to == self_) term_->receive(message, now);
}

std::optional<ControlMessage> Controller::take_control() {
  std::optional<ControlMessage> message = outbox_.try_pop();
  if (message && message->to.is_host()) name_fabric(*message, settings_.fabric_id);
  return message;
}

Instant Controller::deadline() const {
  return term_ ? std::min({next_claim_, leads_until_, term_->deadline()}) : next_claim_;
}

void Controller::expire(Instant now) {
  // A term whose lease has run out ends before the next claim, since another controller may have
  // led meanwhile.
  term(now);
  if (now >= next_claim_) claim(now);
  if (term_) term_->expire(now, outbox_);
}

Status Controller::store_health() const {
  if (last_claim_ && term_ && term_->doubts_cabling() && term_->poller().hosts_heard() > 0) {
    return Error{ErrorCode::kUnavailable,
                 "its store is empty, and no host that answers knows which cabling is in force. "
                 "Start the other hosts. If they are lost and its cabling.toml is right, make an "
                 "empty file `new-fabric` beside that, and restart it"};
  }
  return last_claim_ && term_ ? term_->last_save() : last_claim_;
}

ControllerState Controller::state() const {
  ControllerState summary;
  if (!term_ || !term_->is_serving()) return summary;
  summary.serving = true;
  for (const NodeId host : term_->poller().hosts()) {
    summary.members += term_->config().has_member(host.index());
    summary.hosts_in_sync += term_->poller().is_in_sync(host);
  }
  return summary;
}

}  // namespace weft
