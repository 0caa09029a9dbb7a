#include "core/transport/slowness_meter.h"

#include <algorithm>

namespace weft {
namespace {

// Acknowledgements that come in a bunch then raise a rate by a quarter at most.
constexpr int kRoundTripsInRate = 4;
constexpr int kFewestPacketsInRate = 64;

// The windows follow from the rate, and must leave it room to rise.
constexpr double kHeadroom = 2;

constexpr double kLeastSlowness = 2;  // The control laws bear that much as they are.
constexpr double kLeastChange = 1.1;

}  // namespace

std::optional<double> SlownessMeter::packets_delivered(int packets, Duration queue,
                                                       Duration round_trip, Instant now) {
  longest_queue_.add(queue, now);
  delivered_ += packets;
  if (counting_since_ == kNever) {
    counting_since_ = now;
    delivered_ = 0;
  } else if (delivered_ >= kFewestPacketsInRate &&
             now - counting_since_ >= kRoundTripsInRate * (round_trip + queue)) {
    between_packets_.add((now - std::exchange(counting_since_, now)) / std::exchange(delivered_, 0),
                         now);
  }
  double slowness = std::min(ratio(longest_queue_.value(), full_queue_),
                             ratio(between_packets_.value(), packet_) / kHeadroom);
  if (slowness < kLeastSlowness) slowness = 1;
  if (slowness < slowness_ * kLeastChange && slowness > slowness_ / kLeastChange) {
    return std::nullopt;
  }
  return slowness_ = slowness;
}

}  // namespace weft
