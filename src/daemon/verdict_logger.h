#pragma once

#include <spdlog/spdlog.h>

#include "core/settings/observer.h"

namespace weft {

// Logs each link that this node itself finds to have failed or recovered.
class VerdictLogger : public Observer {
 public:
  void link_judged(const LinkState& state, Instant /*now*/) override {
    spdlog::warn("event=verdict link={} condition={} version={}", state.link.name(),
                 name_of(state.condition), state.version);
  }
};

}  // namespace weft
