// What a sender does when its receiver answers, but gets none of its data. Nothing here acts until
// that has lasted for a good part of the timeout.

#include <algorithm>

#include "core/transport/sender.h"

namespace weft {
namespace {

// A search for paths begins after this part of the timeout, and has at most so many rounds in one.
constexpr int kPatiencesPerTimeout = 8;
constexpr int kRoundsPerTimeout = 32;

constexpr int kUrgentCopiesPerTimeout = 4;

// A queue that lasts longer than this many buffers at the nominal rate is taken to be stuck.
constexpr int kSlowestCrawl = 128;

// Where control packets get lost, a stream asks this often rather than run out its timeout. An open
// and its answer cross a path that loses 60% each way only once in six times.
constexpr int kOpensPerTimeoutUnderLoss = 256;

}  // namespace

Duration Sender::part_of_timeout(int parts) const {
  // However long the timeout, waiting for longer than an idle fabric goes unchecked is no use.
  const Duration longest = kPatiencesPerTimeout * context_.timing.idle_check;
  return std::min(request_.timeout, longest) / parts;
}

std::vector<Packet> Sender::take_packets_for_stall(Instant now) {
  std::vector<Packet> packets;
  if (!has_data_outstanding() || unknown_there_ || has_no_path() ||
      !std::exchange(stall_.was_answered, false)) {
    return packets;
  }
  if (std::optional<Packet> copy = take_urgent_copy(now)) packets.push_back(std::move(*copy));
  if (!start_round_of_search(now)) return packets;
  for (const PathId path : paths_->ids()) {
    packets.push_back(make_search_scout(path, stall_.search->size_for(path), now));
  }
  return packets;
}

// A crawling link's queue can hold more than a timeout's worth of packets that are no progress,
// such as those of a daemon's earlier life, and probes can keep it from moving at all. So one slot
// now and then goes by the priority class. The scoreboard is not told, or it would hold all that
// the copy passes to be lost.
std::optional<Packet> Sender::take_urgent_copy(Instant now) {
  if (now - std::max(stall_.since, stall_.copied_at) < request_.timeout / kUrgentCopiesPerTimeout ||
      now - stall_.since > kSlowestCrawl * context_.timing.full_queue) {
    return std::nullopt;
  }
  const Scoreboard::Sent missing = scoreboard_.first_missing();
  const Piece piece = map_.piece(missing.slot);
  if (!request_.storage->prepare_read(piece.range, piece.at, piece.length)) return std::nullopt;
  stall_.copied_at = now;
  stall_.copied_slot = missing.slot;

  Packet packet{.traffic_class = kPriorityDscp << 2,
                .attempt = static_cast<uint8_t>((missing.attempt + 2) % Receipt::kLastAttempt + 1),
                .wants_ack = true,
                .length = static_cast<uint16_t>(piece.length),
                .sent_at = Timestamp::of(now),
                .stream_id = receiver_id_,
                .offset = missing.slot * context_.slot_bytes,
                .payload = request_.storage->read(piece.range, piece.at, piece.length)};
  // The outbox may hold it for longer than the operation holds its buffer.
  if (!request_.storage->has_stand_ins()) packet = packet.with_own_payload();
  const PathId path = paths_ != nullptr ? paths_->choose_for_reference() : kNoPath;
  context_.steering.paths().address(packet, peer(), path);
  ++context_.counters.data_packets;
  ++context_.counters.retransmitted_packets;
  context_.counters.bytes_sent += piece.length;
  return packet;
}

bool Sender::start_round_of_search(Instant now) {
  // Of the streams to one host, the one that has begun to search goes on alone.
  const Duration patience = part_of_timeout(kPatiencesPerTimeout);
  const Duration pause = stall_.search ? part_of_timeout(kRoundsPerTimeout) : patience;
  if (paths_ == nullptr || paths_->ids().size() < 2 ||
      now - stall_.since < std::max(patience, context_.timing.probe_patience) ||
      now - pause < destination_.searched_at) {
    return false;
  }
  destination_.searched_at = now;
  if (!stall_.search) stall_.search.emplace();
  return true;
}

Packet Sender::make_search_scout(PathId path, PathSearch::Size size, Instant now) const {
  Packet scout{.kind = PacketKind::kScout,
               .attempt = size,
               .sent_at = Timestamp::of(now),
               .stream_id = receiver_id_};
  if (size == PathSearch::kFull) scout.pad_to(static_cast<uint16_t>(context_.slot_bytes));
  context_.steering.paths().address(scout, peer(), path);
  return scout;
}

void Sender::learn_search_scout(const Receipt& receipt) {
  if (paths_ == nullptr) return;
  const auto size = receipt.attempt == PathSearch::kFull ? PathSearch::kFull : PathSearch::kSmall;
  if (!stall_.search) {
    if (size == PathSearch::kFull) paths_->take_back(receipt.path);
    return;
  }
  stall_.search->scout_arrived(receipt.path, size);
  const std::vector<PathId> best = stall_.search->best_paths(*paths_);
  if (!best.empty()) paths_->keep_to(best);
}

// The arrival of an urgent copy says nothing of the data class, and so does not end a stall.
void Sender::note_arrivals(uint64_t slots, Instant now) {
  const bool has_copy = stall_.copied_slot && scoreboard_.has_arrived(*stall_.copied_slot);
  if (has_copy) stall_.copied_slot.reset();
  if (slots > (has_copy ? 1 : 0)) stall_ = {.since = now};
}

void Sender::note_answer(const Ack& ack, Instant now) {
  stall_.was_answered = true;
  // Neither a queue nor a crawling link lets an open be answered at once after others were not.
  if (unanswered_opens_ > 1 && ack.serial == serial_ &&
      now - open_sent_at_ < context_.timing.probe_return) {
    destination_.lost_open_at = now;
  }
}

Duration Sender::longest_between_opens() const {
  const bool is_lossy = open_sent_at_ - request_.timeout < destination_.lost_open_at ||
                        (paths_ != nullptr && paths_->is_lossy(open_path_));
  const Instant since = has_data_outstanding() ? stall_.since : asking_since_;
  const bool is_overdue = open_sent_at_ - since > part_of_timeout(kPatiencesPerTimeout);
  return is_lossy && is_overdue && unanswered_opens_ > 0
             ? part_of_timeout(kOpensPerTimeoutUnderLoss)
             : Duration::max();
}

}  // namespace weft
