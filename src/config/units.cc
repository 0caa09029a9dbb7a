#include "config/units.h"

#include <fmt/core.h>

#include <charconv>
#include <cmath>
#include <span>

#include "core/base/invalid.h"
#include "core/base/text.h"

namespace weft {
namespace {

struct Unit {
  std::string_view name;
  double scale;
};

// Largest first, which is the order in which printing tries them.
constexpr Unit kSizeUnits[] = {{"GiB", 1 << 30}, {"GB", 1e9}, {"MiB", 1 << 20}, {"MB", 1e6},
                               {"KiB", 1 << 10}, {"KB", 1e3}, {"B", 1}};
constexpr Unit kRateUnits[] = {{"Gbps", 1e9}, {"Mbps", 1e6}};
constexpr Unit kTimeUnits[] = {{"s", 1e9}, {"ms", 1e6}, {"us", 1e3}, {"ns", 1}};

constexpr double kMostBytes = 0x1p47;
constexpr double kMostBitsPerSecond = 1e14;
constexpr double kLeastBitsPerSecond = 1e3;
constexpr double kMostNanoseconds = 1e16;  // Leaves room to add many in a Duration.

Result<double> parse_quantity(std::string_view text, std::span<const Unit> units, double most,
                              std::string_view example) {
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  const bool is_number = error == std::errc() && std::isfinite(number) && !std::signbit(number);
  std::string names;
  for (const Unit& unit : units) {
    if (is_number && trimmed({stop, end}) == unit.name) {
      if (number * unit.scale <= most) return number * unit.scale;
      return invalid("\"{}\" is too large; write at most {:.0f}{}", text, most / units[0].scale,
                     units[0].name);
    }
    names = fmt::format(" {}{}", unit.name, names);
  }
  return invalid("cannot read \"{}\"; write a number and one of{}, such as \"{}\"", text, names,
                 example);
}

std::string format_quantity(double value, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (std::fmod(value, unit.scale) == 0) {
      return fmt::format("{:.0f}{}", value / unit.scale,
                         value == 0 ? units.back().name : unit.name);
    }
  }
  std::string digits = fmt::format("{:.6f}", value / units.back().scale);
  digits.erase(digits.find_last_not_of('0') + 1);
  if (digits.ends_with('.')) digits.pop_back();
  return digits + std::string(units.back().name);
}

}  // namespace

Result<int64_t> parse_size(std::string_view text) {
  const Result<double> bytes = parse_quantity(text, kSizeUnits, kMostBytes, "64MiB");
  if (!bytes) return bytes.error();
  return static_cast<int64_t>(std::llround(*bytes));
}

Result<Rate> parse_rate(std::string_view text) {
  const Result<double> bits = parse_quantity(text, kRateUnits, kMostBitsPerSecond, "250Mbps");
  if (!bits) return bits.error();
  if (*bits < kLeastBitsPerSecond) {
    return invalid("\"{}\" is too slow for a link; write at least 0.001Mbps", text);
  }
  return Rate::from_bits_per_second(std::round(*bits));
}

Result<Duration> parse_duration(std::string_view text) {
  const Result<double> nanoseconds = parse_quantity(text, kTimeUnits, kMostNanoseconds, "1500ms");
  if (!nanoseconds) return nanoseconds.error();
  return std::chrono::round<Duration>(std::chrono::duration<double, std::nano>(*nanoseconds));
}

std::string format_size(int64_t bytes) {
  return format_quantity(static_cast<double>(bytes), kSizeUnits);
}

std::string format_rate(Rate rate) {
  return format_quantity(rate.bits_per_second(), kRateUnits);
}

std::string format_duration(Duration duration) {
  return format_quantity(std::chrono::duration<double, std::nano>(duration).count(), kTimeUnits);
}

}  // namespace weft
