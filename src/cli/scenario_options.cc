#include "cli/scenario_options.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/report_page.h"
#include "config/text_file.h"
#include "lab/scenario/link_load.h"

namespace weft::cli {
namespace {

Error cannot_write(const std::string& path) {
  return {ErrorCode::kInvalid,
          fmt::format("cannot write the result to {}: {}; give --json or --html another path", path,
                      std::strerror(errno))};
}

bool can_write(const std::filesystem::path& path) {
  if (::access(path.c_str(), W_OK) == 0) return true;
  return errno == ENOENT && ::access((path.parent_path() / ".").c_str(), W_OK) == 0;
}

Status write_file(const std::string& path, const std::string& text) {
  std::ofstream file(path);
  file << text << std::endl;
  return file ? Status() : cannot_write(path);
}

}  // namespace

void ScenarioOptions::declare(CLI::App& command) {
  command.add_option("scenario", path, "A TOML file, as in docs/scenarios.md")->required();
  command.add_option("--policy", policy,
                     fmt::format("How hosts choose paths: {}", fmt::join(policy_names(), ", ")));
  command.add_option("--seed", seed, "Replaces the file's seed");
  command.add_option("--json", json_path, "Writes the whole result to this file");
  command.add_option("--html", html_path, "Writes a page with the plots to this file");
}

Result<std::string> ScenarioOptions::read() const {
  Result<std::string> text = read_text_file(path);
  if (text) return text;
  return Error{ErrorCode::kInvalid,
               text.error().message + "; name a scenario file, such as one in scenarios/"};
}

Result<Scenario> ScenarioOptions::load() const {
  const Result<std::string> text = read();
  if (!text) return text.error();
  Result<Scenario> scenario = parse_scenario(*text, path);
  if (!scenario) return scenario;
  if (const Status status = override_scenario(*scenario, policy, seed); !status) {
    return status.error();
  }
  for (const std::string& output : {json_path, html_path}) {
    if (!output.empty() && !can_write(output)) return cannot_write(output);
  }
  return scenario;
}

ScenarioResult ScenarioOptions::describe(const Scenario& scenario, const Record& record) const {
  ScenarioResult result = make_result(scenario, record);
  if (!html_path.empty()) result["link_load"] = describe_link_load(scenario, record);
  return result;
}

Status ScenarioOptions::publish(const std::string& summary, const ScenarioResult& whole,
                                std::span<const ScenarioResult> results) const {
  fmt::print("{}", summary);
  if (!json_path.empty()) {
    const std::string text = whole.dump(1, ' ', false, ScenarioResult::error_handler_t::replace);
    if (Status written = write_file(json_path, text); !written) return written;
  }
  if (html_path.empty()) return {};
  return write_file(html_path,
                    report_page(std::filesystem::path(path).filename(), summary, results));
}

ExitStatus ScenarioOptions::conclude(const Scenario& scenario, const Record& record) const {
  const ScenarioResult result = describe(scenario, record);
  const Status written = publish(summarize(result), result, {&result, 1});
  return written ? static_cast<ExitStatus>(exit_status_of(record)) : report(written.error());
}

}  // namespace weft::cli
