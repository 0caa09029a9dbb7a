#include "core/transport/window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weft {
namespace {

constexpr float kMostBuffers = 16;  // As one does on a link at a sixteenth of its rate.
constexpr float kLongestStep = 0.5F;
constexpr float kLeastResponsiveness = 0.14F;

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
      floor(static_cast<float>(settings.tuning.window_floor) * full_rate) {}

void Window::learn(Duration delay, Duration delay_in_all, int packets, float part_of_planes) {
  last_delay_ = ticks(delay);
  const float stretch = 1 + ticks(delay_in_all) / law_->round_trip;
  const float rate = part_of_planes * std::min(size_ / (law_->full_rate * stretch), 1.0F);

  const float target = target_scale_ * (target_ + law_->target_rise * (1 - rate * rate));
  const float error = (target - last_delay_) / (law_->round_trip + last_delay_);
  receipts_until_growth_ = std::max(receipts_until_growth_ - packets, 0);
  if (error >= 0 && (size_ >= largest() || receipts_until_growth_ > 0)) return;

  // Packets that left under a larger window all tell of one queue, and must not each halve it.
  if (error < 0 && size_ < 1 && !std::exchange(has_sent_since_cut_, false)) return;

  // A round trip brings one sample for each packet of the window, so this step changes the window
  // by the fraction gain * error in a round trip.
  const float step = std::clamp(law_->gain * error, -kLongestStep, kLongestStep) *
                     std::min(size_, 1.0F) * responsiveness();

  // Room that is not in use must go first, or the first cuts would change nothing. Among many
  // senders, it would take milliseconds of overload to use it up.
  const float in_use = std::max(static_cast<float>(in_flight_ + 1),
                                2 * law_->full_rate / static_cast<float>(contenders_));
  resize((error < 0 ? std::min(size_, in_use) : size_) + static_cast<float>(packets) * step);
}

void Window::shrink_for_drop(int packets) {
  receipts_until_growth_ = law_->drop_pause;
  resize(size_ - static_cast<float>(packets) * law_->drop_cut * std::min(size_, 1.0F));
}

void Window::start_among(int contenders, Random& random, Instant now) {
  if (law_->incast_allowance == 0) return;
  contenders_ = 0;
  follow_contenders(contenders);
  paused_at_ = now;
  opens_at_ = size_ < 1 ? now + scaled(spacing(), random.unit()) : now;
}

void Window::follow_contenders(int contenders) {
  contenders = std::max(contenders, 1);
  if (contenders == contenders_ || law_->incast_allowance == 0) return;
  const float share = law_->incast_allowance / static_cast<float>(contenders);
  const float rescaled = size_ * static_cast<float>(contenders_) / static_cast<float>(contenders);
  const bool are_fewer = contenders < contenders_;
  set_floor(contenders);

  // The packets of many senders arrive at random, and the queue swings far above its mean. A mean
  // near the top of the buffer could be held only by dropping packets all the time.
  target_scale_ =
      std::max(law_->incast_target, 1 - static_cast<float>(contenders - 1) / law_->buffer);

  // Some of those counted may be idle, so room that delay has shown to be there is kept.
  const float among_many = are_fewer ? std::max(rescaled, share) : share;
  resize(contenders == 1 ? largest() : among_many);
  contenders_ = contenders;
}

// A window below one packet hears only once in many round trips, and a full answer to news that old
// makes a big incast swing between drops and an empty queue.
float Window::responsiveness() const {
  return std::clamp(size_, kLeastResponsiveness, 1.0F);
}

// The queue is taken to be a round trip long, as a slow sender's target is, until shown otherwise.
Duration Window::spacing() const {
  // A packet that has waited out its receiver's pause tells of a queue that is no longer there.
  const float longest = kMostBuffers * law_->buffer * law_->round_trip / law_->full_rate;
  const float queue =
      law_->round_trip + responsiveness() * (std::min(last_delay_, longest) - law_->round_trip);
  return Duration(static_cast<int64_t>((law_->round_trip + queue) / size_));
}

void Window::resize(float size) {
  size_ = std::clamp(size, smallest(), largest());
  // A logarithm for every packet would be the dearest thing here.
  if (std::abs(size_ - size_at_retarget_) > size_ / 128) retarget();
}

void Window::retarget() {
  size_at_retarget_ = size_;
  const float slowness = std::log(law_->full_rate / size_);
  target_ = law_->target_delay + law_->target_slope * std::max(slowness, 0.0F);
}

}  // namespace weft
