#include "core/transport/witnesses.h"

#include <algorithm>

namespace weft {
namespace {

constexpr size_t kWitnesses = 3;  // Any one may be down, or be asked by a dead path.
constexpr size_t kMostHeld = 64;

}  // namespace

// A full-size scout tests the way to the rack that it names (see DataEchoes). Any other echo tests
// the host's own cable, of which a neighbour is the best witness.
std::vector<HostId> Witnesses::choose(const Packet& echo) {
  const PathSet& paths = steering_.paths().path_set();
  const HostId self = echo.source.index();
  if (paths.members.count() <= 2) return {};
  std::vector<HostId> chosen;
  const auto add_from = [&](size_t count, auto host_at, size_t most) {
    const uint64_t first = random_.below(count);
    for (size_t step = 0; step < count && chosen.size() < most; ++step) {
      const auto host = static_cast<HostId>(host_at((first + step) % count));
      if (host != self && paths.members[host] && std::ranges::count(chosen, host) == 0) {
        chosen.push_back(host);
      }
    }
  };
  const LeafId own = paths.leaf_of[self];
  const auto rack = echo.kind == PacketKind::kScout ? static_cast<LeafId>(echo.stream_id) : own;
  const std::span<const HostId> hosts = paths.hosts_on(rack);
  add_from(
      hosts.size(), [&](size_t index) { return hosts[index]; }, rack == own ? 1 : kWitnesses);
  for (size_t more = chosen.size() + 1; rack == own && more <= kWitnesses; ++more) {
    add_from(paths.members.size(), std::identity(), more);
  }
  return chosen;
}

std::vector<Packet> Witnesses::ask(const Packet& echo) {
  const std::vector<HostId> hosts = choose(echo);
  if (hosts.empty()) return {};
  if (held_.size() == kMostHeld) held_.pop_front();
  held_.push_back({random_.next(), echo.with_own_payload()});

  // It is a check, as in SilenceChecks, which every lane answers.
  Packet question{.kind = echo.is_urgent() ? PacketKind::kReference : PacketKind::kScout,
                  .wants_ack = true,
                  .offset = held_.back().token};
  question.pad_to(echo.length);
  std::vector<Packet> questions(hosts.size(), question);
  for (size_t index = 0; index < hosts.size(); ++index) {
    steering_.address_control(questions[index], hosts[index]);
  }
  return questions;
}

std::optional<Packet> Witnesses::receive(const Packet& answer) {
  const auto found = std::ranges::find(held_, answer.offset, &Held::token);
  if (answer.wants_ack || found == held_.end()) return std::nullopt;
  Packet echo = std::move(found->echo);
  held_.erase(found);
  return echo;
}

}  // namespace weft
