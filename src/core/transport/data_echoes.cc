#include "core/transport/data_echoes.h"

#include <algorithm>

#include "core/base/random.h"

namespace weft {
namespace {

constexpr size_t kFewestEchoes = 3;  // Each draws its own plane and spine.
constexpr size_t kMostRacks = 6;

}  // namespace

LeafId DataEchoes::leaf_of(HostId host) const {
  const auto& leaves = steering_.paths().path_set().leaf_of;
  return host < leaves.size() ? leaves[host] : kNoLeaf;
}

// The largest racks, which stand for the rest too. As in a vote, the first host breaks a tie.
DataEchoes::Sample DataEchoes::sample_of(const Request& request) const {
  std::map<LeafId, Rack> others;
  int own = 0;
  int total = 0;
  for (const HostId host : request.hosts) {
    const int weight = total == 0 ? 3 : 2;
    total += weight;
    if (leaf_of(host) == leaf_of(self_)) {
      own += weight;
    } else {
      others.try_emplace(leaf_of(host), Rack{host}).first->second.weight += weight;
    }
  }
  if (request.is_file() || others.empty() || 2 * own > total) return {{{self_, 1}}, 1};

  std::vector<Rack> racks;
  racks.reserve(others.size());
  for (const auto& [leaf, rack] : others) racks.push_back(rack);
  std::ranges::sort(racks, std::greater(), [this](const Rack& rack) {
    return std::pair(rack.weight, mix(self_, rack.host));
  });
  for (size_t rest = kMostRacks; rest < racks.size(); ++rest) {
    racks[rest % kMostRacks].weight += racks[rest].weight;
  }
  racks.resize(std::min(racks.size(), kMostRacks));
  return {std::move(racks), total / 2 + 1 - own};
}

std::vector<Packet> DataEchoes::make_round(const Request& request, HostId peer, uint16_t bytes,
                                           Instant now) const {
  const std::vector<Rack> racks = sample_of(request).racks;
  std::vector<Packet> echoes;
  while (echoes.size() < std::max(racks.size(), kFewestEchoes)) {
    const HostId host = racks[echoes.size() % racks.size()].host;
    Packet echo{.kind = PacketKind::kScout,
                .stream_id = leaf_of(host),
                .offset = static_cast<uint64_t>(now.time_since_epoch().count())};
    echo.pad_to(bytes);
    // A file has no group to be parted from, so its echoes test only this rack's way out.
    steering_.address_control(echo, request.is_file() ? peer : host);
    echo.destination = echo.source;
    const auto way = echo.segments.nodes;
    const NodeId leaf = way[0];
    const NodeId spine = way[1];
    if (!spine.is_spine()) {
      echo.segments = {{leaf, echo.source}};
    } else if (request.is_file()) {
      echo.segments = {{leaf, spine, leaf, echo.source}};
    } else {
      // A longer path has no room for the way back, so its echo turns at the leaf in its middle.
      echo.segments = {{leaf, spine, way[2], spine, leaf, echo.source}};
    }
    echoes.push_back(std::move(echo));
  }
  return echoes;
}

void DataEchoes::receive(const Packet& echo, Instant now) {
  const Instant sent_at{Duration(static_cast<int64_t>(echo.offset))};
  if (sent_at > now) return;
  Instant& last =
      echoed_at_.try_emplace(static_cast<LeafId>(echo.stream_id), sent_at).first->second;
  last = std::max(last, sent_at);
}

Instant DataEchoes::reached_majority_at(const Request& request) const {
  auto [racks, weight_needed] = sample_of(request);
  const auto echoed_at = [this](const Rack& rack) {
    const auto found = echoed_at_.find(leaf_of(rack.host));
    return found != echoed_at_.end() ? found->second : Instant::min();
  };
  std::ranges::sort(racks, std::greater(), echoed_at);
  for (const Rack& rack : racks) {
    weight_needed -= rack.weight;
    if (weight_needed <= 0) return echoed_at(rack);
  }
  return Instant::min();
}

}  // namespace weft
