#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/allreduce_bench.h"
#include "cli/command.h"
#include "cli/fabric_option.h"
#include "config/node_directory.h"
#include "config/units.h"
#include "core/base/invalid.h"
#include "core/collective/collective.h"
#include "core/topology/names.h"
#include "io/descriptor.h"

namespace weft::cli::bench_command {
namespace {

struct Options {
  std::string directory;
  std::string hosts;
  std::string job;
  int ranks_per_host = 1;
  std::string smallest = "8B";
  std::string largest;
  int factor = 4;
  AllReduceBench::Method method;
  bool json = false;
};

Result<std::vector<HostId>> hosts_of(const Options& options, const Cluster& cluster) {
  if (!options.hosts.empty()) return parse_hosts(options.hosts, cluster.settings().shape);
  std::vector<HostId> all;
  for (const NodeId host : cluster.topology().hosts()) all.push_back(host.index());
  return all;
}

Result<std::vector<AllReduceBench::Place>> places_of_ranks(const Options& options,
                                                           const Cluster& cluster) {
  const Result<std::vector<HostId>> hosts = hosts_of(options, cluster);
  if (!hosts) return hosts.error();
  const std::vector<int> here = cluster.machines_here();
  std::vector<AllReduceBench::Place> places;
  bool has_one_here = false;
  for (const HostId host : *hosts) {
    const NodeId node = NodeId::host(host);
    if (!cluster.topology().contains(node)) {
      return invalid("{} is not in the cabling plan", node.name());
    }
    const bool is_here = std::ranges::count(here, cluster.machine_of(node)) > 0;
    if (!is_here && options.job.empty()) {
      return invalid(
          "{} is not on this machine: choose --hosts that are, or run this on every machine with "
          "the same --job",
          node.name());
    }
    has_one_here |= is_here;
    places.insert(places.end(), options.ranks_per_host,
                  {host, is_here ? find_client_socket(cluster, host) : ""});
  }
  if (!has_one_here) return invalid("none of those hosts is on this machine; run this on theirs");
  return places;
}

// By default the largest is what a link carries in about a tenth of a second.
Result<std::vector<int64_t>> sizes_of(const Options& options, const Settings& settings) {
  const auto tenth = static_cast<uint64_t>(settings.link_rate.bytes_in(100ms));
  const Result<int64_t> smallest = parse_size(options.smallest);
  if (!smallest) return smallest.error();
  const int64_t usual = std::max<int64_t>(*smallest, std::min(std::bit_ceil(tenth), 32ul << 20));
  const Result<int64_t> largest = options.largest.empty() ? usual : parse_size(options.largest);
  if (!largest) return largest.error();
  if (*smallest < 4 || *largest < *smallest || *largest > int64_t{1} << 40) {
    return Error{ErrorCode::kInvalid,
                 "sizes must rise from --min-size, at least 4B, to --max-size"};
  }
  std::vector<int64_t> sizes;
  for (int64_t size = *smallest; size <= *largest; size *= options.factor) {
    sizes.push_back(size / 4 * 4);
  }
  return sizes;
}

void print_heading(const Options& options, const Settings& settings, size_t ranks) {
  fmt::print("# {} sum over {} ranks, {} on each host; {}; links of {}; mean of {} runs\n#\n",
             name_of(options.method.type), ranks, options.ranks_per_host,
             name_of(static_cast<Algorithm>(options.method.algorithm)),
             format_rate(settings.link_rate), options.method.iterations);
  fmt::print("#{:24}{:^38}{:^38}\n", "", "out-of-place", "in-place");
  constexpr std::string_view kColumns = "{0:>12}{1:>9}{2:>9}{3:>8}";
  const std::string names = fmt::format(kColumns, "time", "algbw", "busbw", "wrong");
  const std::string units = fmt::format(kColumns, "(us)", "(GB/s)", "(GB/s)", "");
  fmt::print("#{:>11}{:>13}{}{}\n", "size", "count", names, names);
  fmt::print("#{:>11}{:>13}{}{}\n", "(B)", "(elements)", units, units);
}

// As nccl-tests defines the bandwidths.
nlohmann::ordered_json cell_of(const AllReduceBench::Measure& measure, int64_t bytes,
                               double ranks) {
  const double algorithm_bandwidth = static_cast<double>(bytes) / measure.seconds / 1e9;
  return {{"time_us", measure.seconds * 1e6},
          {"algbw_GBps", algorithm_bandwidth},
          {"busbw_GBps", algorithm_bandwidth * 2 * (ranks - 1) / ranks},
          {"wrong", measure.wrong}};
}

void print_row(const nlohmann::ordered_json& row) {
  fmt::print("{:12}{:13}", row["size"].get<int64_t>(), row["count"].get<int64_t>());
  for (const auto& cell : {row["out_of_place"], row["in_place"]}) {
    fmt::print("{:12.1f}{:9.4f}{:9.4f}{:8}", cell["time_us"].get<double>(),
               cell["algbw_GBps"].get<double>(), cell["busbw_GBps"].get<double>(),
               cell["wrong"].get<uint64_t>());
  }
  fmt::print("\n");
  std::fflush(stdout);
}

ExitStatus bench_allreduce(const Options& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  if (!cluster) return report(cluster.error());
  const Result<std::vector<int64_t>> sizes = sizes_of(options, cluster->settings());
  if (!sizes) return report(sizes.error());
  const auto places = places_of_ranks(options, *cluster);
  if (!places) return report(places.error());
  raise_descriptor_limit();
  AllReduceBench bench(options.method);
  if (Status formed = bench.form_group(*places, options.job, sizes->back()); !formed) {
    return report(formed.error());
  }

  if (!options.json) print_heading(options, cluster->settings(), places->size());
  nlohmann::ordered_json rows;
  uint64_t wrong = 0;
  for (const int64_t bytes : *sizes) {
    const int64_t count = bytes / size_of(options.method.type);
    nlohmann::ordered_json row{{"size", bytes}, {"count", count}};
    for (const bool in_place : {false, true}) {
      const Result<AllReduceBench::Measure> measure = bench.measure(count, in_place);
      if (!measure) return report(measure.error());
      row[in_place ? "in_place" : "out_of_place"] = cell_of(*measure, bytes, places->size());
      wrong += measure->wrong;
    }
    if (!options.json) print_row(row);
    rows.push_back(std::move(row));
  }
  if (options.json) fmt::print("{}\n", rows.dump(1));
  return wrong == 0 ? kSucceeded : kWrongAnswer;
}

Action declare(CLI::App& bench) {
  bench.require_subcommand(1);
  CLI::App& command =
      *bench.add_subcommand("allreduce", "Time all-reduces of rising size, as nccl-tests does");
  command.option_defaults()->always_capture_default();
  const auto options = std::make_shared<Options>();
  AllReduceBench::Method& method = options->method;
  declare_fabric_option(command, options->directory);
  command.add_option("--hosts", options->hosts,
                     "Names or numbers, such as 0-63,128-255/2 (default all)");
  command.add_option(
      "--job", options->job,
      "To span machines, run this on each with the same word here, and a new one each time");
  command.add_option("-g,--ranks-per-host", options->ranks_per_host)->check(CLI::Range(1, 64));
  command.add_option("-b,--min-size", options->smallest, "The size of the first tensor");
  command.add_option("-e,--max-size", options->largest,
                     "The size of the last (default: about 0.1 s on one link)");
  command.add_option("-f,--factor", options->factor, "Each size is this many times the last")
      ->check(CLI::Range(2, 1024));
  command.add_option("-n,--iterations", method.iterations, "Timed runs of each size")
      ->check(CLI::PositiveNumber);
  command.add_option("-w,--warmups", method.warmups, "Untimed runs before those")
      ->check(CLI::NonNegativeNumber);
  const std::map<std::string, int> algorithms{{"auto", WEFT_AUTO},
                                              {"ring", WEFT_RING},
                                              {"halving-doubling", WEFT_HALVING_DOUBLING},
                                              {"auto-fixed", WEFT_AUTO_FIXED}};
  command
      .add_option_function<std::string>(
          "--algorithm",
          [&method, algorithms](const std::string& name) {
            method.algorithm = static_cast<weft_algorithm>(algorithms.at(name));
          },
          "(default auto)")
      ->check(CLI::IsMember(algorithms));
  const std::map<std::string, Element> types{{"float32", Element::kFloat32},
                                             {"bfloat16", Element::kBfloat16}};
  command
      .add_option_function<std::string>(
          "--type", [&method, types](const std::string& name) { method.type = types.at(name); },
          "(default float32)")
      ->check(CLI::IsMember(types));
  command.add_flag("--ordinary-memory", method.ordinary_memory,
                   "Use malloc's memory, which is copied, and not the library's");
  command.add_flag("--json", options->json, "Print the rows as JSON");
  return [options] { return bench_allreduce(*options); };
}

const Command command("bench", "Measure a running fabric", declare);

}  // namespace
}  // namespace weft::cli::bench_command
