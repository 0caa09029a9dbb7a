#include "core/health/probe_run.h"

#include <algorithm>

namespace weft {

void ProbeRun::start_round(std::vector<Series> series, Duration wait) {
  series_ = std::move(series);
  wait_ = wait;
  const int longest = std::ranges::max(series_, {}, &Series::probes_per_round).probes_per_round;
  for (int step = 0; step < longest; ++step) {
    for (size_t index = 0; index < series_.size(); ++index) {
      const int count = series_[index].routes.empty() ? 0 : series_[index].probes_per_round;
      if ((step + 1) * count / longest > step * count / longest) {
        probes_.push_back({static_cast<uint8_t>(index), static_cast<uint8_t>(rounds_), false});
      }
    }
  }
  awaited_ = static_cast<int>(probes_.size() - next_);
  WEFT_CHECK(awaited_ > 0);
  ++rounds_;
}

Packet ProbeRun::next_probe(const ProbeRoutes& routes, Instant now) {
  const size_t number = next_++;
  if (!started_at_) started_at_ = now;
  sending_since_ = next_ == probes_.size() ? kNever : std::min(sending_since_, now);
  if (next_ == probes_.size()) {
    all_sent_at_ = now;
    round_ends_at_ = now + wait();
  }
  const std::vector<SegmentList>& choices = series_[probes_[number].series].routes;
  return routes.probe(choices[mix(number) % choices.size()], stream_id_, number);
}

void ProbeRun::probe_returned(uint64_t number, Instant now) {
  if (number >= next_ || probes_[number].returned) return;
  probes_[number].returned = true;
  // Behind a slow link they queue up, so the wait starts again with each that comes out. And if one
  // has outlasted its round, the others may be only as late.
  if (probes_[number].round < rounds_ - 1) lateness_ = std::max(lateness_, now - *started_at_);
  if (round_ends_at_ != kNever && awaited_ > 0) {
    round_ends_at_ = std::max(round_ends_at_, now + wait());
  }
  if (probes_[number].round == rounds_ - 1 && --awaited_ == 0) round_ends_at_ = now;
}

void ProbeRun::expire(Instant now) {
  if (now < round_ends_at_) return;
  round_ends_at_ = kNever;
  if (!over_) round_ended();
}

ProbeRun::Tally ProbeRun::tally(int series, int first_round) const {
  Tally tally;
  int last_round_with_loss = -1;
  const size_t routes = series < std::ssize(series_) ? series_[series].routes.size() : 0;
  for (size_t number = 0; number < probes_.size(); ++number) {
    const Probe& probe = probes_[number];
    if (probe.series != series || probe.round < first_round) continue;
    ++tally.sent;
    if (probe.returned) continue;
    ++tally.lost;
    if (routes > 0) tally.routes_with_loss |= uint64_t{1} << mix(number) % routes;
    tally.rounds_with_loss += std::exchange(last_round_with_loss, probe.round) != probe.round;
  }
  return tally;
}

void ProbeRun::conclude(std::vector<Finding> verdicts) {
  over_ = true;
  verdicts_ = std::move(verdicts);
}

}  // namespace weft
