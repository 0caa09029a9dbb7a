#include "lab/sim/task.h"

#include <fmt/core.h>

#include "core/files/file_request.h"

namespace weft::sim {

bool reduces(const Collective& call) {
  return call.kind == CollectiveKind::kAllReduce || call.kind == CollectiveKind::kReduceScatter;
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
  const int ranks = task.roster->ranks();
  const uint64_t bytes = collective.count * size_of(collective.element);
  const auto part_from_each = [&](uint64_t source_offset) {
    std::vector<Expectation> parts;
    for (int source = 0; source < ranks; ++source) {
      parts.push_back({source * bytes, bytes, source, source_offset});
    }
    return parts;
  };
  switch (collective.kind) {
    case CollectiveKind::kAllReduce:
      return {{0, bytes, Expectation::kSumOfAll, 0}};
    case CollectiveKind::kReduceScatter:
      return {{0, bytes, Expectation::kSumOfAll, rank * bytes}};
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
