#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace weft {

// Names a call to operators, on all its hosts alike.
struct CallKey {
  uint64_t group = 0;
  uint64_t sequence = 0;  // See folded().

  template <typename Message>
  static CallKey in(const Message& message) {
    return {message.group(), message.sequence()};
  }

  template <typename Message>
  void write_to(Message& message) const {
    message.set_group(group);
    message.set_sequence(sequence);
  }

  // Such as "3fa9c04e5b21d877:41".
  std::string name() const;
  static std::optional<CallKey> parse(std::string_view name);

  auto operator<=>(const CallKey&) const = default;
};

// The most calls that a host is asked about by name in one poll. Their accounts fit one datagram.
inline constexpr int kMostCallsAsked = 16;

// A time that another node has sent, made safe to compute with.
constexpr double sound_seconds(float seconds) {
  constexpr float kYear = 3.2e7;
  return seconds > 0 ? std::min(seconds, kYear) : 0;
}

// Whether so much delay is worth an operator's notice, in a call that took so long.
constexpr bool is_notable_delay(double delay_seconds, double seconds) {
  return delay_seconds >= 0.01 && delay_seconds >= 0.3 * seconds;
}

}  // namespace weft
