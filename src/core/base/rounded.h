#pragma once

#include <string>

namespace weft {

// Three digits, for people: "1.07 s", "16.8 MB".
std::string rounded_seconds(double seconds);
std::string rounded_bytes(double bytes);

}  // namespace weft
