#include "core/transport/delay_meter.h"

#include <algorithm>

namespace weft {

std::optional<Timestamp> delay_of_last_reference(const Ack& ack) {
  std::optional<Timestamp> delay;
  for (const Receipt& each : ack.receipts) {
    if (each.of == Receipt::Of::kReference) delay = each.one_way_delay;
  }
  return delay;
}

bool is_of_wrapped_reference(const Receipt& receipt, const Ack& ack, Instant now) {
  if (receipt.of != Receipt::Of::kReference || !ack.echo) return false;
  // The echo dates the last reference. The others arrived at about the same time as that one.
  const Timestamp of_last = delay_of_last_reference(ack).value_or(receipt.one_way_delay);
  const Timestamp sent_at = ack.echo->minus(receipt.one_way_delay.minus(of_last));
  const Duration age = sent_at.age_at(now);
  return age > Timestamp::kPeriod / 2;
}

Duration DelayMeter::add_reference(Timestamp one_way_delay, Duration extra_length) {
  const Duration error = queueing_delay(one_way_delay, extra_length);

  // Nothing makes a packet early, and nothing holds the priority class up for long. So the base is
  // wrong if one seems early by far, or if many in a row seem late.
  late_in_a_row_ = error > timing_->feedback ? late_in_a_row_ + 1 : 0;
  if (references_ == 0 || error < -timing_->feedback || late_in_a_row_ == kSettled) {
    late_in_a_row_ = 0;
    anchor_ = one_way_delay;
    base_ = -extra_length;
    references_ = 1;
    return {};
  }
  // One that is late by far met a stalled host, and must not hide the queues for long after.
  const Duration believed = std::min(error, timing_->feedback / 2);
  references_ = std::min(references_ + 1, kSettled);
  base_ += believed / references_;

  move_anchor();
  return believed;
}

// A packet cannot have queued for less than no time, nor for longer than its round trip exceeds the
// shortest. Drift, or a peer's new clock, takes the base outside those bounds, and nothing else
// does.
Duration DelayMeter::add_queued_reference(Timestamp one_way_delay, Duration round_trip,
                                          Instant now) {
  // The first reference may already find a full queue, as in an incast. A smaller excess over the
  // open's round trip may be the hosts' jitter, and would leave the base too low for good.
  const bool is_first = shortest_round_trip_.value() == Duration::max();
  if (is_first && round_trip - std::max(timing_->feedback, timing_->full_queue / 2) > opened_in_) {
    shortest_round_trip_.add(opened_in_, now);
  }
  shortest_round_trip_.add(round_trip, now);
  const Duration excess = round_trip - shortest_round_trip_.value();
  const Duration queued =
      is_first ? excess : std::clamp(queueing_delay(one_way_delay, {}), Duration(), excess);
  anchor_ = one_way_delay;
  base_ = -queued;
  references_ = std::min(references_ + 1, kSettled);
  // The way back is taken to have as long a queue. The rest is the hosts', and belongs to it.
  return round_trip - std::min(2 * queued, excess);
}

// Drift would in the end carry the base further from the anchor than timestamps can tell.
void DelayMeter::move_anchor() {
  const int64_t units = base_ / Timestamp::kUnit;
  anchor_.bits += static_cast<uint32_t>(units);
  base_ -= units * Timestamp::kUnit;
}

}  // namespace weft
