#pragma once

#include <cstdint>

#include "core/settings/settings.h"
#include "core/topology/node_id.h"

// What each host reports is bounded, so that a controller can ask 16,384 of them at once.

namespace weft {

namespace pb {
class ReportScope;
}

// What a controller wants of one host.
struct ReportRequest {
  // For the host that has this turn, among so many that are asked together and expected to answer.
  //
  // Every host knows the states of all links. So in a large fabric each reports only a *share* of
  // them, as do a few others, and those that it has judged itself.
  static ReportRequest in_turn(size_t turn, size_t asked, size_t hosts, bool is_brief);

  uint32_t share = 0;
  uint32_t shares = 0;
  bool is_brief = false;
};

bool is_in_share(Link link, const pb::ReportScope& scope);

// How many links each of so many hosts may report its traffic on.
uint32_t most_traffic_links(size_t hosts);

uint64_t digest_of(const WrittenSettings& settings);

}  // namespace weft
