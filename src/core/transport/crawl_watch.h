#pragma once

#include <algorithm>
#include <utility>

#include "core/transport/delay_meter.h"
#include "core/transport/scoreboard.h"

namespace weft {

// Notices that a stream's last hop runs far below its nominal rate. Its queue then outlasts any
// allowance, so an open that has passed it proves no loss. Repeats would only fill it with copies,
// which are no progress.
//
// The sign is a packet that arrives long after the one before it, having queued for that much
// longer, though the receiver has no other sender. It takes two in a row, or one that was given up.
class CrawlWatch {
 public:
  // Before the scoreboard and the delays have learnt of this acknowledgement.
  void receive(const Ack& ack, const DelayMeter& delays, Scoreboard& scoreboard,
               Duration packet_time, Instant now) {
    const Duration least = kLeastSlowdown * packet_time;
    for (const Receipt& receipt : ack.receipts) {
      if (receipt.of != Receipt::Of::kData && receipt.of != Receipt::Of::kCopy) continue;
      const Duration gap = now - std::exchange(arrived_at_, now);
      if (receipt.of != Receipt::Of::kData || !delays.has_base()) continue;
      if (gap < least / 2) each_ -= each_ / kPacketsOfSilence;
      const Duration delay = delays.queueing_delay(receipt.one_way_delay, {});
      const Duration each = std::min(gap, delay - delays.latest_delay());
      const bool is_slow = each >= least && ack.contenders <= 1;
      const bool was_slow = std::exchange(last_was_slow_, is_slow);
      if (!is_slow) continue;
      const bool was_given_up = scoreboard.had_given_up(receipt);
      if (was_given_up || was_slow) each_ = each;
      if (was_given_up) scoreboard.take_back_repeats();
    }
  }

  // Whether such a hop has delivered so lately that it may well hold more.
  bool is_draining(Duration timeout, Instant now) const {
    return now - arrived_at_ < std::min(kPacketsOfSilence * each_, timeout / kSilencesPerTimeout);
  }

 private:
  static constexpr int kLeastSlowdown = 8;
  static constexpr int kPacketsOfSilence = 12;
  static constexpr int kSilencesPerTimeout = 4;

  Instant arrived_at_;  // The last receipt for data, even for a copy.
  Duration each_{};     // What a packet takes on that hop. Zero unless it has been seen to crawl.
  bool last_was_slow_ = false;
};

}  // namespace weft
