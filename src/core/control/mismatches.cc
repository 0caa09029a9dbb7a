#include "core/control/mismatches.h"

#include <fmt/format.h>

namespace weft {
namespace {

std::string describe_doubt(const std::set<NodeId>& roll) {
  return fmt::format(
      "last ran with another `salt` or `id`, and sends and receives no file until a controller has "
      "heard every host with its present two{}. If those are wrong, put the right files back. If "
      "some host cannot start, move this one's state directory away. Then restart it",
      roll.empty() ? ""
                   : fmt::format(": {} have not answered so, such as {}", roll.size(),
                                 roll.begin()->name()));
}

std::string compare_files(const WrittenSettings& ours, const pb::Telemetry& telemetry) {
  std::vector<std::string> differences;
  for (const pb::Telemetry::Setting& theirs : telemetry.settings()) {
    // Another release may not have the same settings.
    const auto own = ours.find(theirs.name());
    if (own == ours.end() || own->second == theirs.value()) continue;
    differences.push_back(
        fmt::format("{} is {} there and {} here", own->first, theirs.value(), own->second));
  }
  return fmt::format("{}", fmt::join(differences, ", "));
}

}  // namespace

std::string describe_mismatch(const LeaderTerm& term, NodeId host, Instant now) {
  const PollState& state = term.poller().state_of(host);
  if (state.liveness.is_silent(now)) {
    return state.liveness.is_mismatched(now) ? state.liveness.mismatch : "";
  }
  if (term.poller().is_another_host(host)) {
    return "is not what answers at its address: that daemon has another cabling.toml, in which the "
           "number is another host's. Apply that file, or stop the daemon";
  }
  if (state.liveness.has_answered && !term.poller().can_join(host)) {
    return fmt::format("is refused: it speaks {}, and the fabric {}. Install a release that can",
                       state.protocols.text(), term.poller().acceptable_protocols().text());
  }
  if (state.doubt == PollState::Doubt::kAwaitsCabling) {
    return "last ran with another `salt` or `id`, and sends and receives no file while it knows of "
           "a "
           "newer cabling than the one in force. If its `salt` or `id` is wrong, put the right "
           "files "
           "back. Otherwise run `weft cabling apply` with the newest cabling.toml";
  }
  if (state.doubt != PollState::Doubt::kNone) return describe_doubt(term.poller().roll());
  const pb::Telemetry& report = term.telemetry().node(host).telemetry;
  const std::string differences = compare_files(term.written_settings(), report);
  if (differences.empty()) return {};
  return fmt::format("has another cluster.toml: {}. Copy the right one, and restart", differences);
}

}  // namespace weft
