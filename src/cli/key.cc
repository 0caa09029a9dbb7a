#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <memory>

#include "cli/operator_options.h"
#include "cli/rotation_turn.h"
#include "config/units.h"
#include "controller/operator_client.h"
#include "io/clock.h"
#include "io/descriptor.h"
#include "io/shell.h"

namespace weft::cli::key_command {
namespace {

using nlohmann::json;

constexpr size_t kMostNamed = 8;

struct Options : OperatorOptions {
  std::string action = "show";
  std::string copy_command;
  std::string timeout = "10s";
  bool ignores_silent = false;
};

// The nodes that are not known to hold these keys.
using Laggards = std::vector<std::string>;

Result<Laggards> find_laggards(const Cluster& cluster, const KeyRing& keys, bool ignores_silent) {
  const Result<json> holders = fetch_key_holders(cluster);
  if (!holders) return holders.error();
  Laggards laggards;
  for (const auto& [fingerprint, names] : holders->items()) {
    if (fingerprint == keys.fingerprint() || (fingerprint == kUnknown && ignores_silent)) continue;
    laggards.insert(laggards.end(), names.begin(), names.end());
  }
  return laggards;
}

Result<Laggards> wait_for_nodes(const Cluster& cluster, const KeyRing& keys, Duration patience,
                                bool ignores_silent) {
  for (const Instant limit = clock_now() + patience;; sleep_until(clock_now() + 200ms)) {
    Result<Laggards> laggards = find_laggards(cluster, keys, ignores_silent);
    if (!laggards || laggards->empty() || clock_now() >= limit) return laggards;
  }
}

// Hosts that run with another key cannot answer, and must not pass for hosts that are down.
Result<int64_t> count_misfits(const Cluster& cluster) {
  const Result<json> status = fetch_status(cluster);
  if (!status) return status.error();
  const json& problems = (*status)["problems"];
  return std::count_if(problems.begin(), problems.end(),
                       [](const json& problem) { return problem["kind"] == "mismatch"; });
}

// Copying a file that has missed a rotation would bring back the key that it retired. A few nodes
// may have missed that rotation too, so most must agree with the file.
Status check_file_is_current(const Cluster& cluster, const KeyRing& keys, bool ignores_silent) {
  const Result<json> holders = fetch_key_holders(cluster);
  if (!holders) return holders.error();
  const Result<int64_t> misfits = ignores_silent ? count_misfits(cluster) : int64_t{0};
  if (!misfits) return misfits.error();
  int64_t agreeing = 0;
  int64_t others = *misfits;
  for (const auto& [fingerprint, names] : holders->items()) {
    if (fingerprint == kUnknown && ignores_silent) continue;
    (keys.is_or_follows(fingerprint) ? agreeing : others) += std::ssize(names);
  }
  if (agreeing > others) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("only {} of {} nodes are known to hold the key in {}, which may be out "
                           "of date. It was not copied. See `weft key`, and copy the file from a "
                           "node that holds the fabric's key, or start the nodes that are down",
                           agreeing, agreeing + others, cluster.key_file().string())};
}

// A run on another machine may have stopped after giving its next step to only a few nodes. They
// cannot go back from a last step, so this machine's file must not be copied over theirs.
Status catch_up_with_nodes(const Cluster& cluster, KeyRing& keys) {
  if (!keys.is_rotating()) return {};
  const Result<json> holders = fetch_key_holders(cluster);
  if (!holders) return holders.error();
  const KeyRing before = keys;
  for (KeyRing later = keys; later.is_rotating();) {
    later = later.rotated({});
    if (holders->contains(later.fingerprint())) keys = later;
  }
  return keys == before ? Status() : cluster.write_keys(keys);
}

// This command may have stood still for so long that another has had a turn meanwhile.
Status copy_file(const Cluster& cluster, const KeyRing& keys, const RotationTurn& turn,
                 const std::string& command) {
  Status status = turn.renew();
  if (status) status = check_file_is_current(cluster, keys, /*ignores_silent=*/true);
  return status ? run_shell(command) : status;
}

// A step is taken only once every node holds the one before, and the file says which that is. So
// the command can be stopped at any point, and run again. It succeeds only with a key that it has
// drawn itself: that of a rotation which it merely finishes may be the very one to be replaced.
Result<json> rotate(const Cluster& cluster, const Options& options) {
  const Descriptor lock(open(cluster.directory().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return Error{ErrorCode::kRefused, "another `weft key rotate` is under way; let it finish"};
  }
  const Result<Duration> patience = parse_duration(options.timeout);
  if (!patience) return patience.error();
  Result<KeyRing> keys = cluster.read_keys();
  if (!keys) return keys.error();
  const RotationTurn turn(cluster);
  if (const Status taken = turn.take(); !taken) return taken.error();
  Status current = catch_up_with_nodes(cluster, *keys);
  if (current) current = check_file_is_current(cluster, *keys, options.ignores_silent);
  if (!current) return current.error();

  bool has_drawn = false;
  for (bool has_written = false;; has_written = true) {
    if (!options.copy_command.empty()) {
      const Status copied = copy_file(cluster, *keys, turn, options.copy_command);
      if (!copied) return copied.error();
    }
    const Result<Laggards> laggards =
        wait_for_nodes(cluster, *keys, *patience, options.ignores_silent);
    if (!laggards) return laggards.error();
    if (!laggards->empty() || (has_drawn && !keys->is_rotating())) {
      return json{{"file", cluster.key_file()},
                  {"keys", keys->fingerprint()},
                  {"is_last_step", has_written && !keys->is_rotating()},
                  {"behind", *laggards}};
    }
    if (const Status kept = turn.renew(); !kept) return kept.error();
    FabricKey fresh;
    fill_with_entropy(fresh.bytes);
    fresh.succeed(*keys->accepted[keys->sending]);
    has_drawn |= !keys->is_rotating();
    *keys = keys->rotated(fresh);
    if (const Status saved = cluster.write_keys(*keys); !saved) return saved.error();
  }
}

std::string some_of(std::vector<std::string> names) {
  const size_t count = names.size();
  names.resize(std::min(count, kMostNamed));
  return fmt::format("{}{}", fmt::join(names, " "),
                     count > kMostNamed ? fmt::format(" and {} more", count - kMostNamed) : "");
}

void print_rotation(const json& outcome) {
  const std::string keys = outcome["keys"];
  if (outcome["behind"].empty()) {
    return fmt::print("The key is now {}, and the old one is no longer accepted.\n", keys);
  }
  fmt::print("Not known to hold {}: {}\nCopy {} to their machines, and {}.\n", keys,
             some_of(outcome["behind"]), outcome["file"].get<std::string>(),
             outcome["is_last_step"] ? "the rotation is complete; `weft key` will show it"
                                     : "run this command again");
}

Result<json> show(const Cluster& cluster) {
  const Result<KeyRing> keys = cluster.read_keys();
  if (!keys) return keys.error();
  const Result<json> holders = fetch_key_holders(cluster);
  if (!holders) return holders.error();
  return json{{"keys", keys->fingerprint()}, {"holders", *holders}};
}

void print_holders(const json& outcome) {
  fmt::print("{:<19}this machine's file\n", outcome["keys"].get<std::string>());
  for (const auto& [fingerprint, names] : outcome["holders"].items()) {
    fmt::print("{:<19}{}\n", fingerprint, some_of(names));
  }
}

bool do_all_agree(const json& outcome) {
  return outcome["holders"].size() == 1 && outcome["holders"].contains(outcome["keys"]);
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("action", options->action, "Show who holds which keys, or replace the key")
      ->check(CLI::IsMember({"show", "rotate"}))
      ->capture_default_str();
  command.add_option("--copy-with", options->copy_command,
                     "A shell command that copies the key file to every machine");
  command.add_option("--timeout", options->timeout, "How long to wait for the nodes at each step")
      ->capture_default_str();
  command.add_flag("--ignore-silent", options->ignores_silent,
                   "Go on without nodes that do not answer; they need the last file to rejoin");
  options->declare(command);
  command.footer(
      "A rotation changes the key file three times, and waits each time until every node has read\n"
      "it. Jobs run on. The key never crosses Weft's networks: share the directory, or copy the "
      "file.\n"
      "Exit status: 0 if every node holds this machine's keys; 1 if not; 2 for bad input.");
  return [options] {
    if (options->action == "show") return options->run(show, print_holders, do_all_agree);
    return options->run([&](const Cluster& cluster) { return rotate(cluster, *options); },
                        print_rotation,
                        [](const json& outcome) { return outcome["behind"].empty(); });
  };
}

const Command kKey("key", "Show which keys the nodes hold, or rotate the key under running jobs",
                   declare);

}  // namespace
}  // namespace weft::cli::key_command
