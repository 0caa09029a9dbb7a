#include "core/transport/window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weft {
namespace {

constexpr float kLongestStep = 0.5F;
constexpr float kLeastResponsiveness = 0.1F;

float ticks(Duration duration, double factor = 1) {
  return static_cast<float>(static_cast<double>(duration.count()) * factor);
}

}  // namespace

WindowLaw::WindowLaw(const Settings& settings, const Timing& timing)
    : round_trip(ticks(timing.round_trip)),
      target_delay(ticks(timing.queue_unit, settings.tuning.target_delay)),
      target_rise(ticks(timing.queue_unit, settings.tuning.target_rise)),
      target_slope(ticks(timing.queue_unit, settings.tuning.target_slope)),
      gain(static_cast<float>(settings.tuning.window_gain) *
           std::max(round_trip / ticks(timing.queue_unit), 1.0F)),
      trim_cut(static_cast<float>(settings.tuning.trim_cut)),
      full_rate(round_trip / ticks(timing.packet)),
      largest(ticks(timing.feedback, settings.tuning.largest_window) / ticks(timing.packet)),
      incast_allowance(static_cast<float>(settings.tuning.incast_allowance) * full_rate),
      floor(static_cast<float>(settings.tuning.window_floor) * full_rate) {}

void Window::learn(Duration delay, Duration delay_in_all) {
  last_delay_ = ticks(delay);
  const float stretch = 1 + ticks(delay_in_all) / law_->round_trip;
  const float rate = std::min(size_ / (law_->full_rate * stretch), 1.0F);

  const float target = target_ + law_->target_rise * (1 - rate * rate);
  const float error = (target - last_delay_) / (law_->round_trip + last_delay_);
  if (error >= 0 && size_ == largest_) return;

  // Packets that left under a larger window all tell of one queue, and must not each halve it.
  if (error < 0 && size_ < 1 && !std::exchange(has_sent_since_cut_, false)) return;

  // A round trip brings one sample for each packet of the window, so this step changes the window
  // by the fraction gain * error in a round trip.
  const float step = std::clamp(law_->gain * error, -kLongestStep, kLongestStep) *
                     std::min(size_, 1.0F) * responsiveness();

  // Room that is not in use must go first, or the first cuts would change nothing.
  const float in_use = std::max(static_cast<float>(in_flight_ + 1), 2 * law_->full_rate);
  resize((error < 0 ? std::min(size_, in_use) : size_) + step);
}

void Window::shrink_for_trim() {
  resize(size_ - law_->trim_cut * std::min(size_, 1.0F));
}

void Window::shrink_for_loss() {
  resize(std::max(size_ - 1, std::min(size_, kSmall)));
}

void Window::start_among(int contenders, Random& random, Instant now) {
  if (law_->incast_allowance == 0) return;
  contenders_ = 0;
  follow_contenders(contenders);
  opens_at_ = size_ < 1 ? now + scaled(spacing(), random.unit()) : now;
}

void Window::follow_contenders(int contenders) {
  contenders = std::max(contenders, 1);
  if (contenders == contenders_ || law_->incast_allowance == 0) return;
  const float share = law_->incast_allowance / static_cast<float>(contenders);
  const float rescaled = size_ * static_cast<float>(contenders_) / static_cast<float>(contenders);
  const bool are_fewer = contenders < contenders_;
  set_floor(contenders);
  // Some of those counted may be idle, so room that delay has shown to be there is kept.
  const float among_many = are_fewer ? std::max(rescaled, share) : share;
  resize(contenders == 1 ? largest_ : among_many);
  contenders_ = contenders;
}

// A window below one packet hears only once in many round trips, and a full answer to news that old
// makes a big incast swing between trimming and an empty queue.
float Window::responsiveness() const {
  return std::clamp(size_, kLeastResponsiveness, 1.0F);
}

// The queue is taken to be a round trip long, as a slow sender's target is, until shown otherwise.
Duration Window::spacing() const {
  const float queue = law_->round_trip + responsiveness() * (last_delay_ - law_->round_trip);
  return Duration(static_cast<int64_t>((law_->round_trip + queue) / size_));
}

void Window::resize(float size) {
  size_ = std::clamp(size, smallest_, largest_);
  // A logarithm for every packet would be the dearest thing here.
  if (std::abs(size_ - size_at_retarget_) > size_ / 128) retarget();
}

void Window::retarget() {
  size_at_retarget_ = size_;
  const float slowness = std::log(law_->full_rate / size_);
  target_ = law_->target_delay + law_->target_slope * std::max(slowness, 0.0F);
}

}  // namespace weft
