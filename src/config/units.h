#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "core/base/rate.h"
#include "core/base/result.h"
#include "core/base/rounded.h"
#include "core/base/time.h"

// Quantities as people write them, in files and on the command line.
namespace weft {

Result<int64_t> parse_size(std::string_view text);       // "64MiB", "3GB"
Result<Rate> parse_rate(std::string_view text);          // "250Mbps"
Result<Duration> parse_duration(std::string_view text);  // "1500ms"

// Exact: the parsers give the same value back.
std::string format_size(int64_t bytes);
std::string format_rate(Rate rate);
std::string format_duration(Duration duration);

}  // namespace weft
