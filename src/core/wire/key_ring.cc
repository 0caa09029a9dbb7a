#include "core/wire/key_ring.h"

#include <fmt/core.h>

#include <sstream>

namespace weft {
namespace {

constexpr std::string_view kLastLine = "switches";

}  // namespace

std::vector<int> KeyRing::numbers() const {
  std::vector<int> in_use;
  for (int step = 0; step < kNumbers; ++step) {
    const int number = (sending + step) % kNumbers;
    if (accepted[number]) in_use.push_back(number);
  }
  return in_use;
}

std::optional<KeyRing> KeyRing::parse(std::string_view text) {
  if (const std::optional<FabricKey> key = FabricKey::parse(text)) return of(*key);
  KeyRing ring;
  std::istringstream words{std::string(text)};
  for (std::string name, digits; words >> name >> digits;) {
    const std::optional<FabricKey> key = FabricKey::parse(digits);
    const bool is_first = !ring.accepted[ring.sending];
    if (key && name == kLastLine && !is_first) {
      ring.switch_secret = *key;
      return words >> name ? std::nullopt : std::optional(ring);
    }
    const int number = name[0] - '0';
    if (!key || name.size() != 1 || number < 0 || number >= kNumbers) break;
    if (is_first) ring.sending = static_cast<uint8_t>(number);
    ring.accepted[number] = key;
  }
  return std::nullopt;
}

std::string KeyRing::to_text() const {
  std::string text;
  for (const int number : numbers()) {
    text += fmt::format("{} {}\n", number, accepted[number]->to_text());
  }
  return text + fmt::format("{} {}\n", kLastLine, switch_secret.to_text());
}

std::string KeyRing::fingerprint() const {
  std::string text;
  for (const int number : numbers()) {
    if (!text.empty()) text += '+';
    text += accepted[number]->derive(fmt::format("fingerprint {}", number)).to_text().substr(0, 8);
  }
  return text;
}

KeyRing KeyRing::rotated(const FabricKey& fresh) const {
  KeyRing next = *this;
  const auto following = static_cast<uint8_t>((sending + 1) % kNumbers);
  if (!is_rotating()) {
    next.accepted[following] = fresh;
  } else if (accepted[following]) {
    next.sending = following;
  } else {
    next.accepted = {};
    next.accepted[sending] = accepted[sending];
  }
  return next;
}

bool KeyRing::is_or_follows(std::string_view other) const {
  const std::string own = fingerprint();
  if (other == own) return true;
  if (!is_rotating()) return other.starts_with(own + "+");
  const std::string sent = own.substr(0, own.find('+'));
  const bool is_first_step = accepted[(sending + 1) % kNumbers].has_value();
  return other == (is_first_step ? sent : own.substr(sent.size() + 1) + "+" + sent);
}

bool KeyRing::is_rotating() const {
  return numbers().size() > 1;
}

}  // namespace weft
