#include "core/transport/silence_checks.h"

#include <algorithm>

namespace weft {
namespace {

// In parts of Timing::idle_check, for which a silence must last before it is reported. Most end by
// themselves before the first check, and the rest are proved in time.
constexpr int kPartsUntilFirstCheck = 4;
constexpr int kPartsBetweenChecks = 2 * Silence::kProof;
constexpr int kPartsBetweenLaterChecks = 2;  // Those that find whether the link has healed.

// However many ways are silent, checks take no more than 2% of the link, and little of a processor.
constexpr int kPacketsBetweenChecks = 100;
constexpr Duration kLeastBetweenChecks = 1ms;

// The peer is gone then, or of a release that answers no checks.
constexpr int kMostUnanswered = 8;

constexpr uint64_t kOfScout = 1;  // Beside the token, in a packet's offset.

}  // namespace

void SilenceChecks::watch(Port port, HostId peer, PathId path, Instant now) {
  const PathSet& paths = steering_.paths(port).path_set();
  // A check needs a priority class to compare with, and a dead link has many hashed paths.
  if (paths.map->shape.is_hashed()) return;
  const int far_end = path == kNoPath ? peer : paths.leaf_of[peer];
  const Subject subject{port, path, far_end};
  const auto [entry, is_new] = tokens_.try_emplace(subject);
  Token& token = entry->second;
  if (is_new) {
    token = random_.next() & ~kOfScout;
    watches_[token].subject = subject;
    due_.emplace(now + timing_.idle_check / kPartsUntilFirstCheck, token);
  }
  watches_[token].peer = peer;
}

Silence* SilenceChecks::silence_of(const Watch& watch) const {
  const auto& [port, path, far_end] = watch.subject;
  return steering_.paths(port).find_silence(watch.peer, path);
}

PathId SilenceChecks::path_for(const Watch& watch) const {
  const auto& [port, path, far_end] = watch.subject;
  PathGroup* const paths = steering_.paths(port).to_host(watch.peer);
  const bool has_choice = path == kNoPath && paths != nullptr && paths->is_reachable();
  return has_choice ? paths->choose_for_reference() : path;
}

bool SilenceChecks::is_drained(const Watch& watch) const {
  const auto& [port, path, far_end] = watch.subject;
  PathTable& table = steering_.paths(port);
  return table.grade(watch.peer) >= Grade::kDrained ||
         (path != kNoPath && table.to_host(watch.peer)->is_drained(path));
}

std::vector<Packet> SilenceChecks::take_due(Instant now) {
  while (deadline() <= now) {
    const Token token = due_.extract(due_.begin()).value().second;
    Watch& watch = watches_.at(token);
    const Silence* const silence = silence_of(watch);
    if (silence == nullptr || watch.unanswered == kMostUnanswered) {
      tokens_.erase(watch.subject);
      watches_.erase(token);
      continue;
    }
    // A link is drained to be repaired, and only a check after the drain can show that it was.
    if (is_drained(watch)) {
      due_.emplace(now + timing_.idle_check / kPartsBetweenLaterChecks, token);
      continue;
    }
    const Instant first_at = silence->first_seen + timing_.idle_check / kPartsUntilFirstCheck;
    if (first_at > now) {
      due_.emplace(first_at, token);
      continue;
    }
    const bool is_reported =
        silence->is_proved(timing_) && now - silence->first_seen >= timing_.idle_check;
    const int parts = is_reported ? kPartsBetweenLaterChecks : kPartsBetweenChecks;
    due_.emplace(now + (timing_.idle_check / parts) * (1 + watch.unanswered++), token);
    rests_until_ = now + std::max(kPacketsBetweenChecks * timing_.packet, kLeastBetweenChecks);

    Packet reference{.kind = PacketKind::kReference, .wants_ack = true, .offset = token};
    reference.pad_to(bytes_);
    steering_.paths(std::get<0>(watch.subject)).address(reference, watch.peer, path_for(watch));
    Packet scout = reference;
    scout.kind = PacketKind::kScout;
    scout.offset |= kOfScout;
    return {std::move(reference), std::move(scout)};
  }
  return {};
}

std::optional<Packet> SilenceChecks::receive(const Packet& check, Instant now) {
  if (check.wants_ack) return Packet{.kind = PacketKind::kReference, .offset = check.offset};
  const auto found = watches_.find(check.offset & ~kOfScout);
  if (found == watches_.end()) return std::nullopt;
  Watch& watch = found->second;
  Silence* const silence = silence_of(watch);
  const auto& [port, path, far_end] = watch.subject;
  PathTable& table = steering_.paths(port);
  if ((check.offset & kOfScout) != 0) {
    table.end_silence(watch.peer, path);
  } else if (std::exchange(watch.unanswered, 0) > 0 && silence != nullptr) {
    // A peer that no path of this plane reaches is no witness against one of them.
    const Silence* const of_plane =
        path == kNoPath ? nullptr : table.find_silence(watch.peer, kNoPath);
    if (of_plane == nullptr) {
      silence->note_scout(/*is_repeat=*/false, now);
    } else if (of_plane->is_proved(timing_)) {
      table.end_silence(watch.peer, path);
    }
  }
  return std::nullopt;
}

}  // namespace weft
