// How a QueueWatch words the error of a queue that has waited for too long.

#include <fmt/core.h>

#include <algorithm>

#include "core/transport/operation.h"
#include "core/transport/queue_watch.h"

namespace weft {
namespace {

std::string but_first(HostId held_up, std::string_view why) {
  return fmt::format("; but first, {} is held up: {}", host_name(held_up), why);
}

}  // namespace

std::string QueueWatch::describe(const Suspect& suspect, HostId awaited) const {
  const Planes& steering = context_->steering;
  const bool is_self = suspect.host == context_->self;
  std::string text = weft::describe(suspect);
  if (is_self && (suspect.symptom == Symptom::kNoEcho || suspect.symptom == Symptom::kNotReady)) {
    text += " to " + (steering.size() > 1 ? "each leaf" : steering.paths().own_leaf().name());
  }
  const HostId peer = is_self ? awaited : suspect.host;
  if (suspect.symptom == Symptom::kDropsData && steering.is_held_to_be_deaf(peer) &&
      steering.is_held_to_be_mute(context_->self)) {
    text += fmt::format(", and that of {}, which failed earlier",
                        host_name(is_self ? peer : context_->self));
  }
  const bool is_own_cable = is_self && suspect.symptom == Symptom::kDropsData;
  const std::string cut =
      suspect.is_unreachable() && suspect.symptom != Symptom::kLost
          ? steering.explain_cut(is_own_cable ? suspect.host : peer, /*own_cable_works=*/!is_self)
          : "";
  if (cut.empty()) {
    return text;
  }
  const bool is_cut_off = !is_self && suspect.symptom != Symptom::kDropsData;
  return fmt::format("{}: {}", is_cut_off ? host_name(peer) + " is cut off" : text, cut);
}

Error QueueWatch::explain(const Operation& first, const AwaitedPeers& awaited, Instant now) const {
  const HostId self = context_->self;
  const std::optional<Evidence> culprit = find_culprit(/*believes_warnings=*/true);
  if (!first.has_started() && culprit->suspect.host == self) {
    return explain_why_unstarted(first);
  }
  // One that has just been resumed has no senders yet, but an earlier daemon's suspect.
  if (awaited.empty() && first.has_started()) {
    return {ErrorCode::kTimedOut,
            first.request().requesters == nullptr
                ? "its storage does not save"
                : "a rank there does not copy its buffers: it is paused, or its accessor blocks",
            self};
  }
  const auto lacks_data = [](const auto& each) { return each.second.lacks_data; };
  const HostId peer = awaited.empty() ? culprit->suspect.host
                                      : std::ranges::max_element(awaited, {}, lacks_data)->first;
  Error error{ErrorCode::kTimedOut, "", peer};
  const std::optional<Evidence> seen = find_culprit(/*believes_warnings=*/false);
  if (seen) {
    error.message = describe(seen->suspect, peer);
    const auto streams = awaited.find(seen->suspect.host);
    if (seen->suspect.symptom <= Symptom::kAbsent && streams != awaited.end() &&
        !streams->second.ignores_opens) {
      error.message.insert(host_name(streams->first).size(), " has sent nothing, and");
    }
  } else {
    const std::string cut = context_->steering.explain_cut(peer, /*own_cable_works=*/false);
    error.message =
        fmt::format("it waits for {}, {}", host_name(peer),
                    cut.empty() ? "which is itself waiting; see weft status" : "but " + cut);
    // Nothing speaks against the peer if the only failed link is this host's own cable.
    if (!cut.empty() && context_->steering.explain_cut(peer, /*own_cable_works=*/true).empty()) {
      error.culprit = self;
    }
    // The verdict may be left from an outage that was too short to count as evidence.
    error.culprit_is_guess = !culprit && (cut.empty() || own_.outages.in_all > 0s);
    error.culprit_was_out = !cut.empty();
  }
  if (!culprit) {
    return error;
  }
  const Suspect& suspect = culprit->suspect;
  error.culprit = suspect.host;
  error.culprit_is_guess = error.culprit_was_out = may_be_passing(*culprit);
  if (suspect.symptom == Symptom::kLost) {
    error.code = ErrorCode::kPeerLost;
  } else if (suspect.symptom == Symptom::kMismatch) {
    error.code = ErrorCode::kMismatch;
  }
  if (!seen || seen->suspect.host != suspect.host || seen->suspect.symptom != suspect.symptom) {
    error.message += but_first(culprit->witness, describe(suspect, peer));
  } else if (const auto asked = news_->kept_waiting.find(suspect.host);
             suspect.symptom == Symptom::kBusy && asked != news_->kept_waiting.end() &&
             asked->second > now - kRoundsOfAWarning * round()) {
    // The chain is a circle. Whoever has skipped a call came to its next one first.
    error.message += but_first(suspect.host, weft::describe({self, Symptom::kBusy}));
    error.culprit = self;
  }
  return error;
}

bool QueueWatch::blame_unreachable_host(Error& timeout) const {
  const std::optional<Evidence> culprit = find_culprit(/*believes_warnings=*/true);
  if (!culprit || !culprit->suspect.is_unreachable() ||
      certainty_of(*culprit) == Certainty::kPossible) {
    return false;
  }
  timeout.message += but_first(culprit->witness, weft::describe(culprit->suspect));
  timeout.culprit = culprit->suspect.host;
  timeout.culprit_is_guess = timeout.culprit_was_out = may_be_passing(*culprit);
  return true;
}

Error QueueWatch::explain_why_unstarted(const Operation& first) const {
  const PathTable& paths = context_->steering.paths();
  if (!paths.has_path_set()) {
    return {ErrorCode::kUnavailable, "it has no path set; start the controller", context_->self};
  }
  if (const std::optional<HostId> peer = first.peer_beyond_path_set()) {
    return {ErrorCode::kUnavailable,
            fmt::format("its cabling plan, which may be old, lacks {}; start the controller",
                        host_name(*peer)),
            *peer};
  }
  return {ErrorCode::kUnavailable,
          fmt::format("{} has not yet heard from any other; check its link to {}",
                      host_name(context_->self), paths.own_leaf().name()),
          context_->self};
}

}  // namespace weft
