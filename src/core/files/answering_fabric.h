#pragma once

#include "core/files/messages.pb.h"
#include "core/settings/settings.h"

// How a receiver's answer names its fabric.
namespace weft {

// Stands for a Settings::fabric_id of 0, which on the wire would look like an earlier release's.
inline constexpr uint64_t kNamelessFabric = ~uint64_t{0};

// A node without a release has read no cluster file, so it has nothing to name.
inline void name_fabric(files::Answer& answer, const Settings& settings) {
  const bool is_nameless = settings.fabric_id == 0 && !settings.release.empty();
  answer.set_fabric_id(is_nameless ? kNamelessFabric : settings.fabric_id);
}

inline bool is_from_other_fabric(const files::Answer& answer, FabricIdentity own) {
  const uint64_t named = answer.fabric_id();
  return named != 0 && own.excludes(named == kNamelessFabric ? 0 : named);
}

}  // namespace weft
