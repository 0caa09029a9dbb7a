#include "lab/soak/files/shared_name.h"

#include <fmt/core.h>

namespace weft::soak {

std::string kind_of(const FileStep& step) {
  constexpr const char* kKinds[] = {"send to a shared name",
                                    "ask about a file",
                                    "cancel a send",
                                    "put a folder in a file's way",
                                    "take the folder away",
                                    "move a saved file away",
                                    "let records grow old",
                                    "remove",
                                    "remove the folder of",
                                    "truncate",
                                    "damage",
                                    "replace",
                                    "restore a copy of"};
  constexpr const char* kTargets[] = {"a partial file", "a record", "a sender's journal",
                                      "a note of turns", "the archive"};
  if (!step.is_tampering()) return kKinds[step.kind];
  return fmt::format("{} {}", kKinds[step.kind], kTargets[step.target]);
}

std::string describe(const SharedName& name, const FileStep& step) {
  if (!step.is_request() && !step.is_tampering()) {
    return fmt::format("{}: {}", name.name, kind_of(step));
  }
  return fmt::format("{}, version {}: {}", name.name, step.version, kind_of(step));
}

std::string describe(const SharedName& name, Duration round_trip) {
  std::string text = fmt::format("Shared name {} on host{}:\n", name.name, name.receiver);
  for (int version = 0; version < std::ssize(name.versions); ++version) {
    const sim::Task& task = name.versions[version];
    text += fmt::format("  version {} is {:x} from host{}, {} bytes\n", version, task.id.group,
                        name.sender_of(version), task.collective.count);
  }
  const auto add = [&](const char* title, const FileScript& script) {
    text += fmt::format("  {}:\n", title);
    for (const FileStep& step : script) {
      text +=
          fmt::format("    after {:.1f}, {}", ratio(step.pause, round_trip), describe(name, step));
      if (step.is_request()) {
        text += fmt::format(", timeout {:.1f}", ratio(step.timeout, round_trip));
      }
      text += "\n";
    }
  };
  for (const FileScript& script : name.fault_phase) add("in the fault_phase", script);
  add("in the recovery_phase", name.recovery_phase);
  return text;
}

}  // namespace weft::soak
