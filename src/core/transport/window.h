#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "core/base/random.h"
#include "core/settings/settings.h"
#include "core/settings/timing.h"

namespace weft {

// The constants of the window law, worked out once for a host. Sizes are in packets.
struct WindowLaw {
  WindowLaw(const Settings& settings, const Timing& timing);

  float round_trip;  // In ticks, like the three below.
  float target_delay;
  float target_rise;
  float target_slope;
  float gain;  // Higher where the buffers are too shallow for delay to rise far.
  float drop_cut;
  int drop_pause;
  float full_rate;  // The window that fills a link on an empty fabric.
  float largest;
  float incast_allowance;
  float incast_target;
  float buffer;
  float floor;  // For a sender alone.
};

// Limits the packets that one host has in flight through one kind of queue.
//
// It steers that queue's delay to a target, and the slower the sender, the higher its
// target. Senders who share a queue see one delay, so they can all be at rest only at equal
// rates: the shares become fair without any sawtooth.
class Window {
 public:
  // It may grow to `scale` times the law's largest.
  Window(const WindowLaw& law, float scale, double most_contenders)
      : law_(&law), scale_(scale), size_(largest()) {
    set_floor(most_contenders);
    retarget();
  }

  // At most this many senders share a link of this queue. Among very slow senders the targets
  // hardly differ, so chance could starve one; a floor well under its fair share prevents that.
  void set_floor(double contenders) { most_contenders_ = std::max(contenders, 2.0); }

  // A window of a packet or two cannot be clocked by acknowledgements alone, and is paced as well.
  bool is_small() const { return size_ < kSmall; }

  // kNever until an acknowledgement makes room. A pause goes by the last delay that was heard of,
  // and may far outlast that queue. So each sender says how long a one it can afford.
  Instant opens_at(Duration longest_pause = Duration::max()) const {
    if (static_cast<float>(in_flight_) >= size_) return kNever;
    return paused_at_ + std::min(opens_at_ - paused_at_, longest_pause);
  }

  // Senders with equal spacings would keep for good whatever bunches they began in, and overflow
  // the queue once in each period. So the spacing of a window under one packet is drawn at random.
  void packet_sent(Random& random, Instant now) {
    ++in_flight_;
    paused_at_ = opens_at_ = now;
    if (is_small()) {
      const double part = size_ < 1 ? kLeastSpacing + 2 * (1 - kLeastSpacing) * random.unit() : 1;
      opens_at_ = now + scaled(spacing(), part);
    }
    has_sent_since_cut_ = size_ < 1;
  }
  void pause_until(Instant time) { opens_at_ = std::max(opens_at_, time); }
  void add_in_flight(int packets) { in_flight_ += packets; }
  int in_flight() const { return in_flight_; }
  bool is_idle() const { return in_flight_ == 0; }

  // How many may be in flight.
  int packets() const { return static_cast<int>(std::ceil(size_)); }

  // What each of so many packets met in this queue, and in all three. A sender that can use only
  // part of the planes counts as that much slower, and so gets a larger share of each that is left.
  void learn(Duration delay, Duration delay_in_all, int packets = 1, float part_of_planes = 1);

  // With a shallow buffer, delay cannot grow enough to show how far over the window is. The
  // window also stops growing for a while, or growth and cuts would balance at a steady loss.
  void shrink_for_drop(int packets = 1);
  void halve() { resize(size_ / 2); }

  // For the last hop, whose receiver says how many senders it has. Delay would tell the same, but
  // only after filling the queue when they come, and after idling the link when they go.
  void start_among(int contenders, Random& random, Instant now);
  void follow_contenders(int contenders);

 private:
  static constexpr float kSmall = 4;
  static constexpr double kLeastSpacing = 0.5;  // As a part of the mean.

  // Neither bound is stored, since the law changes with the measured round trip.
  float largest() const { return scale_ * law_->largest; }
  float smallest() const {
    return std::min(static_cast<float>(law_->floor / most_contenders_), largest());
  }
  float responsiveness() const;
  Duration spacing() const;
  void resize(float size);
  void retarget();

  const WindowLaw* law_;
  float scale_;
  float size_;
  double most_contenders_ = 2;
  int contenders_ = 1;
  float target_ = 0;
  float target_scale_ = 1;
  float size_at_retarget_ = 0;
  float last_delay_ = 0;
  int in_flight_ = 0;
  int receipts_until_growth_ = 0;
  bool has_sent_since_cut_ = false;
  Instant paused_at_;
  Instant opens_at_;
};

}  // namespace weft
