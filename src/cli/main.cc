#include <fmt/core.h>
#include <poll.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

#include "cli/command.h"
#include "config/version.h"
#include "io/descriptor.h"

namespace weft::cli {
namespace {

struct Entry {
  const char* summary;
  Action (*declare_options)(CLI::App&);
  Heap heap;
};

std::map<std::string, Entry>& commands() {
  static std::map<std::string, Entry> entries;
  return entries;
}

// How many letters must be added, removed or changed to make one word of the other.
size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t at = 1; at < row.size(); ++at) {
      const size_t changed = diagonal + (letter == to[at - 1] ? 0 : 1);
      diagonal = std::exchange(row[at], std::min({changed, row[at] + 1, row[at - 1] + 1}));
    }
  }
  return row.back();
}

Error unknown_command(const std::string& word) {
  constexpr size_t kMostSlips = 2;
  const auto distance = [&](const auto& entry) {
    return entry.first.starts_with(word) ? 0 : edit_distance(word, entry.first);
  };
  // Swapped letters are the commonest slip, so of two that are as near, take one of the same
  // length.
  const auto& nearest = *std::ranges::min_element(commands(), {}, [&](const auto& entry) {
    return std::pair(distance(entry), entry.first.size() != word.size());
  });
  const std::string advice = distance(nearest) <= kMostSlips
                                 ? fmt::format("did you mean `weft {}`?", nearest.first)
                                 : "`weft --help` lists them";
  return {ErrorCode::kInvalid, fmt::format("there is no command \"{}\"; {}", word, advice)};
}

// glibc reads these only as a program starts. The user's own settings are kept. A privileged
// program is never given the variable, and would restart for ever.
void restart_with_large_heap() {
  constexpr const char* kVariable = "GLIBC_TUNABLES";
  if (getenv(kVariable) != nullptr || getauxval(AT_SECURE) != 0) return;
  setenv(kVariable,
         "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=4096", 0);
  // Unlike argv, this begins with the loader where one was named, as it is in a bundle.
  std::ifstream command_line("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  std::error_code ignored;  // Without a restart the command is only slower.
  execv(std::filesystem::read_symlink("/proc/self/exe", ignored).c_str(), arguments.data());
}

int run(int argc, char** argv) {
  if (argc > 1 && argv[1][0] != '-' && !commands().contains(argv[1])) {
    return report(unknown_command(argv[1]));
  }
  CLI::App program("Weft: a fabric in which each host chooses the path of every packet.", "weft");
  program.set_version_flag("--version", version_line("weft"));
  program.require_subcommand(1);
  std::vector<std::pair<CLI::App*, Action>> actions;
  for (const auto& [name, entry] : commands()) {
    CLI::App* command = program.add_subcommand(name, entry.summary);
    actions.emplace_back(command, entry.declare_options(*command));
  }
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? kSucceeded : kBadInput;
  }
  for (const auto& [command, action] : actions) {
    if (!command->parsed()) continue;
    if (commands().at(command->get_name()).heap == Heap::kLarge) restart_with_large_heap();
    try {
      return action();
    } catch (const std::system_error&) {  // So fmt tells of a failed write.
      if (std::ferror(stdout) == 0 && std::ferror(stderr) == 0) throw;
      return kFailed;
    } catch (const nlohmann::json::exception& error) {
      return report({ErrorCode::kRefused,
                     fmt::format("cannot read an answer ({}). If the controller runs another "
                                 "release, use that release's `weft`, or upgrade the controller",
                                 error.what())});
    }
  }
  return kBadInput;
}

// A configuration that a full disk has cut short must not pass for whole.
int check_output(int status) {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  pollfd pipe{.fd = STDOUT_FILENO};
  if (poll(&pipe, 1, 0) == 1 && (pipe.revents & POLLERR) != 0) return status;  // As under `head`.
  const int failed = report({ErrorCode::kStorage, "cannot write all of the standard output"});
  return status == kSucceeded ? failed : status;
}

}  // namespace

Command::Command(const char* name, const char* summary, Action (*declare_options)(CLI::App&),
                 Heap heap) {
  commands()[name] = {summary, declare_options, heap};
}

ExitStatus report(const Error& error) {
  std::ignore = std::fputs(fmt::format("weft: {}\n", error.message).c_str(), stderr);
  return error.code == ErrorCode::kInvalid ? kBadInput : kFailed;
}

}  // namespace weft::cli

int main(int argc, char** argv) {
  weft::occupy_standard_descriptors();
  return weft::cli::check_output(weft::cli::run(argc, argv));
}
