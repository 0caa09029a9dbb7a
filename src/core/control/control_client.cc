#include "core/control/control_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/drain_merge.h"
#include "core/control/encoding.h"

namespace weft {
namespace {

constexpr size_t kMostWaitingMessages = 1024;
constexpr size_t kMostPlansUnderWay = 8;  // Whoever is turned away asks again.
constexpr size_t kLargestAnswer = 65000;  // It is one datagram.
constexpr int kPagesAtOnce = 32;
constexpr size_t kMostTermsRemembered = 1 << 14;
constexpr int kHellosBeforeUsingSaved = 2;

// How many other hosts each hello goes to. Every one that answers may send the whole plan, so more
// are tried only if the first few are down.
constexpr int kPeersAtFirst = 2;
constexpr int kPeersWhileUnanswered = 8;

// Steps of this size visit every host once, and successive ones are far apart, so that one dead
// rack does not take up a whole hello.
int stride_through(int hosts) {
  int stride = hosts * 5 / 8;
  while (std::gcd(stride, hosts) != 1) ++stride;
  return stride;
}

bool has_orders_unknown_to(const FabricConfig& config, const FabricConfig& other) {
  return config.has_later_cabling_than(other) || !knows_drains_of(other, config);
}

// Each term counts its polls from a random number, whose upper half so tells terms apart.
std::pair<NodeId, uint64_t> term_of(NodeId controller, uint64_t serial) {
  return {controller, serial >> 32};
}

// A drained plane has 200,000, so they are not listed again for each config, nor for each of the
// hosts that one thread runs.
SharedArray<Link> drained_links(const std::set<Drain>& drains, const Shape& shape, int plane) {
  struct Listed {
    Shape shape;
    std::set<Drain> drains;
    SharedArray<Link> links;
  };
  thread_local std::array<Listed, Shape::kMostPlanes> by_plane;
  Listed& last = by_plane[plane];
  if (last.shape != shape || last.drains != drains) last = {shape, drains, links_of(drains, shape)};
  return last.links;
}

}  // namespace

ControlClient::ControlClient(const Settings& settings, HostId self, uint64_t seed,
                             std::string_view saved, Instant now)
    : shape_(settings.shape),
      controllers_(settings.controllers),
      timing_(settings),
      protocols_(settings.protocols),
      self_(NodeId::host(self)),
      key_(settings.host_keys.empty() ? self : settings.host_keys[self]),
      fabric_id_(settings.fabric_id),
      incarnation_(mix(seed, self_.bits()) | 1),
      started_(now),
      planned_(settings.planned_hosts),
      others_(planned_.empty()
                  ? shape_.hosts() - 1
                  : static_cast<int>(std::ranges::count(planned_, true)) - planned_[self]),
      peer_stride_(stride_through(shape_.hosts())),
      last_peer_(self),
      next_hello_(now),
      announcement_turn_(now + Duration(static_cast<Duration::rep>(
                                   incarnation_ % timing_.announcement_period.count()))) {
  restore(saved, now);
}

void ControlClient::restore(std::string_view saved, Instant now) {
  if (is_foreign_record(saved, fabric_id_)) return;
  std::optional<SavedRecord> record = read_record(saved, shape_);
  if (!record) return;
  const bool has_news = config_.version != 0 && has_orders_unknown_to(record->config, config_);
  // The controller was told that there was no copy, and will not ask again.
  if (has_news) next_hello_ = now;
  if (record->config.version <= config_.version ||
      (config_.version != 0 && would_undo(record->config))) {
    if (has_news && hash_of(record->plan) == record->config.plan_digest) {
      overlooked_ = {.config = std::move(record->config), .plan = std::move(record->plan)};
    }
    return;
  }
  FabricConfig awaited = std::exchange(offered_, std::move(record->config));
  std::shared_ptr<const HeldPlan> waiting = std::move(arrived_);
  take_plan(std::move(record->plan));
  const bool is_still_awaited = awaited.version > config_.version && !would_undo(awaited);
  offered_ = is_still_awaited ? std::move(awaited) : config_;
  arrived_ = std::move(waiting);
}

void ControlClient::expect_plan(std::string plan) {
  std::shared_ptr<const HeldPlan> held = HeldPlan::read(std::move(plan), shape_, *plan_);
  if (!held) return;
  known_cabling_ = held->table.version;
  if (config_.version == 0) plan_ = std::move(held);
}

void ControlClient::doubt_fabric(CablingVersion stored, Instant now) {
  if (stored.is_after(known_cabling_)) known_cabling_ = stored;
  doubts_fabric_ = true;
  next_hello_ = now;
}

void ControlClient::receive(const ControlMessage& message, Reporter& reporter, Instant now) {
  const NodeId from = message.from;
  const bool is_from_peer = from.is_host() && shape_.contains(from);
  const std::optional<pb::Envelope> envelope = unwrap(message);
  if (!envelope || message.to != self_ || (!is_from_peer && !from.is_controller())) return;
  // A controller that names no fabric speaks an older protocol, which its poll will show.
  if (envelope->fabric_id() != fabric_id_ && (envelope->has_fabric_id() || !envelope->has_poll())) {
    if (envelope->has_poll()) send({}, from);  // Or this host would pass for dead.
    return;
  }
  if (!is_from_peer && envelope->poll().every_host_agrees() &&
      envelope->poll().incarnation() == incarnation_) {
    doubts_fabric_ = false;
  }
  if (envelope->has_dismissal()) take_dismissal(envelope->dismissal());
  if (envelope->has_page()) add_page(envelope->page());
  if (envelope->has_poll() && !is_from_peer) answer(envelope->poll(), from, reporter, now);
  if (envelope->has_hello() && is_from_peer) answer_hello(from, envelope->hello(), now);
  if (envelope->has_peer_config() && envelope->peer_config().incarnation() == incarnation_) {
    take_config(envelope->peer_config().config());
  }
}

void ControlClient::answer(const pb::Poll& poll, NodeId controller, Reporter& reporter,
                           Instant now) {
  if (!take_serial(controller, poll.serial())) return;
  if (poll.incarnation() == incarnation_ && !is_admitted_ && controller != kReadOnlyController) {
    admissibility_ = check_protocols(read_protocols(poll.acceptable_protocols()));
  }
  if (poll.incarnation() == incarnation_ && controller != kReadOnlyController) {
    refused_hosts_.assign(poll.refused_hosts().begin(), poll.refused_hosts().end());
  }
  if (poll.incarnation() == incarnation_ && poll.has_config()) {
    take_config(poll.config());
    // Admission by a controller with an older config than ours does not count: it has been
    // replaced, and its successor may not know of this host.
    if (poll.config().version() == config_.version && config_.has_member(self_.index())) {
      has_changes_ |= !std::exchange(is_admitted_, true);
      if (overlooked_) {
        overlooked_->show_to = term_of(controller, poll.serial());
      } else if (!doubts_fabric_) {
        next_hello_ = kNever;
      }
    }
  }

  pb::Envelope envelope;
  pb::Answer& answer = *envelope.mutable_answer();
  answer.set_serial(poll.serial());
  answer.set_incarnation(incarnation_);
  answer.set_host_key(key_);
  answer.set_doubts_fabric(doubts_fabric_);
  if (doubts_fabric_) answer.set_known_cabling(known_cabling_.bits());
  answer.set_version(config_.version);
  write_protocols(protocols_, *answer.mutable_protocols());
  answer.set_plan_digest(plan_->digest);
  if (poll.wants_config() || (poll.has_config() && poll.config().plan_digest() != plan_->digest)) {
    for (const uint64_t part : parts_worth_naming()) answer.add_plan_parts(part);
  }
  show_config(poll, controller, answer, now);
  if (may_report(poll, now)) add_reports(poll, reporter, answer, now);
  // The report is asked for again, once the config has been seen.
  if (answer.has_config() && envelope.ByteSizeLong() > kLargestAnswer) answer.clear_telemetry();
  send(envelope, controller);
}

void ControlClient::show_config(const pb::Poll& poll, NodeId controller, pb::Answer& answer,
                                Instant now) {
  const bool has_refused = poll.config().version() > std::max(config_.version, offered_.version);
  const bool shows_overlooked =
      overlooked_ && !has_refused && overlooked_->show_to == term_of(controller, poll.serial());
  const FabricConfig& shown = shows_overlooked ? overlooked_->config : config_;
  if (poll.wants_plan() && poll.incarnation() == incarnation_) {
    const std::string& plan = shows_overlooked ? overlooked_->plan : plan_->bytes;
    send_plan(PlanPages(plan), shown.version, incarnation_, controller, now);
  }
  if ((poll.wants_config() || has_refused || shows_overlooked) && shown.version != 0) {
    write_config(shown, *answer.mutable_config());
  }
}

// A report is dear, and a poll that does not echo our incarnation may be a recording. But a term's
// first poll can echo none, and the controller should know of failed links by the time it serves.
// One that gets no report asks again.
bool ControlClient::may_report(const pb::Poll& poll, Instant now) {
  if (poll.incarnation() == incarnation_) return true;
  if (poll.incarnation() != 0 || !poll.wants_telemetry() || now < next_first_report_) return false;
  next_first_report_ = now + timing_.first_retry;
  return true;
}

void ControlClient::add_reports(const pb::Poll& poll, Reporter& reporter, pb::Answer& answer,
                                Instant now) const {
  if (poll.wants_telemetry()) {
    answer.mutable_telemetry()->set_uptime_seconds(to_seconds(now - started_));
    if (poll.has_scope()) *answer.mutable_telemetry()->mutable_scope() = poll.scope();
    reporter.report(*answer.mutable_telemetry(), now);
  }
  if (poll.has_cable_test() && poll.incarnation() == incarnation_) {
    reporter.test_cables(poll.cable_test(), *answer.mutable_cable_test());
  }
  if (poll.has_calls()) reporter.report_calls(poll.calls(), *answer.mutable_calls(), now);
  if (poll.has_trace_to_leaf() && poll.trace_to_leaf() < static_cast<uint32_t>(shape_.leaves)) {
    answer.mutable_trace()->set_leaf(poll.trace_to_leaf());
    reporter.trace(static_cast<LeafId>(poll.trace_to_leaf()), *answer.mutable_trace());
  }
}

// False for a poll that is replayed, repeated or overtaken.
bool ControlClient::take_serial(NodeId controller, uint64_t serial) {
  if (last_serials_.size() == kMostTermsRemembered) last_serials_.clear();
  const auto [last, is_first] = last_serials_.try_emplace(term_of(controller, serial), serial);
  if (!is_first && serial <= last->second) return false;
  last->second = serial;
  return true;
}

// A hello echoes nothing, so a replay cannot be told from a repeat, except by coming too soon.
bool ControlClient::take_hello(const pb::Hello& hello, Instant now) {
  if (now >= forget_hellos_at_) {
    recent_hellos_.clear();
    forget_hellos_at_ = now + timing_.first_retry / 2;
  }
  return recent_hellos_.insert(hello.incarnation()).second;
}

// A controller that has missed a change must learn it from us, and not undo it.
bool ControlClient::would_undo(const FabricConfig& offered) const {
  const bool lacks_us = !offered.may_lack_members && config_.has_member(self_.index()) &&
                        !offered.has_member(self_.index());
  // Another cabling may have ended our membership. Or it was built on a backup from before that
  // began, which matters if only versions say that it has seen our drains.
  const bool forgets_us = lacks_us && (offered.cabling == config_.cabling ||
                                       !drains_presumed_seen(offered, config_).empty());
  return forgets_us || has_orders_unknown_to(config_, offered);
}

void ControlClient::take_config(const pb::FabricConfig& offered) {
  if (offered.version() == 0) return;
  if (offered.version() > config_.version) {
    std::optional<FabricConfig> config = read_config(offered, shape_);
    if (!config || would_undo(*config)) return;
    offered_ = std::move(*config);
  } else if (offered.version() < config_.version) {
    return;
  }
  has_been_answered_ = true;
  adopt_if_complete();
}

void ControlClient::add_page(const pb::PlanPage& page) {
  if (page.incarnation() != incarnation_ || page.version() < config_.version) return;
  if (page.digest() == plan_->digest || (arrived_ && page.digest() == arrived_->digest)) return;
  if (auto plan = arriving_.add(page, plan_->digest, plan_->bytes)) take_plan(std::move(*plan));
}

void ControlClient::take_plan(std::string bytes) {
  arrived_ = HeldPlan::read(std::move(bytes), shape_, *plan_);
  adopt_if_complete();
}

// A plan that is malformed, or has no place for this host, is refused, and the last one stays.
void ControlClient::adopt_if_complete() {
  if (offered_.version == config_.version) return;
  if (offered_.protocol != 0) {
    admissibility_ = check_protocols({offered_.protocol, offered_.protocol});
    if (!admissibility_) return;
  }
  const std::shared_ptr<const HeldPlan> plan =
      offered_.plan_digest == plan_->digest ? plan_ : arrived_;
  if (!plan || plan->digest != offered_.plan_digest || !plan->has_host(self_.index())) return;
  if (plan == arrived_) plan_ = std::move(arrived_);
  config_ = offered_;
  if (overlooked_ && !has_orders_unknown_to(overlooked_->config, config_)) overlooked_.reset();
  has_changes_ = true;
}

Status ControlClient::check_protocols(ProtocolRange acceptable) const {
  if (protocols_.overlaps(acceptable)) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("{} speaks {}, and the fabric {}; install a release that can",
                           self_.name(), protocols_.text(), acceptable.text()),
               self_.index()};
}

bool ControlClient::may_use_config() const {
  if (config_.version == 0) return false;
  if (is_admitted_) return true;
  // A drain is confirmed without the hosts that are known not to be members.
  if (!config_.has_member(self_.index()) && !config_.may_lack_members) return false;
  return !dismissed_by_.is_after(config_.cabling) &&
         (hellos_ > kHellosBeforeUsingSaved ||
          (has_been_answered_ && config_.version == offered_.version));
}

// With its saved paths it would send under a number that may be another's now. The answers would go
// to that one, so it would report that one's cable as dead.
void ControlClient::dismiss_if_unplanned(NodeId asker, const pb::Hello& hello) {
  const Labels& labels = plan_->table.labels;
  const auto label = labels.find(asker);
  const HostKey planned = label == labels.end() ? asker.index() : label->second.key();
  if (!hello.has_host_key() || (plan_->has_host(asker.index()) && planned == hello.host_key())) {
    return;
  }
  pb::Envelope envelope;
  envelope.mutable_dismissal()->set_incarnation(hello.incarnation());
  envelope.mutable_dismissal()->set_cabling_version(config_.cabling.bits());
  send(envelope, asker, /*may_be_elsewhere=*/true);
}

void ControlClient::take_dismissal(const pb::Dismissal& dismissal) {
  const auto cabling = CablingVersion::from_bits(dismissal.cabling_version());
  if (dismissal.incarnation() != incarnation_ || is_admitted_ ||
      !cabling.is_after(config_.cabling)) {
    return;
  }
  dismissed_by_ = cabling;
  admissibility_ = Error{
      ErrorCode::kRefused,
      fmt::format("version {} of the cabling does not have {} as {}. Stop its daemon, or give "
                  "it a cabling.toml that has been applied and has it",
                  cabling.number, self_.name(), self_.numbered_name()),
      self_.index()};
}

void ControlClient::answer_hello(NodeId asker, const pb::Hello& hello, Instant now) {
  if (!may_use_config() || !take_hello(hello, now)) return;
  dismiss_if_unplanned(asker, hello);
  if (hello.plan_digest() != plan_->digest) {
    const std::vector<uint64_t> parts(hello.plan_parts().begin(), hello.plan_parts().end());
    send_plan(PlanPages(plan_->bytes, hello.plan_digest(), parts), config_.version,
              hello.incarnation(), asker, now);
  }
  pb::Envelope envelope;
  envelope.mutable_peer_config()->set_incarnation(hello.incarnation());
  write_config(config_, *envelope.mutable_peer_config()->mutable_config());
  send(envelope, asker);
}

void ControlClient::send_plan(PlanPages pages, uint64_t version, uint64_t incarnation, NodeId to,
                              Instant now) {
  if (pages.size() == 0 || under_way_.size() == kMostPlansUnderWay ||
      std::ranges::count(under_way_, to, &PlanUnderWay::to) > 0) {
    return;
  }
  under_way_.push_back({std::move(pages), version, incarnation, to});
  if (under_way_.size() == 1) send_pages(now);
}

void ControlClient::send_pages(Instant now) {
  for (int count = 0; count < kPagesAtOnce && !under_way_.empty(); ++count) {
    PlanUnderWay& plan = under_way_.front();
    send(plan.pages.page(plan.sent++, plan.version, plan.incarnation), plan.to);
    if (plan.sent == plan.pages.size()) under_way_.pop_front();
  }
  next_pages_ = under_way_.empty() ? kNever : now + kPagesAtOnce * ControlTiming::kPageSpacing;
}

void ControlClient::announce_cabling(Instant now) {
  pb::Envelope envelope;
  pb::CablingAnnouncement& announcement = *envelope.mutable_cabling_announcement();
  announcement.set_incarnation(incarnation_);
  announcement.set_cabling_version(config_.cabling.bits());
  announcement.set_plan_digest(config_.plan_digest);
  for (int index = 0; index < controllers_; ++index) send(envelope, NodeId::controller(index));
  const Duration period = timing_.announcement_period;
  announcement_turn_ = now + period - (now - announcement_turn_) % period;
}

// No patch is quicker than a plan of one page.
std::span<const uint64_t> ControlClient::parts_worth_naming() const {
  return plan_->bytes.size() > kPlanPageBytes ? plan_->part_digests : std::span<const uint64_t>();
}

// Once some host has answered, one peer at a time is still asked, since that host's copy may have
// been old.
void ControlClient::expire(Instant now) {
  if (now >= next_pages_) send_pages(now);
  if (now >= next_announcement()) announce_cabling(now);
  if (now < next_hello_) return;
  pb::Envelope envelope;
  envelope.mutable_hello()->set_incarnation(incarnation_);
  envelope.mutable_hello()->set_plan_digest(plan_->digest);
  if (config_.version != 0) envelope.mutable_hello()->set_host_key(key_);
  for (const uint64_t part : parts_worth_naming()) envelope.mutable_hello()->add_plan_parts(part);
  for (int index = 0; index < controllers_; ++index) send(envelope, NodeId::controller(index));

  int peers = hellos_ == 0 ? kPeersAtFirst : kPeersWhileUnanswered;
  if (has_been_answered_ && config_.version != 0) peers = 1;
  std::set<HostId> asked;
  while (std::ssize(asked) < std::min(peers, others_)) asked.insert(next_peer());
  if (suggested_peer_) asked.insert(*std::exchange(suggested_peer_, std::nullopt));
  for (const HostId peer : asked) {
    if (peer != self_.index() && peer < shape_.hosts()) send(envelope, NodeId::host(peer));
  }
  ++hellos_;
  retry_ = timing_.next_retry(retry_);
  next_hello_ = now + retry_;
}

HostId ControlClient::next_peer() {
  do {
    last_peer_ = (last_peer_ + peer_stride_) % shape_.hosts();
  } while (last_peer_ == self_.index() || (!planned_.empty() && !planned_[last_peer_]));
  return static_cast<HostId>(last_peer_);
}

std::vector<PathSet> ControlClient::take_paths() {
  if (!has_changes_ || !may_use_config()) return {};
  has_changes_ = false;
  const bool may_be_old =
      !is_admitted_ || (config_.may_lack_members && config_.members.count() < plan_->hosts.count());
  std::vector<std::set<Drain>> drains(Shape::kMostPlanes);
  for (const Drain& drain : config_.drains) drains[drain.plane(shape_)].insert(drain);
  std::vector<PathSet> sets;
  for (const std::shared_ptr<const PlaneMap>& map : plan_->planes) {
    PathSet& paths = sets.emplace_back(plan_->table.paths_of(self_.index(), map));
    paths.version = config_.version;
    paths.protocol = config_.protocol;
    paths.members = config_.members;
    paths.may_be_old = may_be_old;
    paths.drained = drained_links(drains[map->plane], shape_, map->plane);
  }
  return sets;
}

std::string ControlClient::record() const {
  if (overlooked_) return write_record(overlooked_->config, overlooked_->plan, fabric_id_);
  return write_record(config_, plan_->bytes, fabric_id_);
}

void ControlClient::send(const pb::Envelope& envelope, NodeId to, bool may_be_elsewhere) {
  if (outbox_.size() >= kMostWaitingMessages) return;
  ControlMessage message = wrap(envelope, self_, to);
  message.may_be_elsewhere = may_be_elsewhere;
  name_fabric(message, fabric_id_);
  outbox_.push(std::move(message));
}

std::optional<ControlMessage> ControlClient::take_message() {
  return outbox_.try_pop();
}

}  // namespace weft
