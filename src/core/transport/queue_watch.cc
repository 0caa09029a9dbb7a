#include "core/transport/queue_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "core/transport/operation.h"

namespace weft {
namespace {

using Standing = ProgressReport::Standing;

constexpr int kRoundsPerTimeout = 8;
constexpr int kQueriesPerRound = 4;  // To a host that does not answer.

// A query also finds that a rank has gone, or that the news of a failure was missed. That must not
// take minutes because the timeout is half an hour.
constexpr Duration kLongestRound = 1s;

constexpr int kRoundsBetweenWarnings = 2;

// By then steering has found a way round most faults, or probes have named them.
constexpr int kRoundsUntilDataEchoes = 2;

// No fault that steering can mend keeps a host silent for so many round trips.
constexpr int kRoundTripsUntilUnreachable = 100;

// Those who see a suspect give up a little sooner, so that everyone hears its name even if their
// warnings were lost.
constexpr double kPatienceOfAWitness = 0.97;

// News of progress is dated early by one query's trip at each host that passes it on, so a long
// chain would cut a short timeout shorter. Hosts allow for that, by up to this part of the timeout.
constexpr double kMostMisdating = 0.025;

// A long queue looks the same, so these yield to any suspect that is known, and end no wait early.
bool is_from_echoes(Symptom symptom) {
  return symptom == Symptom::kDataNotEchoed || symptom == Symptom::kGetsNoData;
}

// What a restart, a pause or a dead link shows, or the verdict on that link, which outlasts it.
bool is_of_outage(Symptom symptom) {
  return symptom > Symptom::kLost && !is_from_echoes(symptom);
}

}  // namespace

Duration QueueWatch::round_for(Duration timeout, uint64_t client, const Context& context) {
  // Hosts that stall together must not all warn at once.
  const Duration longest = std::max(kLongestRound, context.crowd.between_queries(client)) -
                           static_cast<int>(mix(context.self) % 10'000) * 1us;
  return std::max(std::min(timeout / kRoundsPerTimeout, longest), context.timing.fabric_return());
}

// A crowd does not put off the first round, after which peers tell of a departure by themselves.
Duration QueueWatch::round() const {
  Duration timeout = std::min({timeout_, unreachable_timeout_, askers_timeout_});
  if (peers_asked_ == 0) timeout = std::min(timeout, kRoundsPerTimeout * kLongestRound);
  return round_for(timeout, client_, *context_);
}

Duration QueueWatch::shortened(Duration timeout, double part) {
  const Duration scaled_part = std::min<Duration>(timeout, 12s);
  return timeout - scaled_part + scaled(scaled_part, part);
}

QueueWatch::QueueWatch(Context& context, StallNews& news, const Request& request, Instant now)
    : context_(&context),
      news_(&news),
      client_(request.client),
      timeout_(request.timeout),
      unreachable_timeout_(request.unreachable_timeout),
      resumed_at_(now),
      own_{{context.self, Symptom::kRestarting}, context.self},
      looked_at_(now),
      in_touch_at_(now),
      // One that is resumed asks soon what it has missed, but lets its opens go first.
      round_at_(now - round() + between_queries()) {
  const LastProgress last = request.last_progress.value_or(LastProgress{now});
  idle_since_ = last.counted_from();
  next_look_ = std::max(now, last.at + round());
  next_look_ = std::min(next_look_, std::max(now, idle_since_ + timeout_ / 2));
  // The restarts are no cause of the stall if an earlier daemon has found another.
  if (request.has_restarted_again && !request.suspect) {
    own_.in_all = now - idle_since_;
    own_.outages = {.has_recurred = true, .seen_at = now};
  }
  if (request.suspect) {
    if (request.suspect->is_unreachable()) inherited_ = request.suspect;
    news.warnings.try_emplace(request.suspect->host,
                              StallNews::Warning{*request.suspect, context.self, now});
  }
}

// It differs between hosts, so that of the many witnesses of a dead leaf, one warns first.
Duration QueueWatch::between_queries() const {
  const double spread = 1 + static_cast<double>(mix(context_->self) % 1024) / 4096;
  return std::max(scaled(round(), spread / kQueriesPerRound), context_->timing.fabric_return());
}

Status QueueWatch::look(Operation& first, const QueueDeadline& deadline, Instant now) {
  const Request& request = first.request();
  if (request.requesters != nullptr) {
    unreachable_timeout_ =
        std::min(unreachable_timeout_, request.requesters->unreachable_timeout());
  }
  timeout_ = deadline.timeout();
  idle_since_ = deadline.last_progress().counted_from();
  advanced_at_ = deadline.last_progress().at;
  const AwaitedPeers awaited = first.awaited_peers();
  if (deadline.last_progress().at > resumed_at_ ||
      now > resumed_at_ + kRoundsOfAWarning * round()) {
    inherited_.reset();
  }
  observe(first, awaited, now);

  const std::optional<Evidence> culprit = find_culprit(/*believes_warnings=*/true);
  const bool is_known = culprit && certainty_of(*culprit) > Certainty::kPossible;
  if (request.keep_suspect) {
    // A silence that is still short is kept too, or frequent restarts would never let it grow.
    const bool is_kept =
        is_known || (culprit && culprit->suspect.symptom == Symptom::kSilent &&
                     culprit->suspect.lasted > 0s && unreachable_timeout_ < timeout_);
    request.keep_suspect(is_kept ? std::optional(culprit->suspect) : inherited_);
  }
  const bool is_witness =
      culprit && culprit->witness == context_->self && culprit->suspect.lasted > 0s;
  const Duration misdating = std::min(std::ssize(request.hosts) * context_->timing.round_trip / 2,
                                      scaled(timeout_, kMostMisdating));
  const Instant name_at = idle_since_ + misdating + shortened(timeout_, kPatienceOfAWitness);
  const Instant give_up_at = is_witness && is_known ? name_at : idle_since_ + misdating + timeout_;
  if (now >= give_up_at || (is_known && culprit->suspect.is_unreachable() &&
                            culprit->suspect.lasted >= unreachable_timeout_)) {
    Error error = explain(first, awaited, now);
    error.message = fmt::format(
        "{} made no progress on {} for {:.3g} s{}: {}", request.description,
        host_name(context_->self), to_seconds(now - idle_since_),
        request.has_restarted_again ? " (" + keeps_restarting(context_->self) + ")" : "",
        error.message);
    return error;
  }

  next_look_ = std::min(now + round(), now < name_at ? name_at : give_up_at);
  if (first.has_started()) {
    ask(first, awaited, now);
    if (now == round_at_) test_own_data(first, awaited, now);
  }
  // Not with a round, which all hosts that stalled together have at once.
  if (is_witness && (now != round_at_ || between_queries() >= round())) {
    warn(first, *culprit, now);
  }
  return {};
}

void QueueWatch::Evidence::add(std::optional<Symptom> symptom, Duration time) {
  const bool was_unreachable = suspect.is_unreachable();
  if (symptom && is_of_outage(*symptom)) {
    const bool goes_on = suspect.lasted > 0s && is_of_outage(suspect.symptom);
    outages.has_recurred |= !goes_on && outages.include(*symptom);
    outages.symptoms |= 1U << static_cast<int>(*symptom);
    outages.in_all += time;
    if (symptom == Symptom::kSilent) outages.silent += time;
  }
  suspect.symptom = symptom.value_or(suspect.symptom);
  if (!symptom || was_unreachable != suspect.is_unreachable()) {
    suspect.lasted = {};
  }
  if (symptom) {
    suspect.lasted += time;
    in_all += time;
  }
}

// What came before the last progress says nothing of this stall.
void QueueWatch::Evidence::limit_to(Instant idle_since, Instant now) {
  in_all = std::min(in_all, now - idle_since);
  outages.in_all = std::min(outages.in_all, now - idle_since);
  if (suspect.lasted > 0s && is_of_outage(suspect.symptom)) outages.seen_at = now;
  if (outages.seen_at < idle_since) outages = {};
}

// On a link that control packets fill, an answer is overdue only once its query has left.
bool QueueWatch::is_silent(const Operation& first, HostId host, Instant now) const {
  return context_->liveness.silent_since(host) <=
         first.outbox().sent_through(now) - between_queries();
}

// Charges the time since the last look to each host that now shows a symptom.
void QueueWatch::observe(const Operation& first, const AwaitedPeers& awaited, Instant now) {
  const HostId self = context_->self;
  // A daemon that was serving others' timers was not stopped.
  const Instant noticed_at = first.overdue_since >= first.timer_at ? first.overdue_since : now;
  const Duration late = noticed_at - std::min(first.timer_at, noticed_at);
  const Duration stopped = late > between_queries() ? late : Duration();
  const Duration time =
      std::clamp<Duration>(now - std::exchange(looked_at_, now) - stopped, 1ns, round());
  const bool has_asked = peers_asked_ > 0 && first.progress().here() <= round_at_;

  std::optional<Symptom> own;
  if (!first.has_started()) {
    own = Symptom::kNotReady;
  } else if (has_asked && is_silent(first, self, now)) {
    own = Symptom::kNoEcho;
  }
  const bool is_in_touch = !own;
  for (const auto& [host, streams] : awaited) {
    if (streams.disagrees || streams.has_forgotten) {
      peers_.try_emplace(host, Peer{{{host}, self}});
    }
  }
  for (auto& [host, peer] : peers_) {
    const auto streams = awaited.find(host);
    if (!has_asked || streams == awaited.end()) {
      peer = {peer.evidence};
    }
    if (streams == awaited.end()) {
      peer.evidence.add(std::nullopt, time);
    } else if (!peer.is_asked || !is_silent(first, host, now)) {
      peer.evidence.add(symptom_in_answers(host, streams->second), time);
    } else if (is_in_touch) {
      if (peer.evidence.suspect.host != host) {
        peer.evidence = {{host}, self};  // What it held was against this host.
      }
      peer.evidence.add(Symptom::kSilent, time);
    }
    Suspect& suspect = peer.evidence.suspect;
    suspect.host = suspect.symptom == Symptom::kDropsData
                       ? cable_that_drops_data(host).value_or(suspect.host)
                       : (suspect.symptom == Symptom::kDataNotEchoed ? self : host);
    inherit(peer.evidence);
    if (suspect.symptom == Symptom::kAbsent && suspect.lasted > 0s && first.request().on_absence) {
      first.request().on_absence(host, now);
    }
    peer.evidence.limit_to(idle_since_, now);
  }
  own_.add(own, time);
  inherit(own_);
  if (stopped > 0s) {
    own_.add(Symptom::kStopped, stopped);
  } else if (is_in_touch) {
    in_touch_at_ = now;
  }
  own_.limit_to(idle_since_, now);
}

void QueueWatch::inherit(Evidence& evidence) {
  Suspect& seen = evidence.suspect;
  if (inherited_ && seen.lasted > 0s && seen.host == inherited_->host &&
      seen.symptom == inherited_->symptom) {
    evidence.add(seen.symptom, std::exchange(inherited_, std::nullopt)->lasted);
  }
}

// If both are held to be blackholed, the older verdict is the likelier to have outlasted its fault.
std::optional<HostId> QueueWatch::cable_that_drops_data(HostId peer) const {
  const Planes& steering = context_->steering;
  const bool is_deaf = steering.is_held_to_be_deaf(peer);
  if (steering.is_held_to_be_mute(context_->self) &&
      (!is_deaf || steering.has_own_cable_failed_after(peer))) {
    return context_->self;
  }
  return is_deaf ? std::optional(peer) : std::nullopt;
}

std::optional<Symptom> QueueWatch::symptom_in_answers(HostId host,
                                                      const AwaitedPeer& streams) const {
  const std::optional<Standing> standing = peers_.at(host).standing;
  if (streams.disagrees) {
    return Symptom::kMismatch;
  }
  if (standing == Standing::kWaiting) {
    // A verdict may be stale, so it counts only if data that must cross that cable does not arrive.
    if (streams.lacks_data && cable_that_drops_data(host)) {
      return Symptom::kDropsData;
    }
    const bool is_cut = streams.has_no_path ||
                        (streams.lacks_data &&
                         !context_->steering.explain_cut(host, /*own_cable_works=*/true).empty());
    return is_cut ? std::optional(Symptom::kNoPath) : symptom_in_echoes(streams);
  }
  if (streams.has_forgotten) {
    return Symptom::kLost;
  }
  if (standing == Standing::kAbsent) {
    return Symptom::kAbsent;
  }
  if (standing == Standing::kSucceeded) {
    return symptom_in_echoes(streams);
  }
  return standing == Standing::kBusy ? std::optional(Symptom::kBusy) : std::nullopt;
}

// Probes go by the priority class and the first lane, so no verdict tells which end is at fault.
std::optional<Symptom> QueueWatch::symptom_in_echoes(const AwaitedPeer& streams) const {
  if (!streams.gets_nothing || echoing_since_ > looked_at_ - between_queries()) {
    return std::nullopt;
  }
  const Instant lately = std::max(echoing_since_, looked_at_ - kRoundsOfAWarning * round());
  return streams.data_echoed_at >= lately ? Symptom::kGetsNoData : Symptom::kDataNotEchoed;
}

void QueueWatch::test_own_data(const Operation& first, const AwaitedPeers& awaited, Instant now) {
  const auto is_unexplained = [this](const auto& each) {
    const auto peer = peers_.find(each.first);
    if (!each.second.gets_nothing || peer == peers_.end()) return false;
    const Suspect& suspect = peer->second.evidence.suspect;
    return peer->second.standing && (suspect.lasted == 0s || is_from_echoes(suspect.symptom));
  };
  const auto peer = std::ranges::find_if(awaited, is_unexplained);
  if (peer == awaited.end() || now < idle_since_ + kRoundsUntilDataEchoes * round() ||
      first.outbox().is_backlogged(now)) {
    echoing_since_ = kNever;
    return;
  }
  echoing_since_ = std::min(echoing_since_, now);
  first.send_data_echoes(peer->first, now);
}

void QueueWatch::ask(Operation& first, const AwaitedPeers& awaited, Instant now) {
  const HostId self = context_->self;
  const auto next_round = [&] { return std::max(first.progress().here(), round_at_) + round(); };
  const bool is_round = now >= next_round();
  const bool is_backlogged = first.outbox().is_backlogged(now);
  std::vector<HostId> hosts;
  if (is_round || now >= ask_again_at_) {
    for (const auto& [host, peer] : peers_) {
      if (peer.is_asked && context_->liveness.silent_since(host) != kNever) {
        hosts.push_back(host);
      }
    }
    ask_again_at_ = is_round || !hosts.empty() ? now + between_queries() : kNever;
  }
  if (is_round) {
    round_at_ = now;
    // Each host goes round in an order of its own, so that every peer is asked by some however many
    // there are, and news spreads from wherever it is.
    std::vector<HostId> others;
    for (const auto& [host, streams] : awaited) {
      if (!std::ranges::binary_search(hosts, host)) {
        others.push_back(host);
      }
    }
    std::ranges::sort(others, {}, [self](HostId host) { return mix(self, host); });
    for (size_t count = std::min(others.size(), kMostAskedAtOnce); count > 0; --count) {
      hosts.push_back(others[peers_asked_++ % others.size()]);
    }
  } else if (is_backlogged || hosts.size() > kMostAskedAtOnce) {
    hosts.clear();
  }
  for (const HostId host : hosts) {
    peers_.try_emplace(host, Peer{{{host}, self}}).first->second.is_asked = true;
  }
  // A choked link is spared the echo, unless it may be dead: every peer would then be blamed for
  // it.
  if (!hosts.empty() && (!is_backlogged || context_->steering.is_held_to_be_mute(self))) {
    hosts.push_back(self);
  }
  // Rounded up, so that hosts whose timeouts are much the same keep their own pace.
  const auto seconds = std::bit_ceil(static_cast<uint64_t>(timeout_ / 1s) + 1);
  const Duration timeout = std::min<Duration>(
      std::chrono::seconds(std::min<uint64_t>(seconds, 1 << 20)), askers_timeout_);
  for (const HostId host : hosts) {
    // One echo that has yet to leave serves all queues.
    const OperationId id = host == self ? OperationId() : first.request().id;
    first.send(ProgressQuery{id.group, id.sequence, now, timeout}.to_packet(), host, id);
    context_->liveness.note_query(host, now);
  }
  look_by(std::min(next_round(), ask_again_at_));
}

void QueueWatch::note_answer(HostId peer, const ProgressReport& report) {
  if (inherited_ && ((inherited_->host == peer && inherited_->symptom == Symptom::kSilent) ||
                     inherited_->symptom == Symptom::kNoEcho)) {
    inherited_.reset();
  }
  const auto found = peers_.find(peer);
  if (found != peers_.end() && report.asked_at >= found->second.answered) {
    found->second.standing = report.standing;
    found->second.answered = report.asked_at;
  }
}

// It asks at once, or the word would take a round for each host of a chain.
bool QueueWatch::keep_pace_with(Duration timeout, Instant now) {
  if (timeout >= std::min(timeout_, askers_timeout_)) return false;
  askers_timeout_ = timeout;
  round_at_ = std::min(round_at_, now - round());
  return true;
}

bool QueueWatch::suspects(HostId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.evidence.suspect.lasted > 0s;
}

// Ranks that are late may be waiting in another group, for a host that is unreachable. But one that
// has only lately become so did not cause the stall. And one that answers now and then, as behind a
// choked cable, is no reason for ranks to stay away.
QueueWatch::Certainty QueueWatch::certainty_of(const Evidence& evidence) const {
  const Suspect& suspect = evidence.suspect;
  if (suspect.lasted == 0s || suspect.symptom == Symptom::kBusy ||
      is_from_echoes(suspect.symptom)) {
    return Certainty::kPossible;
  }
  if (suspect.symptom == Symptom::kLost || suspect.symptom == Symptom::kMismatch) {
    return Certainty::kLost;
  }
  if (suspect.symptom == Symptom::kAbsent) {
    return suspect.lasted >= round() ? Certainty::kLate : Certainty::kPossible;
  }
  const Duration long_enough = std::min(
      std::max(kUntilUnreachable, kRoundTripsUntilUnreachable * context_->timing.round_trip),
      unreachable_timeout_);
  if (suspect.lasted >= long_enough) return Certainty::kUnreachable;
  if (suspect.lasted < round() || evidence.in_all < timeout_ / 2) return Certainty::kPossible;
  return suspect.lasted >= timeout_ / 2 ? Certainty::kUnreachable : Certainty::kOnAndOff;
}

// A shorter silence may be only a lost query.
bool QueueWatch::was_out_once(HostId host) const {
  if (host == context_->self) {
    return own_.outages.include(Symptom::kNoEcho) && !own_.outages.has_recurred;
  }
  const auto peer = peers_.find(host);
  if (peer == peers_.end()) return false;
  const Outages& outages = peer->second.evidence.outages;
  return outages.silent >= round() && !outages.has_recurred;
}

// The stall had another cause before, so this host has not had its time, and may yet be back.
bool QueueWatch::may_be_passing(const Evidence& evidence) const {
  const Suspect& suspect = evidence.suspect;
  if (!is_of_outage(suspect.symptom) || evidence.outages.has_recurred) return false;
  // A cable that was dead is held to be so for a while after, which says nothing of its data now.
  if (suspect.symptom == Symptom::kDropsData && was_out_once(suspect.host)) return true;
  // It is over, or its witness would have warned again.
  if (suspect.lasted == 0s || evidence.age > (kRoundsBetweenWarnings + 1) * round()) return true;
  // An outage is seen only once a query has gone unanswered, and may go on after a warning.
  const Duration longest = std::max(suspect.lasted, evidence.outages.in_all) + round() +
                           between_queries() + std::min(evidence.age, round());
  return longest < std::min(timeout_ * 3 / 4, unreachable_timeout_);
}

// The surest suspect, and of those the one that has held the queue up for longest.
std::optional<QueueWatch::Evidence> QueueWatch::find_culprit(bool believes_warnings) const {
  const auto weight_of = [this](const Evidence& evidence) {
    // A busy host's other calls have mostly been held up by the same cause as this one.
    const int share = evidence.suspect.symptom == Symptom::kBusy ? kRoundsPerTimeout : 1;
    return std::pair(certainty_of(evidence), evidence.in_all / share);
  };
  std::optional<Evidence> culprit;
  const auto consider = [&](const Evidence& evidence) {
    if ((evidence.suspect.lasted > 0s || evidence.in_all >= timeout_ / kRoundsPerTimeout) &&
        (!culprit || weight_of(evidence) > weight_of(*culprit))) {
      culprit = evidence;
    }
  };
  consider(own_);
  for (const auto& [host, peer] : peers_) {
    consider(peer.evidence);
  }
  for (const auto& [host, warning] : news_->warnings) {
    const auto peer = peers_.find(host);
    const bool knows_better =
        warning.witness == context_->self && (host == context_->self || suspects(host) ||
                                              (peer != peers_.end() && peer->second.standing));
    if (!believes_warnings || knows_better || warning.heard_at < idle_since_) {
      continue;
    }
    Evidence told{warning.suspect, warning.witness,
                  std::min(warning.suspect.lasted, warning.heard_at - idle_since_)};
    told.age = looked_at_ - std::min(looked_at_, warning.heard_at);
    if (warning.heard_at < in_touch_at_ - kRoundsOfAWarning * round()) {
      told.suspect.lasted = {};
    }
    consider(told);
  }
  return culprit;
}

// An operation that needs lost ranks never ends, and keeps its own from their next calls. So the
// group is told of those even while it advances, once they have had time to reconnect.
void QueueWatch::warn(Operation& first, const Evidence& culprit, Instant now) {
  const Suspect& suspect = culprit.suspect;
  const Certainty certainty = certainty_of(culprit);
  const bool is_lasting =
      certainty == Certainty::kUnreachable ||
      (certainty == Certainty::kLost && suspect.lasted >= kRoundsOfAWarning * round());
  const bool is_seen_here = suspect.host == context_->self || suspects(suspect.host);
  // Those who wait for this host have not begun afresh at its restart, and may have less patience.
  const bool is_half_over = now >= advanced_at_ + std::min(timeout_, askers_timeout_) / 2;
  if (!is_seen_here || suspect.symptom == Symptom::kBusy || suspect.lasted < round() ||
      (!is_lasting && !is_half_over)) {
    return;
  }
  for (const auto& [host, warning] : news_->warnings) {
    // Another witness's evidence may trail this one's by a round, and still be as good.
    const Evidence told{warning.suspect, warning.witness,
                        std::min(warning.suspect.lasted, timeout_) + round()};
    // A second verdict can move the blame from the peer's cable to this host's.
    const bool is_outdated = warning.witness == suspect.host && host != suspect.host &&
                             warning.suspect.symptom == suspect.symptom;
    if (!is_outdated && warning.heard_at > now - kRoundsBetweenWarnings * round() &&
        (host == suspect.host || certainty_of(told) >= certainty)) {
      return;
    }
  }
  news_->warnings[suspect.host] = {suspect, context_->self, now};
  const GroupId group = first.request().id.group;
  const Packet packet = StallWarning{group, suspect}.to_packet();
  for (const HostId host : first.request().hosts) {
    if (host != context_->self) {
      first.send(packet, host, OperationId{group});
    }
  }
}

}  // namespace weft
