// What a stalled operation is waiting for, and whose fault that is.

#include <fmt/core.h>

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {

std::vector<Operation::Suspect> Operation::suspects(Instant now) const {
  std::vector<Suspect> found;
  if (dissenter_) {
    found.push_back({*dissenter_, ErrorCode::kMismatch,
                     "calls something else; make every rank call the same operations in order"});
  }
  for (const auto& sender : senders_) {
    if (sender->is_unanswered()) {
      found.push_back({sender->peer(), ErrorCode::kTimedOut,
                       "does not answer; check that its daemon runs and its link is up"});
    } else if (sender->is_unknown_there() && sender->was_accepted()) {
      found.push_back({sender->peer(), ErrorCode::kPeerLost,
                       "has restarted and its ranks' memory is lost; form the group again"});
    } else if (sender->is_unknown_there()) {
      found.push_back({sender->peer(), ErrorCode::kTimedOut,
                       "has not started it; check that its ranks are alive and make this call"});
    }
  }
  // A live sender would have answered several roll calls by now. One never heard from may not have
  // reached this stream yet, so it is a suspect only where there is no other.
  for (bool was_heard : {true, false}) {
    for (const Receiver& receiver : receivers_) {
      if (receiver.is_finished() || receiver.peer() == context_.self) continue;
      if (was_heard != (receiver.stream_id() != 0) || receiver.heard_at > now - timeout_ / 2)
        continue;
      found.push_back({receiver.peer(), ErrorCode::kTimedOut,
                       was_heard ? "has fallen silent; check that its daemon and its ranks run"
                                 : "has sent nothing; check that its ranks make this call"});
    }
    if (!found.empty()) return found;
  }
  // A peer that was only waiting in turn would answer queries. One that is deaf still sends opens.
  for (const HostId peer : awaited_peers()) {
    const auto asked = unanswered_since_.find(peer);
    if (asked == unanswered_since_.end() || asked->second > now - timeout_ / 8) continue;
    found.push_back(
        {peer, ErrorCode::kTimedOut,
         "does not answer; check that its daemon and its ranks run and its link is up"});
  }
  return found;
}

std::vector<HostId> Operation::awaited_peers() const {
  std::vector<HostId> peers;
  for (const Receiver& receiver : receivers_) {
    if (receiver.is_finished() || receiver.peer() == context_.self) continue;
    peers.push_back(receiver.peer());
  }
  for (const auto& sender : senders_) peers.push_back(sender->peer());
  return peers;
}

bool Operation::awaits_bytes_from(HostId peer) const {
  return std::ranges::any_of(receivers_, [peer](const Receiver& receiver) {
    return receiver.peer() == peer && !receiver.is_finished();
  });
}

std::optional<Warning> Operation::warning_due(Instant now) const {
  if (!started_ || now < progress_.anywhere() + timeout_ / 2) {
    return std::nullopt;
  }
  const std::vector<Suspect> found = suspects(now);
  if (found.empty() || !warnings_.is_news(context_.self, found.front().host, now - timeout_ / 4)) {
    return std::nullopt;
  }
  return Warning{context_.self, found.front().host, found.front().symptom, now};
}

std::string Operation::explain_cut(HostId peer) const {
  return context_.steering.explain_cut(peer, warnings_.has_heard(progress_.anywhere()));
}

// Blames `awaited`, unless its own warning says that another host holds it up.
Error Operation::blame(HostId awaited, ErrorCode code, std::string message, Instant now) const {
  const Warning* cause = warnings_.cause_behind(awaited, now - timeout_ / 2);
  if (cause == nullptr) return {code, std::move(message), awaited};
  return {code,
          fmt::format("{}; but first, host{} is held up: host{} {}", message, cause->witness,
                      cause->culprit, cause->symptom),
          cause->culprit};
}

Error Operation::explain_timeout(const std::vector<Suspect>& suspects, Instant now) const {
  const std::string stalled =
      fmt::format("{} made no progress on host{} for {:.3g} s", request_.description, context_.self,
                  to_seconds(now - progress_.anywhere()));
  if (!started_) {
    const PathTable& paths = context_.steering.paths();
    if (!paths.has_path_set()) {
      return {ErrorCode::kUnavailable, stalled + ": it has no path set; start the controller"};
    }
    return {ErrorCode::kUnavailable,
            fmt::format("{}: host{} has not yet heard from any other; check its link to {}",
                        stalled, context_.self, paths.own_leaf().name())};
  }
  if (suspects.empty()) {
    const std::vector<HostId> peers = awaited_peers();
    if (peers.empty()) return {ErrorCode::kTimedOut, stalled + ": its storage does not save"};
    const std::string cut = explain_cut(peers.front());
    return blame(
        peers.front(), ErrorCode::kTimedOut,
        fmt::format("{}: it waits for host{}, {}", stalled, peers.front(),
                    cut.empty() ? "which is itself waiting; see weft status" : "but " + cut),
        now);
  }
  const Suspect& first = suspects.front();
  const std::string cut = explain_cut(first.host);
  // To a deaf host every peer seems silent, and the whole group would believe it.
  if (warnings_.is_unechoed(progress_.anywhere(), now - 2 * context_.timing.round_trip)) {
    return {ErrorCode::kTimedOut,
            fmt::format(
                "{}: host{} hears neither host{} nor its own echo; check its link to leaf{}{}",
                stalled, context_.self, first.host, context_.settings.shape.leaf_of(context_.self),
                cut.empty() ? "" : "; also, " + cut),
            context_.self};
  }
  const std::string symptom = cut.empty() ? first.symptom : "is cut off: " + cut;
  return blame(first.host, first.code, fmt::format("{}: host{} {}", stalled, first.host, symptom),
               now);
}

OperationReport Operation::report(Instant now) const {
  OperationReport report{.id = request_.id,
                         .description = request_.description,
                         .since_progress = now - progress_.anywhere()};
  const auto slot_bytes = static_cast<int>(context_.slot_bytes);
  report.bytes_done = slots_sent_ * slot_bytes;
  for (const auto& sender : senders_) report.bytes_done += sender->slots_received() * slot_bytes;
  for (const Stream& stream : request_.schedule.outgoing) {
    report.bytes_in_all += stream.length(slot_bytes);
  }
  for (const Receiver& receiver : receivers_) {
    report.bytes_done += receiver.slots_received() * slot_bytes;
    report.bytes_in_all += receiver.slots() * slot_bytes;
  }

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
