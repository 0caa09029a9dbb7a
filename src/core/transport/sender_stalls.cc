// What a sender does when its receiver answers, but gets none of its data. Nothing here acts until
// that has lasted for a good part of the timeout.

#include <algorithm>
#include <utility>

#include "core/transport/sender.h"

namespace weft {
namespace {

// The first answer after a pause at either end may pass the data that it would tell of.
constexpr int kAnswersInAStall = 2;

// A search for paths begins after this part of the timeout, and has at most so many rounds in one.
constexpr int kPatiencesPerTimeout = 8;
constexpr int kRoundsPerTimeout = 32;

// Round trips here are the configured ones, since a crawling path lengthens those that are
// measured.
constexpr int kRoundTripsOfPatience = 10;

// A fault that probes can find is labelled by then, and a short one is
// over. Until then no search may put data on a path that is labelled failed.
constexpr int kRoundTripsForVerdicts = 192;

// A link that takes longer over a packet than this many times the usual is failed as too slow.
constexpr int kSlowestUsableLink = 10;

// Long waits for scouts take no more than one part in so many of the time.
constexpr int kPausesPerLongWait = 16;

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

// `slots` are those that this acknowledgement is the first to tell of.
void Sender::watch_for_stall(const Ack& ack, uint64_t slots, Instant now) {
  // The arrival of an urgent copy says nothing of the data class, and so does not end a stall.
  const bool has_copy = stall_.copied_slot && scoreboard_.has_arrived(*stall_.copied_slot);
  if (has_copy) stall_.copied_slot.reset();
  if (slots > (has_copy ? 1 : 0)) {
    stall_ = {.since = now, .answered_serial = serial_};
    if (const auto silent = scout_watch_.take_silent_path(context_.timing, now)) {
      paths_->note_silence(*silent, now);
    }
  } else if (ack.serial > stall_.answered_serial && has_data_outstanding()) {
    stall_.answered_serial = ack.serial;
    stall_.is_confirmed = ++stall_.answers >= kAnswersInAStall;
    stall_.owes_copy = stall_.is_confirmed && is_urgent_copy_due(now);
  }
}

void Sender::report_any_stall(Instant now) {
  if (stall_.answers >= kAnswersInAStall && has_data_outstanding() && !unknown_there_) {
    context_.steering.report_stall(peer(), open_path_, now);
  }
}

// A crawling link's queue can hold more than a timeout's worth of packets that are no progress,
// such as those of a daemon's earlier life. So one slot now and then goes by the priority class.
bool Sender::is_urgent_copy_due(Instant now) const {
  return now - std::max(stall_.since, stall_.copied_at) >=
             request_.timeout / kUrgentCopiesPerTimeout &&
         now - stall_.since <= kSlowestCrawl * context_.timing.full_queue;
}

// The scoreboard is not told, or it would hold all that the copy passes to be lost.
bool Sender::take_urgent_copy(Packet& packet, Instant now) {
  if (!has_data_outstanding()) return stall_.owes_copy = false;
  const Scoreboard::Sent missing = scoreboard_.first_missing();
  const Piece piece = map_.piece(missing.slot);
  if (!request_.storage->prepare_read(piece.range, piece.at, piece.length)) return false;
  stall_.owes_copy = false;
  stall_.copied_at = now;
  stall_.copied_slot = missing.slot;

  packet.traffic_class = kPriorityDscp << 2;
  // Its receipt must not pass for that of the slot's latest packet, or of its next few.
  packet.attempt = static_cast<uint8_t>((missing.attempt + 3) % Receipt::kLastAttempt + 1);
  packet.wants_ack = true;
  packet.stream_id = receiver_id_;
  packet.sent_at = Timestamp::of(context_.start);
  packet.offset = missing.slot * context_.slot_bytes;
  packet.length = static_cast<uint16_t>(piece.length);
  packet.payload = request_.storage->read(piece.range, piece.at, piece.length);
  const PathId path = paths_ != nullptr ? paths_->choose_for_reference() : kNoPath;
  context_.steering.paths().address(packet, peer(), path);
  ++context_.counters.data_packets;
  ++context_.counters.retransmitted_packets;
  context_.counters.bytes_sent += piece.length;
  return true;
}

// A search goes with opens. A crawling path makes those rare, by the long delays that are measured
// on it, and a sender whose repeats wait for a window has no other cause to send one.
Instant Sender::search_due_at() const {
  if (!has_data_outstanding() || paths_ == nullptr || unanswered_opens_ > 0 || unknown_there_) {
    return kNever;
  }
  const Duration least = kRoundTripsOfPatience * context_.timing.configured_round_trip();
  return std::max(stall_.since + std::max(part_of_timeout(kPatiencesPerTimeout), least),
                  open_sent_at_ + std::max(part_of_timeout(kRoundsPerTimeout), least));
}

std::vector<Packet> Sender::take_round_of_search(Instant now) {
  // Of the streams to one host, the one that has begun to search goes on alone.
  const Duration patience = part_of_timeout(kPatiencesPerTimeout);
  const Duration pause = stall_.search ? part_of_timeout(kRoundsPerTimeout) : patience;
  if (!stall_.is_confirmed || !has_data_outstanding() || unknown_there_ || paths_ == nullptr ||
      paths_->ids().size() < 2 ||
      now - stall_.since <
          std::max(patience, kRoundTripsOfPatience * context_.timing.configured_round_trip()) ||
      now - pause < destination_.searched_at) {
    return {};
  }
  stall_.is_confirmed = false;  // A receiver that has gone silent is for path checks.
  destination_.searched_at = now;
  if (!stall_.search) stall_.search.emplace();
  std::vector<Packet> scouts;
  for (const PathId path : paths_->ids()) {
    scouts.push_back(make_search_scout(path, stall_.search->size_for(path), now));
  }
  return scouts;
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

// Each hop stores a full-size scout whole. A small packet would pass it, and end the stream that it
// needs. While data has only failed paths, it is worth waiting for a path that is slow, and now and
// then for one that delays packets.
void Sender::wait_for_scout(PathId path, Instant now) {
  const Timing& timing = context_.timing;
  const bool is_urgent = paths_->uses_failed_paths();
  const int hops = static_cast<int>(paths_->path(path).length()) + 1;
  Duration wait = (hops + (is_urgent ? kSlowestUsableLink : 0)) * timing.packet;
  const Duration delay = kRoundTripsOfPatience * timing.configured_round_trip();
  const bool allows_delay =
      is_urgent && now - kPausesPerLongWait * delay > destination_.waited_for_scout_at;
  if (allows_delay) wait += delay;
  if (std::cmp_greater_equal(slots_unsent(), wait / timing.packet)) return;
  held_until_ = context_.start + wait;
  if (allows_delay) destination_.waited_for_scout_at = now;
}

void Sender::learn_search_scout(const Receipt& receipt, Instant now) {
  if (paths_ == nullptr) return;
  const auto size = receipt.attempt == PathSearch::kFull ? PathSearch::kFull : PathSearch::kSmall;
  if (!stall_.search) {
    if (size == PathSearch::kFull) paths_->take_back(receipt.path);
    return;
  }
  stall_.search->scout_arrived(receipt.path, size);
  const bool may_take_failed =
      now - stall_.since > kRoundTripsForVerdicts * context_.timing.configured_round_trip();
  const std::vector<PathId> best = stall_.search->best_paths(*paths_, may_take_failed);
  if (!best.empty()) paths_->keep_to(best);
}

// Neither a queue nor a crawling link lets an open be answered at once after others were not.
void Sender::note_lost_opens(const Ack& ack, Instant now) {
  if (unanswered_opens_ > 1 && ack.serial == serial_ &&
      now - open_sent_at_ < context_.timing.probe_return) {
    destination_.lost_open_at = now;
  }
}

Duration Sender::longest_between_opens() const {
  if (unanswered_opens_ == 0 && !has_data_outstanding()) return Duration::max();
  const Instant since = has_data_outstanding() ? stall_.since : asking_since_;
  if (open_sent_at_ - since <= part_of_timeout(kPatiencesPerTimeout)) return Duration::max();
  // A path that loses most packets is often labelled blackholed.
  const bool is_lossy = open_sent_at_ - request_.timeout < destination_.lost_open_at ||
                        (paths_ != nullptr && paths_->loses_packets(open_path_));
  return is_lossy ? part_of_timeout(kOpensPerTimeoutUnderLoss) : Duration::max();
}

}  // namespace weft
