#include "core/node/controller.h"

#include <algorithm>

#include "core/control/tenure.h"

namespace weft {
namespace {

constexpr Duration kClaimPeriod = 250ms;

}  // namespace

Controller::Controller(const Settings& settings, NodeId self, uint64_t seed, ControlStore& store,
                       Duration telemetry_period, Instant now)
    : settings_(settings),
      self_(self),
      telemetry_period_(telemetry_period),
      store_(store),
      random_(seed),
      leads_until_(now) {
  claim(now);
}

Controller::~Controller() = default;

// A store that cannot be reached ends nothing early: the lead that it gave before still holds.
void Controller::claim(Instant now) {
  next_claim_ = now + kClaimPeriod;
  const Result<Duration> lease = store_.claim();
  last_claim_ = lease ? Status() : lease.error();
  if (!lease) return;
  leads_until_ = *lease == ControlStore::kForGood ? kNever : now + *lease;
  if (tenure(now) == nullptr && now < leads_until_) {
    const Result<std::string> saved = store_.load();
    if (!saved) {
      last_claim_ = saved.error();
      return;
    }
    tenure_ = std::make_unique<Tenure>(settings_, self_, random_.next(), store_, *saved,
                                       telemetry_period_, now);
  }
  if (leads_until_ == kNever) next_claim_ = kNever;
}

Tenure* Controller::tenure(Instant now) {
  if (tenure_ && now >= leads_until_) {
    tenure_.reset();
    outbox_.clear();
  }
  return tenure_.get();
}

void Controller::receive_control(const ControlMessage& message, Instant now) {
  if (tenure(now) != nullptr && message.to == self_) tenure_->receive(message, now);
}

std::optional<ControlMessage> Controller::take_control() {
  return outbox_.try_pop();
}

Instant Controller::deadline() const {
  return tenure_ ? std::min({next_claim_, leads_until_, tenure_->deadline()}) : next_claim_;
}

void Controller::expire(Instant now) {
  // A lapsed tenure ends before a new claim, since another controller may have led meanwhile.
  tenure(now);
  if (now >= next_claim_) claim(now);
  if (tenure_) tenure_->expire(now, outbox_);
}

Status Controller::store_health() const {
  return last_claim_ && tenure_ ? tenure_->last_save() : last_claim_;
}

Census Controller::census() const {
  Census census;
  if (!tenure_ || !tenure_->is_serving()) return census;
  census.serving = true;
  for (const NodeId node : settings_.shape.nodes()) {
    census.members += node.is_host() && tenure_->bulletin().has_member(node.index());
    (node.is_host() ? census.hosts_in_step : census.switches_in_step) +=
        tenure_->caller().is_in_step(node);
  }
  return census;
}

}  // namespace weft
