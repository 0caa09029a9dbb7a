#include "core/health/spread_meter.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

// The small probes at one end take about as long to cross a link as one full packet.
constexpr int kSlotBytesPerSmallProbe = 128;

// A pair that looks slow adds one to the score, and any other takes three off. However a sound
// cable's host is late, at most half of its pairs look slow, and then fewer than one test in a
// million reaches a verdict. To confirm what is known takes less.
constexpr int kScoreAtFirst = 3;
constexpr int kScoreForSoundPair = -3;
constexpr int kScoreToConfirm = 8;
constexpr int kScoreForVerdict = 27;

constexpr double kSlowSpreadBelow = 0.88;
constexpr double kSameSpreadWithin = 1.25;

// A processor that sends, receives and sums moves data at under half of the rate of a train.
constexpr double kLeastLoad = 0.65;

}  // namespace

SpreadMeter::SpreadMeter(int full_probes, int slot_bytes, Duration packet_time, double known_share,
                         Instant now)
    : in_middle_(full_probes),
      at_each_end_(std::max(slot_bytes / kSlotBytesPerSmallProbe, 1)),
      packet_time_(packet_time),
      known_share_(known_share),
      began_(now),
      score_(kScoreAtFirst) {}

void SpreadMeter::Span::add(const SpreadMeter& meter, int index, Instant at) {
  if (meter.is_in_middle(index)) {
    ++between;
  } else {
    (index < meter.at_each_end_ ? from : to) = at;
  }
}

double SpreadMeter::median_share() {
  std::ranges::sort(shares_);
  return shares_[shares_.size() / 2];
}

// A host whose cable is slow only towards it may send its input far faster than anything arrives.
bool SpreadMeter::data_agrees(double share, Instant now) const {
  const auto agree = [&](int data_packets) {
    const int64_t packets = data_packets + std::ssize(shares_) * in_middle_;
    const double load = ratio(packets * packet_time_, now - began_) / share;
    return load > kLeastLoad && load < kSameSpreadWithin;
  };
  const auto [sent, received] = packets_;
  return agree(received) || agree(std::max(sent, received));
}

std::optional<double> SpreadMeter::end_train(Instant now) {
  const Span left = std::exchange(left_, {});
  const Span returned = std::exchange(returned_, {});
  if (!returned.is_whole()) return 1;
  const Duration growth = (returned.to - returned.from) - (left.to - left.from);
  if (is_control()) {
    control_ = std::max(growth, Duration());
    return std::nullopt;
  }

  // On a link that repeats packets, each copy takes its time too.
  const Duration nominal = std::max(returned.between, in_middle_) * packet_time_;
  const Duration taken = in_middle_ * packet_time_ + growth - *std::exchange(control_, {});
  shares_.push_back(ratio(nominal, std::max(taken, nominal)));
  // Another packet of the priority class may have slipped into the train.
  score_ += scaled(taken - packet_time_, kSlowSpreadBelow) > nominal ? 1 : kScoreForSoundPair;
  if (score_ <= 0) return 1;
  if (score_ < kScoreToConfirm) return std::nullopt;

  const double share = std::max(median_share(), 0.01);
  if (known_share_ < 1 &&
      std::max(share, known_share_) < kSameSpreadWithin * std::min(share, known_share_)) {
    return known_share_;
  }
  if (score_ < kScoreForVerdict) return std::nullopt;
  return data_agrees(share, now) ? share : 1;
}

}  // namespace weft
