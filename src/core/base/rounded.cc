#include "core/base/rounded.h"

#include <fmt/core.h>

#include <initializer_list>
#include <string_view>

namespace weft {
namespace {

struct ScaledUnit {
  std::string_view name;
  double scale;
};

std::string rounded(double value, std::initializer_list<ScaledUnit> units) {
  if (value < 0) return "-" + rounded(-value, units);
  const ScaledUnit* unit = units.begin();
  while (unit + 1 != units.end() && value < 0.9995 * unit->scale) ++unit;
  const double number = value / unit->scale;
  const int decimals = number >= 99.95 || number == 0 ? 0 : number >= 9.995 ? 1 : 2;
  return fmt::format("{:.{}f} {}", number, decimals, unit->name);
}

}  // namespace

std::string rounded_seconds(double seconds) {
  if (seconds == 0) return "0 s";
  return rounded(seconds, {{"s", 1}, {"ms", 1e-3}, {"us", 1e-6}, {"ns", 1e-9}});
}

std::string rounded_bytes(double bytes) {
  return rounded(bytes, {{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"B", 1}});
}

}  // namespace weft
