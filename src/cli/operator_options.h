#pragma once

#include <fmt/core.h>

#include <functional>
#include <string>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "controller/api.h"

namespace weft::cli {

// What `status`, `trace`, `drain` and `undrain` have in common: each asks the fabric one question,
// and shows the answer as JSON or in words.
struct OperatorOptions {
  std::string fabric;
  bool as_json = false;
  CablingDetail detail = CablingDetail::kWhole;

  void declare(CLI::App& command) {
    declare_fabric_option(command, fabric);
    command.add_flag("--json", as_json, "Print the answer, or the error, as JSON");
  }

  ExitStatus run(const std::function<Result<nlohmann::json>(const Cluster&)>& ask,
                 void (*print)(const nlohmann::json&),
                 bool (*is_good)(const nlohmann::json&)) const {
    const Result<Cluster> cluster = Cluster::load(fabric, {}, detail);
    const Result<nlohmann::json> answer = cluster ? ask(*cluster) : cluster.error();
    if (as_json) {
      fmt::print("{}\n",
                 to_text(answer ? *answer : nlohmann::json{{"error", answer.error().message}}));
    }
    if (!answer) return report(answer.error());
    if (!as_json) print(*answer);
    return is_good(*answer) ? kSucceeded : kFailed;
  }
};

}  // namespace weft::cli
