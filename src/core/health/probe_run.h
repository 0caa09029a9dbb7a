#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/health/probe.h"
#include "core/settings/timing.h"

namespace weft {

struct Finding {
  Link link;
  Condition condition = Condition::kHealthy;
  double loss = 0;
};

// An experiment on one cable: rounds of probes, and after each a decision whether to go on.
class ProbeRun {
 public:
  ProbeRun(Link link, uint64_t stream_id) : link_(link), stream_id_(stream_id) {}
  virtual ~ProbeRun() = default;

  Link link() const { return link_; }
  uint64_t stream_id() const { return stream_id_; }

  bool has_probe() const { return !is_over() && next_ < probes_.size(); }
  Packet next_probe(const ProbeRoutes& routes, Instant now);

  // A probe counts however late it is: slowness is not loss.
  void probe_returned(uint64_t number, Instant now);

  void note_overload() { has_met_overload_ = true; }
  bool has_met_overload() const { return has_met_overload_; }

  // When the first probe of this round left: kNever until it has, and once the last has.
  Instant sending_since() const { return sending_since_; }

  // Whether late probes have put off the end of this round until its losses are no news.
  bool has_waited_too_long() const {
    return round_ends_at_ != kNever && round_ends_at_ - all_sent_at_ > 20 * wait_;
  }

  Instant deadline() const { return round_ends_at_; }
  void expire(Instant now);

  int rounds() const { return rounds_; }

  // Whether what it has gathered is older than this news, or explained by it.
  virtual bool is_spoiled_by(const LinkState& state) const {
    return state.link == link_ || state.link == link_.reversed();
  }

  bool is_over() const { return over_; }
  bool has_cleared_its_link() const {
    return !verdicts_.empty() && verdicts_.front().condition == Condition::kHealthy;
  }
  const std::vector<Finding>& verdicts() const { return verdicts_; }

 protected:
  struct Tally {
    int sent = 0;
    int lost = 0;
    int rounds_with_loss = 0;
    uint64_t routes_with_loss = 0;  // A bit for each, if the series keeps its routes.

    double loss() const { return sent == 0 ? 0 : static_cast<double>(lost) / sent; }
  };

  // Probes along any of some routes, counted together.
  struct Series {
    std::vector<SegmentList> routes;
    int probes_per_round = 0;
  };

  // Interleaves the series, so that whatever befalls the host befalls them all alike. The round
  // ends when all are back, or `wait` after the last has left or come back.
  void start_round(std::vector<Series> series, Duration wait);

  // Over the rounds from `first_round` on, which count from 0.
  Tally tally(int series, int first_round) const;

  void conclude(std::vector<Finding> verdicts = {});

 private:
  struct Probe {
    uint8_t series;
    uint8_t round;
    bool returned;
  };

  // Must start another round or conclude.
  virtual void round_ended() = 0;

  Duration wait() const { return std::clamp(lateness_, wait_, 16 * wait_); }

  Link link_;
  uint64_t stream_id_;
  std::vector<Series> series_;
  std::vector<Probe> probes_;
  size_t next_ = 0;
  int rounds_ = 0;
  int awaited_ = 0;
  Duration wait_{};
  Duration lateness_{};
  std::optional<Instant> started_at_;
  Instant sending_since_ = kNever;
  Instant all_sent_at_;
  Instant round_ends_at_ = kNever;
  bool has_met_overload_ = false;
  bool over_ = false;
  std::vector<Finding> verdicts_;
};

}  // namespace weft
