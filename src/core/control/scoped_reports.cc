#include "core/control/scoped_reports.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/control/messages.pb.h"
#include "core/control/report_scope.h"

namespace weft {
namespace {

constexpr size_t kMostLinkStates = 768;  // An answer is one datagram.

}  // namespace

void report_links(std::span<const LinkState> states, HostId self,
                  const std::function<Duration(Link)>& age_of, pb::Telemetry& telemetry) {
  const auto is_own = [host = NodeId::host(self)](const LinkState& state) {
    return state.prober == host || state.link.from == host || state.link.to == host;
  };
  std::vector<LinkState> wanted;
  std::ranges::copy_if(states, std::back_inserter(wanted), [&](const LinkState& state) {
    return is_own(state) || is_in_share(state.link, telemetry.scope());
  });
  if (wanted.size() > kMostLinkStates) {
    // Each host chooses differently, so that together they leave out as few as they can.
    const auto is_unwell = [](const LinkState& one) {
      return one.condition != Condition::kHealthy;
    };
    const auto rest = wanted.begin() + kMostLinkStates;
    std::ranges::nth_element(wanted, rest, {}, [&](const LinkState& state) {
      return std::tuple(!is_own(state), !is_unwell(state), mix(state.link.bits(), self));
    });
    telemetry.set_has_more_links(true);
    if (std::any_of(rest, wanted.end(), is_unwell)) {
      telemetry.set_unwell_links(std::ranges::count_if(states, is_unwell));
    }
    wanted.resize(kMostLinkStates);
  }
  for (const LinkState& state : wanted) {
    pb::Telemetry::LinkState& out = *telemetry.add_links();
    out.set_from(state.link.from.bits());
    out.set_to(state.link.to.bits());
    out.set_version(state.version);
    out.set_condition(static_cast<uint32_t>(state.condition));
    out.set_relapses(state.relapses);
    out.set_loss_in_ten_thousand(state.loss_in_ten_thousand);
    out.set_rate_in_percent(state.rate_in_percent);
    out.set_spares_small_packets(state.spares_small_packets);
    out.set_prober(state.prober.bits());
    out.set_age_seconds(static_cast<float>(to_seconds(age_of(state.link))));
  }
}

void report_settings(const Settings& settings, pb::Telemetry& telemetry) {
  telemetry.set_release(settings.release);
  if (telemetry.scope().settings_digest() == digest_of(settings.as_written)) return;
  for (const auto& [name, value] : settings.as_written) {
    pb::Telemetry::Setting& out = *telemetry.add_settings();
    out.set_name(name);
    out.set_value(value);
  }
}

}  // namespace weft
