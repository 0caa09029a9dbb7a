#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "core/base/random.h"
#include "core/base/relaxed.h"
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

  // Where switches hash, no count of links gives a host a share to pace itself to, and an overflow
  // loses control packets too. So a window keeps closer to what is in flight: it grows only while
  // half of it is used, and loses more of the rest when a buffer is nearly full.
  bool is_hashed;
  float nearly_full;    // A delay, in ticks.
  float least_packets;  // Such paths meet by chance, and that must not shrink a window far.
};

// Limits the packets that one host has in flight through one kind of queue.
//
// It steers that queue's delay to a target, and the slower the sender, the higher its
// target. Senders who share a queue see one delay, so they can all be at rest only at equal
// rates: the shares become fair without any sawtooth.
//
// Each of a host's lanes has a Window, and they share its State. Were it divided among them, each
// would have under a packet for each of many peers, and could not use what the others leave.
class Window {
 public:
  // Lanes on different threads may undo each other's steps, which the next delays make good. Only
  // the count of packets is exact.
  struct State {
    Relaxed<float> size;
    Relaxed<int> in_flight;  // Of all lanes, if there are several.
    Relaxed<double> most_contenders = 2;
    Relaxed<int> contenders = 1;
    Relaxed<float> target_scale = 1;
    Relaxed<float> last_delay;
    Relaxed<int> receipts_until_growth;
    Relaxed<bool> has_sent_since_cut;
    Relaxed<Instant> paced_at;
    Relaxed<Instant> paced_until;
  };

  // It may grow to `scale` times the law's largest.
  Window(const WindowLaw& law, float scale, double most_contenders)
      : law_(&law), scale_(scale), own_state_{largest()} {
    set_floor(most_contenders);
    retarget();
  }

  // Before any other call. `state` starts as a copy of some lane's state(), and must outlive this.
  void share(State& state, int lanes) {
    shared_state_ = &state;
    lanes_ = lanes;
  }
  const State& state() const { return lanes_ > 1 ? *shared_state_ : own_state_; }

  // At most this many senders share a link of this queue. Among very slow senders the targets
  // hardly differ, so chance could starve one; a floor well under its fair share prevents that.
  void set_floor(double contenders) { shared().most_contenders.set(std::max(contenders, 2.0)); }

  // A window of a packet or two cannot be clocked by acknowledgements alone, and is paced as well.
  bool is_small() const { return size() < kSmall; }

  // kNever until an acknowledgement to this lane makes room. A pause goes by the last delay that
  // was heard of, and may far outlast that queue. So each sender says how long a one it can afford.
  Instant opens_at(Duration longest_pause = Duration::max()) const {
    const auto capped = [&](Instant from, Instant until) {
      return from + std::min(until - from, longest_pause);
    };
    const bool is_full = static_cast<float>(in_flight_on_all_lanes()) >= size();
    Instant at = is_full ? kNever : capped(*state().paced_at, *state().paced_until);
    if (lanes_ > 1 && static_cast<float>(in_flight_) < reserve()) {
      at = std::min(at, capped(sent_at_, reserve_opens_at()));
    }
    return std::max(at, capped(sent_at_, paused_until_));
  }

  // Senders with equal spacings would keep for good whatever bunches they began in, and overflow
  // the queue once in each period. So the spacing of a window under one packet is drawn at random.
  void packet_sent(Random& random, Instant now) {
    add_in_flight(1);
    const float size = this->size();
    const double part = size < 1 ? kLeastSpacing + 2 * (1 - kLeastSpacing) * random.unit() : 1;
    pace(now, size < kSmall ? scaled(spacing(), part) : Duration());
    shared().has_sent_since_cut.set(size < 1);
  }

  // For this lane, until its next packet.
  void pause_until(Instant time) { paused_until_ = std::max(paused_until_, time); }

  // This lane's.
  void add_in_flight(int packets) {
    in_flight_ += packets;
    if (lanes_ > 1 && packets != 0) shared().in_flight.add(packets);
  }
  int in_flight() const { return in_flight_; }
  bool is_idle() const { return in_flight_ == 0; }

  // How many may be in flight, and how many more this lane may send.
  int packets() const { return static_cast<int>(std::ceil(size())); }
  int room() const {
    return std::max(packets() - in_flight_on_all_lanes(),
                    static_cast<int>(std::ceil(reserve())) - in_flight_);
  }

  // What each of so many packets met in this queue, and in all three. A sender that can use only
  // part of the planes counts as that much slower, and so gets a larger share of each that is left.
  void learn(Duration delay, Duration delay_in_all, int packets = 1, float part_of_planes = 1);

  // With a shallow buffer, delay cannot grow enough to show how far over the window is. The
  // window also stops growing for a while, or growth and cuts would balance at a steady loss.
  void shrink_for_drop(int packets = 1);
  void halve() { resize(size() / 2); }

  // For the last hop, whose receiver says how many senders it has. Delay would tell the same, but
  // only after filling the queue when they come, and after idling the link when they go.
  void start_among(int contenders, Random& random, Instant now);
  void follow_contenders(int contenders);

 private:
  static constexpr float kSmall = 4;
  static constexpr float kReserved = 0.25F;  // The part of the window that is divided among lanes.
  static constexpr double kLeastSpacing = 0.5;  // As a part of the mean.

  State& shared() { return lanes_ > 1 ? *shared_state_ : own_state_; }
  float size() const { return *state().size; }
  int in_flight_on_all_lanes() const { return lanes_ > 1 ? *state().in_flight : in_flight_; }

  // No lane is woken when another makes room, and one that is quicker could keep it all. So each
  // may have this many packets in flight however full the window is, and is paced if that is under
  // one.
  float reserve() const { return size() * kReserved / static_cast<float>(lanes_); }
  Instant reserve_opens_at() const {
    return sent_at_ + (reserve() < 1 ? scaled(spacing(), size() / reserve()) : Duration());
  }

  // Neither bound is stored, since the law changes with the measured round trip.
  float largest() const { return scale_ * law_->largest; }
  float smallest() const {
    const auto share = static_cast<float>(law_->floor / *state().most_contenders);
    return std::min(std::max(share, law_->least_packets / static_cast<float>(*state().contenders)),
                    largest());
  }
  void pace(Instant now, Duration pause) {
    sent_at_ = paused_until_ = now;
    shared().paced_at.set(now);
    shared().paced_until.set(now + pause);
  }
  void share_among(int contenders, int before);
  float responsiveness() const;
  Duration spacing() const;
  void resize(float size);
  void retarget();

  const WindowLaw* law_;
  State* shared_state_ = nullptr;
  int lanes_ = 1;
  float scale_;
  State own_state_;
  float target_ = 0;
  float size_at_retarget_ = 0;
  int in_flight_ = 0;
  Instant sent_at_;
  Instant paused_until_;
};

}  // namespace weft
