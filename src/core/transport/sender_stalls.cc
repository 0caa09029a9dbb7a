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
constexpr int kStallRoundsPerTimeout = 32;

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

void Sender::end_stall(Instant now) {
  stall_ = {.since = now, .answered_serial = serial_};
  ways_.end_search();
}

// `slots` are those that this acknowledgement is the first to tell of. Returns whether any of them
// came by the data class.
bool Sender::watch_for_stall(const Ack& ack, uint64_t slots, Instant now) {
  // The arrival of an urgent copy says nothing of the data class, and so does not end a stall.
  const bool has_copy = stall_.copied_slot && scoreboard_.has_arrived(*stall_.copied_slot);
  if (has_copy) stall_.copied_slot.reset();
  if (slots > (has_copy ? 1 : 0)) {
    end_stall(now);
    return true;
  }
  if (ack.serial > stall_.answered_serial && has_data_outstanding()) {
    stall_.answered_serial = ack.serial;
    if (ack.serial == serial_) stall_.answered_path = open_path_;
    stall_.is_confirmed = ++stall_.answers >= kAnswersInAStall;
    stall_.owes_copy = stall_.is_confirmed && is_urgent_copy_due(now);
  }
  return false;
}

bool Sender::has_stalled() const {
  return stall_.answers >= kAnswersInAStall && has_data_outstanding() && !unknown_there_;
}

// Queries go by the first lane, so their answers say nothing of another lane's port.
bool Sender::gets_nothing_through() const {
  return has_stalled() || (request_.is_on_side_lane && is_unanswered());
}

void Sender::report_any_stall(Instant now) {
  if (has_stalled()) {
    context_.steering.along(open_path_).report_stall(peer(), open_path_, now);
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
bool Sender::take_urgent_copy(Way& way, Packet& packet, Instant now) {
  if (!has_data_outstanding()) return stall_.owes_copy = false;
  const Scoreboard::Sent missing = scoreboard_.first_missing();
  const Piece piece = map_.piece(missing.slot);
  if (!request_.storage->prepare_read(piece.range, piece.at, piece.length)) return false;
  stall_.owes_copy = false;
  stall_.copied_at = now;
  const bool was_last_lost = std::exchange(stall_.copied_slot, missing.slot).has_value();

  packet.traffic_class = kPriorityDscp << 2;
  // Its receipt must not pass for that of the slot's latest packet, or of its next few.
  packet.attempt = static_cast<uint8_t>((missing.attempt + 3) % Receipt::kLastAttempt + 1);
  packet.wants_ack = true;
  packet.stream_id = receiver_id_;
  packet.sent_at = Timestamp::of(context_.start);
  packet.offset = missing.slot * context_.slot_bytes;
  packet.length = static_cast<uint16_t>(piece.length);
  packet.payload = request_.storage->read(piece.range, piece.at, piece.length);
  // An open's path is known not to be dead, though it may pass only small packets.
  way.address_urgent_by(packet, was_last_lost ? std::nullopt : std::optional(stall_.answered_path));
  ++context_.counters.data_packets;
  ++context_.counters.retransmitted_packets;
  context_.counters.bytes_sent += piece.length;
  context_.counters.ports[context_.port].bytes_sent += piece.length;
  return true;
}

// A search goes with opens. A crawling path makes those rare, by the long delays that are measured
// on it, and a sender whose repeats wait for a window has no other cause to send one.
Instant Sender::search_due_at() const {
  if (!has_data_outstanding() || !ways_.crosses_spines() || unanswered_opens_ > 0 ||
      unknown_there_) {
    return kNever;
  }
  const Duration least = PathSearch::least_patience(context_.timing);
  return std::max(stall_.since + std::max(part_of_timeout(kPatiencesPerTimeout), least),
                  open_sent_at_ + std::max(part_of_timeout(kStallRoundsPerTimeout), least));
}

std::vector<Packet> Sender::take_round_of_search(Instant now) {
  const Duration patience = part_of_timeout(kPatiencesPerTimeout);
  if (!stall_.is_confirmed || !has_data_outstanding() || unknown_there_ ||
      now - stall_.since < std::max(patience, PathSearch::least_patience(context_.timing))) {
    return {};
  }
  // Of the streams to one host, the one that has begun to search goes on alone.
  const Duration pause = ways_.is_searching() ? part_of_timeout(kStallRoundsPerTimeout) : patience;
  std::vector<Packet> scouts = ways_.take_round_of_search(pause, now);
  for (Packet& scout : scouts) scout.stream_id = receiver_id_;
  // A receiver that has gone silent is for path checks.
  if (!scouts.empty()) stall_.is_confirmed = false;
  return scouts;
}

// Neither a queue nor a crawling link lets an open be answered at once after others were not.
void Sender::note_lost_opens(const Ack& ack, Instant now) {
  if (unanswered_opens_ > 1 && ack.serial == serial_ &&
      now - open_sent_at_ < context_.timing.probe_return) {
    ways_.note_lost_open(now);
  }
}

Duration Sender::longest_between_opens() const {
  if (unanswered_opens_ == 0 && !has_data_outstanding()) return Duration::max();
  const Instant since = has_data_outstanding() ? stall_.since : asking_since_;
  if (open_sent_at_ - since <= part_of_timeout(kPatiencesPerTimeout)) return Duration::max();
  const bool is_lossy = ways_.may_lose_open(open_path_, open_sent_at_);
  return is_lossy ? part_of_timeout(kOpensPerTimeoutUnderLoss) : Duration::max();
}

}  // namespace weft
