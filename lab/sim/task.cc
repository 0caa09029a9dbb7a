#include "lab/sim/task.h"

#include <fmt/core.h>

#include "core/collective/counts.h"
#include "core/files/file_request.h"

namespace weft::sim {
namespace {

// Goes by what the senders have said.
std::vector<Expectation> expected_by_pair_counts(const Task& task, int rank) {
  const Collective& call = task.collective;
  const Ranks receivers = receivers_in(call, *task.roster);
  if (!receivers.contains(rank)) return {};
  const uint64_t size = size_of(call.element);
  const size_t index = rank - receivers.first;
  std::vector<Expectation> parts;
  uint64_t offset = 0;
  for (const auto& [sender, counts] : call.pair_counts) {
    const std::span sent(counts.sent);
    if (sent.empty()) continue;
    parts.push_back({offset, sent[index] * size, sender, sum_of(sent.first(index)) * size});
    offset += parts.back().length;
  }
  return parts;
}

}  // namespace

bool reduces(const Collective& call) {
  return reduces(call.kind);
}

bool takes_part(const Task& task, HostId host) {
  const Collective& call = task.collective;
  if (call.kind != CollectiveKind::kSend) return task.roster->member_at(host) != Roster::kNoMember;
  return host == task.roster->host_of(call.root) || host == task.roster->host_of(call.peer);
}

std::string source_path(const Task& task) {
  return task.name.empty() ? "/" + file_name(task) : fmt::format("/{:x}", task.data_seed);
}

std::string file_name(const Task& task) {
  return task.name.empty() ? fmt::format("{:x}", task.id.group) : task.name;
}

std::string received_name(const Task& task) {
  return fmt::format("{}/{}", kReceivedFolder, file_name(task));
}

Contents file_contents(const Task& task, uint64_t edition) {
  return Contents::patterned(task.collective.count, task.data_seed + edition);
}

std::vector<Expectation> expected_output(const Task& task, int rank) {
  const Collective& collective = task.collective;
  if (has_pair_counts(collective.kind)) return expected_by_pair_counts(task, rank);
  const int ranks = task.roster->ranks();
  const Parts whole(collective, *task.roster);
  const uint64_t bytes = collective.count * size_of(collective.element);
  const auto part_from_each = [&](uint64_t source_offset) {
    std::vector<Expectation> parts;
    for (int source = 0; source < ranks; ++source) {
      parts.push_back({whole.of(source).offset, whole.of(source).length, source, source_offset});
    }
    return parts;
  };
  switch (collective.kind) {
    case CollectiveKind::kAllReduce:
      return {{0, bytes, Expectation::kSumOfAll, 0}};
    case CollectiveKind::kReduceScatter:
      return {{0, whole.of(rank).length, Expectation::kSumOfAll, whole.of(rank).offset}};
    case CollectiveKind::kReduce:
      if (rank != collective.root) return {};
      return {{0, bytes, Expectation::kSumOfAll, 0}};
    case CollectiveKind::kAllGather:
      return part_from_each(0);
    case CollectiveKind::kBroadcast:
      return {{0, bytes, collective.root, 0}};
    case CollectiveKind::kBarrier:
      return {};
    case CollectiveKind::kAllToAll:
      return part_from_each(rank * bytes);
    case CollectiveKind::kGather:
      if (rank != collective.root) return {};
      return part_from_each(0);
    case CollectiveKind::kPermutation:
      return {{0, bytes, (rank + ranks - 1) % ranks, 0}};
    default:
      WEFT_CHECK(collective.kind == CollectiveKind::kSend);
      if (rank != collective.peer) return {};
      return {{0, bytes, collective.root, 0}};
  }
}

}  // namespace weft::sim
