// What a stalled operation is waiting for, and whose fault that is.

#include <fmt/core.h>

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {
namespace {

constexpr const char* kDropsData =
    "has a cable that drops data, but not small packets; check its MTU";

}  // namespace

std::vector<Operation::Suspect> Operation::suspects(Instant now) const {
  std::vector<Suspect> found;
  for_each_slice([&](const Operation& slice) {
    std::ranges::copy(suspects_in(slice, now), std::back_inserter(found));
  });
  // One that answers opens is not deaf, so its ranks may have been in another queue until now. That
  // is asked of every lane, and so only now that none is locked.
  for (Suspect& suspect : found) {
    if (suspect.ignores_queries) suspect.may_be_held_up = answers_opens(suspect.host);
  }
  // The surest come first.
  std::ranges::stable_sort(found, {}, [&](const Suspect& suspect) {
    return std::pair(came_late(suspect, now), suspect.may_be_held_up);
  });
  return found;
}

std::vector<Operation::Suspect> Operation::suspects_in(const Operation& slice, Instant now) const {
  std::vector<Suspect> found;
  if (slice.dissenter_) {
    found.push_back({*slice.dissenter_, ErrorCode::kMismatch,
                     "calls something else; make every rank call the same operations in order"});
  }
  // Silence proves nothing while the questions wait for this host's own link.
  const bool has_asked = !slice.outbox_.is_backlogged(now);
  for (const auto& sender : slice.senders_) {
    if (has_asked && sender->is_unanswered() && !is_waiting_too(sender->peer(), now)) {
      found.push_back({sender->peer(), ErrorCode::kTimedOut,
                       "does not answer; check that its daemon runs and its link is up"});
    } else if (sender->is_forgotten_there()) {
      found.push_back({sender->peer(), ErrorCode::kPeerLost,
                       "has restarted and its ranks' memory is lost; form the group again"});
    } else if (sender->is_unknown_there() && !is_waiting_too(sender->peer(), now)) {
      found.push_back({sender->peer(), ErrorCode::kTimedOut,
                       "has not started it; check that its ranks are alive and make this call",
                       /*may_be_held_up=*/true});
    }
  }
  // A live sender would have answered several roll calls by now. One never heard from may not have
  // reached this stream yet, so it is a suspect only where there is no other.
  for (bool was_heard : {true, false}) {
    for (const Receiver& receiver : slice.receivers_) {
      if (receiver.is_finished() || receiver.peer() == context_.self) continue;
      if (was_heard != (receiver.stream_id() != 0) || receiver.heard_at > now - timeout_ / 2 ||
          is_waiting_too(receiver.peer(), now)) {
        continue;
      }
      found.push_back({receiver.peer(), ErrorCode::kTimedOut,
                       was_heard ? "has fallen silent; check that its daemon and its ranks run"
                                 : "has sent nothing; check that its ranks make this call",
                       /*may_be_held_up=*/!was_heard});
    }
    if (!found.empty()) return found;
  }
  // A peer that was only waiting in turn would answer queries. One that is deaf still sends opens.
  for (const HostId peer : slice.peers_awaited_here()) {
    const auto asked = unanswered_since_.find(peer);
    if (!has_asked || asked == unanswered_since_.end() || asked->second > now - timeout_ / 8) {
      continue;
    }
    found.push_back({peer, ErrorCode::kTimedOut,
                     "does not answer; check that its daemon and its ranks run and its link is up",
                     /*may_be_held_up=*/false, /*ignores_queries=*/true});
  }
  if (!found.empty()) return found;
  // Control packets still try links that are out of use, so a peer may answer and yet get no data.
  for (const auto& sender : slice.senders_) {
    if (!sender->has_no_path()) continue;
    found.push_back({sender->peer(), ErrorCode::kTimedOut, "is cut off; see weft status"});
  }
  return found;
}

// A peer answers queries only while it is in this operation or in one queued before it. It is then
// not late, and whoever holds it up is the one to name.
bool Operation::is_waiting_too(HostId peer, Instant now) const {
  const auto answered = answered_at_.find(peer);
  return answered != answered_at_.end() && answered->second > now - timeout_ / 4;
}

bool Operation::answers_opens(HostId peer) const {
  bool answers = false;
  for_each_slice([&](const Operation& slice) {
    answers |= std::ranges::any_of(slice.senders_, [peer](const auto& sender) {
      return sender->peer() == peer && !sender->is_unanswered() &&
             (sender->has_started() || sender->is_unknown_there());
    });
  });
  return answers;
}

// Whether the peer has answered an open, and said that its ranks have not made this call.
bool Operation::denies_it(HostId peer) const {
  bool denies = false;
  for_each_slice([&](const Operation& slice) {
    denies |= std::ranges::any_of(slice.senders_, [peer](const auto& sender) {
      return sender->peer() == peer && (sender->is_unknown_there() || sender->is_forgotten_there());
    });
  });
  return denies;
}

bool Operation::is_forgotten_by(HostId peer) const {
  bool is_forgotten = false;
  for_each_slice([&](const Operation& slice) {
    is_forgotten |= std::ranges::any_of(slice.senders_, [peer](const auto& sender) {
      return sender->peer() == peer && sender->is_forgotten_there();
    });
  });
  return is_forgotten;
}

// What has been learnt in this stall, most likely by an earlier daemon.
std::optional<HostId> Operation::peer_lost_before_restart() const {
  const std::optional<LastProgress>& kept = request_.last_progress;
  return kept && kept->at >= progress_.anywhere() ? lost_peer_ : std::nullopt;
}

// Behind a wrong MTU a host answers everything, and seems only to wait. A verdict on its cable may
// be stale, so it counts only if data that must cross that cable does not arrive.
std::optional<Warning> Operation::find_cable_that_swallows_data(Instant now) const {
  std::vector<HostId> starved;
  for_each_slice([&](const Operation& slice) {
    for (const auto& sender : slice.senders_) {
      if (sender->has_data_outstanding()) starved.push_back(sender->peer());
    }
  });
  const HostId self = context_.self;
  const bool is_mute = context_.steering.is_held_to_be_mute(self);
  for (const HostId peer : starved) {
    if (!is_waiting_too(peer, now)) continue;
    const bool is_deaf = context_.steering.is_held_to_be_deaf(peer);
    if (is_deaf != is_mute) return Warning{self, is_deaf ? peer : self, kDropsData, now};
    if (!is_deaf) continue;
    // Either verdict may have outlasted its fault, and the older is the likelier to have.
    const auto [later, earlier] = context_.steering.has_own_cable_failed_after(peer)
                                      ? std::pair(self, peer)
                                      : std::pair(peer, self);
    return Warning{
        self, later,
        fmt::format("{}, and that of {}, which failed earlier", kDropsData, host_name(earlier)),
        now};
  }
  return std::nullopt;
}

// A peer that still answered through most of this stall did not cause it, however silent it is now.
bool Operation::has_answered_mostly(HostId peer, Instant now) const {
  const Instant stalled_at = progress_.idle_since();
  const auto answered = answered_at_.find(peer);
  if (answered == answered_at_.end() || answered->second <= stalled_at) return false;
  const auto asked = unanswered_since_.find(peer);
  return asked == unanswered_since_.end() || asked->second > stalled_at + (now - stalled_at) / 2;
}

// Whether its only symptom is a silence that began too late to explain the stall.
bool Operation::came_late(const Suspect& suspect, Instant now) const {
  return suspect.code == ErrorCode::kTimedOut && has_answered_mostly(suspect.host, now);
}

std::vector<HostId> Operation::awaited_peers() const {
  std::vector<HostId> peers;
  for_each_slice([&](const Operation& slice) {
    std::ranges::copy(slice.peers_awaited_here(), std::back_inserter(peers));
  });
  return peers;
}

std::vector<HostId> Operation::peers_awaited_here() const {
  std::vector<HostId> peers;
  for (const Receiver& receiver : receivers_) {
    if (receiver.is_finished() || receiver.peer() == context_.self) continue;
    peers.push_back(receiver.peer());
  }
  for (const auto& sender : senders_) peers.push_back(sender->peer());
  return peers;
}

bool Operation::awaits_bytes_from(HostId peer) const {
  bool awaits = false;
  for_each_slice([&](const Operation& slice) {
    awaits |= std::ranges::any_of(slice.receivers_, [peer](const Receiver& receiver) {
      return receiver.peer() == peer && !receiver.is_finished();
    });
  });
  return awaits;
}

std::optional<Warning> Operation::find_hold_up(Instant now) {
  if (!started_ || request_.is_on_side_lane || now < progress_.idle_since() + timeout_ / 2) {
    return std::nullopt;
  }
  // Every query asks this, and a look at the slices stops every lane.
  constexpr int kLooksPerTimeout = 128;
  if (!has_slices() || hold_up_found_at_ < now - timeout_ / kLooksPerTimeout) {
    hold_up_ = look_for_hold_up(now);
    hold_up_found_at_ = now;
    if (hold_up_ && request_.keep_lost_peer && is_forgotten_by(hold_up_->culprit)) {
      lost_peer_ = hold_up_->culprit;
      request_.keep_lost_peer(*lost_peer_);
    }
  }
  if (hold_up_) hold_up_->heard_at = now;
  return hold_up_;
}

std::optional<Warning> Operation::look_for_hold_up(Instant now) const {
  if (const std::vector<Suspect> found = suspects(now); !found.empty()) {
    return Warning{context_.self, found.front().host, found.front().symptom, now};
  }
  if (std::optional<Warning> cable = find_cable_that_swallows_data(now)) return cable;
  // A host that only waits for others who wait has nobody to name, and repeats what it has heard.
  const Warning* cause = warnings_.cause_behind(context_.self, context_.self, now - timeout_ / 2);
  if (cause == nullptr) return std::nullopt;
  return Warning{context_.self, cause->culprit, cause->symptom, now};
}

std::optional<Warning> Operation::warning_due(Instant now) {
  std::optional<Warning> warning = find_hold_up(now);
  if (!warning || !warnings_.is_news(context_.self, warning->culprit, now - timeout_ / 4)) {
    return std::nullopt;
  }
  if (!is_cut_off(now)) return warning;
  return Warning{context_.self, context_.self, "does not hear its own echo; check its link", now};
}

// One lost packet would otherwise make a host name itself.
std::optional<Warning> Operation::echo_due(Instant now) {
  const Instant since = now - between_queries();
  if (!hold_up_ || echo_asked_at_ > since ||
      !warnings_.is_unechoed(progress_.idle_since(), since) || outbox_.is_backlogged(now) ||
      !hears_no_peer(now) || is_cut_off(now)) {
    return std::nullopt;
  }
  echo_asked_at_ = now;
  return warnings_.last_said();
}

std::optional<HostId> Operation::news_of_loss_due(Instant now) {
  if (request_.is_on_side_lane || now >= progress_.idle_since() + timeout_ / 2) return std::nullopt;
  return warnings_.lost_peers().take_news(timeout_, now);
}

bool Operation::hears_no_peer(Instant now) const {
  return std::ranges::none_of(
      answered_at_, [&](const auto& answer) { return is_waiting_too(answer.first, now); });
}

// To a deaf host every peer seems silent, and the whole group would believe it.
bool Operation::is_cut_off(Instant now) const {
  // A peer's pause can make the round trip seem long. One that misses this host too settles it.
  const bool is_missed =
      warnings_.is_named_by_another(context_.self, context_.self, now - timeout_ / 2);
  const Duration patience = std::max(is_missed ? 0s : 2 * context_.timing.round_trip, timeout_ / 8);
  // On a link that control packets fill, an echo is overdue only once its warning has left.
  const Instant said_by = outbox_.sent_through(now) - patience;
  return hears_no_peer(now) && warnings_.is_unechoed(progress_.idle_since(), said_by);
}

std::string Operation::explain_cut(HostId peer) const {
  return context_.steering.explain_cut(peer, warnings_.has_heard(progress_.idle_since()));
}

// Whether the first suspect's silence is more than a symptom of this host's being cut off: it began
// while others still answered, or others complain of it too.
bool Operation::is_silent_by_itself(const std::vector<Suspect>& suspects, Instant now) const {
  if (suspects.empty() || suspects.front().may_be_held_up || came_late(suspects.front(), now)) {
    return false;
  }
  if (warnings_.is_named_by_another(context_.self, context_.self, now - timeout_ / 2)) return false;
  return is_named_by_others(suspects.front().host, now) ||
         std::ranges::any_of(answered_at_, [&](const auto& answer) {
           return has_answered_mostly(answer.first, now);
         });
}

bool Operation::is_named_by_others(HostId peer, Instant now) const {
  const Instant since = now - timeout_ / 2;
  return warnings_.is_named_by_another(context_.self, peer, since) &&
         !warnings_.is_waiting(peer, since);
}

// Whether this host has had too little time in touch with the fabric to hold a silence against
// anybody.
bool Operation::was_out_of_touch(const std::vector<Suspect>& suspects, Instant now) const {
  const Instant half_way = progress_.idle_since() + timeout_ / 2;
  // A host that could start only late, and has heard nothing since, has had no time to miss its
  // echo.
  if (started_at_ > half_way && answered_at_.empty() &&
      !warnings_.has_heard(progress_.idle_since())) {
    return true;
  }
  const bool has_waited_to_start = started_ && started_at_ - submitted_at_ > timeout_ / 2;
  const Instant in_touch_since =
      has_waited_to_start ? std::max(started_at_, back_in_touch_at_) : back_in_touch_at_;
  return in_touch_since > now - timeout_ / 8 && !suspects.empty() &&
         suspects.front().code == ErrorCode::kTimedOut &&
         !is_named_by_others(suspects.front().host, now);
}

// Blames `awaited`, unless a warning says that another host holds it up.
Error Operation::blame(HostId awaited, ErrorCode code, std::string message, Instant now) const {
  const HostId self = context_.self;
  const Instant since = now - timeout_ / 2;
  const Warning* cause = warnings_.cause_behind(self, awaited, since);
  if (cause == nullptr) cause = warnings_.before_losing_touch(progress_.idle_since());
  // Two hosts may name each other. If this host has named one of them too, that decides.
  if (cause != nullptr && cause->witness == awaited &&
      warnings_.accusation(cause->culprit, awaited, since) != nullptr &&
      warnings_.accusation(self, awaited, progress_.idle_since()) != nullptr) {
    cause = nullptr;
  }
  if (!is_waiting_too(awaited, now)) {
    // A peer that has not come this far, and waits for this host, knows more than this host does.
    // But a deaf one names everybody, so it must hear opens, unless this host's link is unproven.
    // One that is known to be deaf may have heard them before that.
    const bool is_credible =
        (answers_opens(awaited) || !warnings_.has_echo(progress_.idle_since())) &&
        !context_.steering.is_held_to_be_deaf(awaited);
    if (cause == nullptr && is_credible) cause = warnings_.accusation(awaited, self, since);
    // A host that has only just come back in touch knows nothing against the peer.
    if (cause == nullptr) cause = warnings_.accusation(self, self, since);
  } else if (cause == nullptr && context_.steering.is_held_to_be_deaf(self)) {
    // Only the sender knows that its data does not get through this host's cable.
    cause = warnings_.accusation(awaited, self, since);
  }
  if (cause == nullptr || cause->culprit == awaited) return {code, std::move(message), awaited};
  return {code,
          fmt::format("{}; but first, {} is held up: {} {}", message, host_name(cause->witness),
                      host_name(cause->culprit), cause->symptom),
          cause->culprit};
}

Error Operation::explain_why_unstarted(const std::string& stalled) const {
  const PathTable& paths = context_.steering.paths();
  if (!paths.has_path_set()) {
    return {ErrorCode::kUnavailable, stalled + ": it has no path set; start the controller",
            context_.self};
  }
  if (const std::optional<HostId> peer = peer_beyond_path_set()) {
    return {ErrorCode::kUnavailable,
            fmt::format("{}: its cabling plan, which may be old, lacks {}; start the controller",
                        stalled, host_name(*peer)),
            *peer};
  }
  return {ErrorCode::kUnavailable,
          fmt::format("{}: {} has not yet heard from any other; check its link to {}", stalled,
                      host_name(context_.self), paths.own_leaf().name()),
          context_.self};
}

// For when every peer that it waits for answers.
Error Operation::explain_wait_for(HostId peer, const std::string& stalled, Instant now) const {
  if (const std::optional<Warning> cable = find_cable_that_swallows_data(now)) {
    return {ErrorCode::kTimedOut,
            fmt::format("{}: {} {}: {}", stalled, host_name(cable->culprit), cable->symptom,
                        context_.steering.explain_cut(cable->culprit, /*own_cable_works=*/false)),
            cable->culprit};
  }
  const std::string cut = explain_cut(peer);
  Error error =
      blame(peer, ErrorCode::kTimedOut,
            fmt::format("{}: it waits for {}, {}", stalled, host_name(peer),
                        cut.empty() ? "which is itself waiting; see weft status" : "but " + cut),
            now);
  // Nothing speaks against the peer if the only failed link is this host's own cable.
  const bool is_own_cable =
      !cut.empty() && context_.steering.explain_cut(peer, /*own_cable_works=*/true).empty();
  if (is_own_cable && error.culprit == peer) error.culprit = context_.self;
  return error;
}

Error Operation::explain_timeout(const std::vector<Suspect>& suspects, Instant now) const {
  std::string stalled =
      fmt::format("{} made no progress on {} for {:.3g} s", request_.description,
                  host_name(context_.self), to_seconds(now - progress_.idle_since()));
  if (std::optional<Error> error = absence_.explain(context_.self, now)) {
    error->message = fmt::format("{}: {}", stalled, error->message);
    return *error;
  }
  // It has had too little time to learn anything against its peers, unless one has told it.
  const bool has_testimony =
      !suspects.empty() && now - submitted_at_ > timeout_ / 8 && denies_it(suspects.front().host);
  if (request_.has_restarted_again && submitted_at_ > progress_.idle_since() + timeout_ / 2 &&
      !has_testimony) {
    return timed_out_among_restarts(stalled, context_.self, peer_lost_before_restart());
  }
  if (request_.has_restarted_again) {
    stalled += fmt::format(" ({})", keeps_restarting(context_.self));
  }
  if (!started_) return explain_why_unstarted(stalled);
  const std::vector<HostId> peers = awaited_peers();
  if (suspects.empty() && peers.empty()) {
    return {ErrorCode::kTimedOut, stalled + ": its storage does not save", context_.self};
  }
  const HostId peer = suspects.empty() ? peers.front() : suspects.front().host;
  const std::string cut = explain_cut(peer);
  if (was_out_of_touch(suspects, now) && !has_testimony) {
    return {
        ErrorCode::kTimedOut,
        fmt::format("{}: {} was out of touch with the fabric for most of that time; check its "
                    "link to {}, and that the controller runs",
                    stalled, host_name(context_.self), context_.steering.paths().own_leaf().name()),
        context_.self};
  }
  if (is_cut_off(now) && !is_silent_by_itself(suspects, now)) {
    return {ErrorCode::kTimedOut,
            fmt::format(
                "{}: {} hears neither {} nor its own echo; check its link to {}{}", stalled,
                host_name(context_.self), host_name(peer),
                NodeId::leaf(context_.settings.shape.leaf_of(context_.self, kFirstPlane)).name(),
                cut.empty() ? "" : "; also, " + cut),
            context_.self};
  }
  if (suspects.empty()) return explain_wait_for(peer, stalled, now);
  const Suspect& first = suspects.front();
  std::string message = fmt::format("{}: {} {}", stalled, host_name(peer),
                                    cut.empty() ? first.symptom : "is cut off: " + cut);
  const std::optional<HostId> lost = warnings_.lost_peers().find(timeout_, now);
  if (lost && lost != peer && first.may_be_held_up) {
    return {first.code,
            fmt::format("{}; but first, {} {}", message, host_name(*lost), LostPeers::kSymptom),
            *lost};
  }
  // If the peer has only lately fallen silent, or this host's own echo has too, a later fault has
  // hit one of them, and what was heard before that says more than the silence.
  const bool has_lost_touch =
      came_late(first, now) || (first.code == ErrorCode::kTimedOut && hears_no_peer(now) &&
                                warnings_.before_losing_touch(progress_.idle_since()) != nullptr);
  const bool is_held_up = first.may_be_held_up && warnings_.is_waiting(peer, now - timeout_ / 2);
  if (is_held_up || has_lost_touch) return blame(peer, first.code, std::move(message), now);
  return {first.code, std::move(message), peer};
}

OperationReport Operation::report(Instant now) const {
  OperationReport report{.id = request_.id,
                         .description = request_.description,
                         .since_progress = std::max(now - progress_.anywhere(), Duration())};
  const auto slot_bytes = static_cast<int>(context_.slot_bytes);
  uint64_t bytes_left = 0;
  for_each_slice([&](const Operation& slice) {
    report.since_progress =
        std::clamp(now - slice.progress_.here(), Duration(), report.since_progress);
    for (const Stream& stream : slice.request_.schedule.outgoing) {
      bytes_left += stream.length(slot_bytes);
    }
    bytes_left -= slice.slots_sent_ * slot_bytes;
    for (const auto& sender : slice.senders_) bytes_left -= sender->slots_received() * slot_bytes;
    for (const Receiver& receiver : slice.receivers_) {
      bytes_left += (receiver.slots() - receiver.slots_received()) * slot_bytes;
    }
  });
  report.bytes_in_all = bytes_in_all_;
  report.bytes_done = bytes_in_all_ - bytes_left;

  std::vector<bool> listed(context_.settings.shape.hosts());
  const auto list = [&](HostId host) {
    if (!listed[host]) report.waiting_for.push_back(host);
    listed[host] = true;
  };
  for (const Suspect& suspect : suspects(now)) list(suspect.host);
  std::ranges::for_each(awaited_peers(), list);
  return report;
}

}  // namespace weft
