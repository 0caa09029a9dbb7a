#include "core/transport/delay_meter.h"

#include <algorithm>

namespace weft {

bool is_of_wrapped_reference(const Receipt& receipt, const Ack& ack, Instant now) {
  if (receipt.of != Receipt::Of::kReference || !ack.echo) return false;
  // The echo dates the last reference. The others arrived at about the same time as that one.
  Timestamp of_last = receipt.one_way_delay;
  for (const Receipt& each : ack.receipts) {
    if (each.of == Receipt::Of::kReference) of_last = each.one_way_delay;
  }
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

  // Drift would in the end carry the base further from the anchor than timestamps can tell.
  const int64_t units = base_ / Timestamp::kUnit;
  anchor_.bits += static_cast<uint32_t>(units);
  base_ -= units * Timestamp::kUnit;
  return believed;
}

}  // namespace weft
