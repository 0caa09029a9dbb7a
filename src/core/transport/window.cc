#include "core/transport/window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weft {
namespace {

constexpr float kMostBuffers = 16;  // As one does on a link at a sixteenth of its rate.
constexpr float kLongestStep = 0.5F;
constexpr float kLeastResponsiveness = 0.14F;

// A cut takes a window's unused room first, but leaves this many times what would fill its share.
constexpr float kRoomKept = 2;
constexpr float kRoomKeptIfNearlyFull = 0.5F;

// So many meet in a queue by chance. Hosts that share a link must not fill its buffer with them.
constexpr float kPacketsBeyondChance = 32;
constexpr float kHostsInABuffer = 8;

float ticks(Duration duration, double factor = 1) {
  return static_cast<float>(static_cast<double>(duration.count()) * factor);
}

}  // namespace

WindowLaw::WindowLaw(const Settings& settings, const Timing& timing)
    : round_trip(ticks(timing.round_trip)),
      target_delay(ticks(timing.queue_unit, settings.target_delay())),
      target_rise(ticks(timing.queue_unit, settings.tuning.target_rise)),
      target_slope(ticks(timing.queue_unit, settings.tuning.target_slope)),
      gain(static_cast<float>(settings.tuning.window_gain) *
           std::max(round_trip / ticks(timing.queue_unit), 1.0F)),
      drop_cut(static_cast<float>(settings.tuning.drop_cut)),
      drop_pause(static_cast<int>(settings.tuning.drop_pause)),
      full_rate(round_trip / ticks(timing.packet)),
      largest(
          std::min(ticks(timing.feedback, settings.tuning.largest_window) / ticks(timing.packet),
                   static_cast<float>(settings.tuning.most_packets))),
      incast_allowance(static_cast<float>(settings.tuning.incast_allowance) * full_rate),
      incast_target(static_cast<float>(settings.tuning.incast_target)),
      buffer(ticks(timing.full_queue) / ticks(timing.packet)),
      floor(static_cast<float>(settings.tuning.window_floor) * full_rate),
      is_hashed(settings.shape.is_hashed()),
      nearly_full(is_hashed ? ticks(timing.full_queue, 0.5) : INFINITY),
      least_packets(is_hashed ? std::min(kPacketsBeyondChance, buffer / kHostsInABuffer) : 0) {}

void Window::learn(Duration delay, Duration delay_in_all, int packets, float part_of_planes) {
  State& state = shared();
  retarget();  // Another lane may have changed the size.
  const float size = *state.size;
  state.last_delay.set(ticks(delay));
  const float stretch = 1 + ticks(delay_in_all) / law_->round_trip;
  const float rate = part_of_planes * std::min(size / (law_->full_rate * stretch), 1.0F);

  const float target = *state.target_scale * (target_ + law_->target_rise * (1 - rate * rate));
  const float error = (target - ticks(delay)) / (law_->round_trip + ticks(delay));
  const int receipts_until_growth = std::max(*state.receipts_until_growth - packets, 0);
  state.receipts_until_growth.set(receipts_until_growth);
  if (error >= 0 && (size >= largest() || receipts_until_growth > 0)) return;
  if (error >= 0 && law_->is_hashed &&
      2 * static_cast<float>(in_flight_on_all_lanes() + packets) < size) {
    return;
  }

  // Packets that left under a larger window all tell of one queue, and must not each halve it.
  if (error < 0 && size < 1) {
    if (!*state.has_sent_since_cut) return;
    state.has_sent_since_cut.set(false);
  }

  // A round trip brings one sample for each packet of the window, so this step changes the window
  // by the fraction gain * error in a round trip.
  const float step = std::clamp(law_->gain * error, -kLongestStep, kLongestStep) *
                     std::min(size, 1.0F) * responsiveness();

  // Room that is not in use must go first, or the first cuts would change nothing. Among many
  // senders, it would take milliseconds of overload to use it up.
  const float kept = ticks(delay) > law_->nearly_full ? kRoomKeptIfNearlyFull : kRoomKept;
  const float in_use = std::max(static_cast<float>(in_flight_on_all_lanes() + 1),
                                kept * law_->full_rate / static_cast<float>(*state.contenders));
  resize((error < 0 ? std::min(size, in_use) : size) + static_cast<float>(packets) * step);
}

void Window::shrink_for_drop(int packets) {
  shared().receipts_until_growth.set(law_->drop_pause);
  resize(size() - static_cast<float>(packets) * law_->drop_cut * std::min(size(), 1.0F));
}

void Window::start_among(int contenders, Random& random, Instant now) {
  if (law_->incast_allowance == 0) return;
  sent_at_ = paused_until_ = now;
  if (in_flight_on_all_lanes() > 0) return;
  share_among(std::max(contenders, 1), 0);
  pace(now, size() < 1 ? scaled(spacing(), random.unit()) : Duration());
}

void Window::follow_contenders(int contenders) {
  contenders = std::max(contenders, 1);
  const int before = *state().contenders;
  if (contenders != before && law_->incast_allowance != 0) share_among(contenders, before);
}

void Window::share_among(int contenders, int before) {
  const float share = law_->incast_allowance / static_cast<float>(contenders);
  const float rescaled = size() * static_cast<float>(before) / static_cast<float>(contenders);
  set_floor(contenders);

  // The packets of many senders arrive at random, and the queue swings far above its mean. A mean
  // near the top of the buffer could be held only by dropping packets all the time.
  shared().target_scale.set(
      std::max(law_->incast_target, 1 - static_cast<float>(contenders - 1) / law_->buffer));

  // Some of those counted may be idle, so room that delay has shown to be there is kept. Each of
  // the receiver's lanes counts for itself, and their small differences must not take it away.
  const bool keeps_room = contenders < (lanes_ > 1 ? 2 * before : before);
  resize(contenders == 1 ? largest() : std::max(keeps_room ? rescaled : 0, share));
  shared().contenders.set(contenders);
}

// A window below one packet hears only once in many round trips, and a full answer to news that old
// makes a big incast swing between drops and an empty queue.
float Window::responsiveness() const {
  return std::clamp(size(), kLeastResponsiveness, 1.0F);
}

// The queue is taken to be a round trip long, as a slow sender's target is, until shown otherwise.
Duration Window::spacing() const {
  // A packet that has waited out its receiver's pause tells of a queue that is no longer there.
  const float longest = kMostBuffers * law_->buffer * law_->round_trip / law_->full_rate;
  const float queue =
      law_->round_trip +
      responsiveness() * (std::min(*state().last_delay, longest) - law_->round_trip);
  return Duration(static_cast<int64_t>((law_->round_trip + queue) / size()));
}

void Window::resize(float size) {
  shared().size.set(std::clamp(size, smallest(), largest()));
  retarget();
}

void Window::retarget() {
  const float size = this->size();
  // A logarithm for every packet would be the dearest thing here.
  if (std::abs(size - size_at_retarget_) <= size / 128) return;
  size_at_retarget_ = size;
  const float slowness = std::log(law_->full_rate / size);
  target_ = law_->target_delay + law_->target_slope * std::max(slowness, 0.0F);
}

}  // namespace weft
