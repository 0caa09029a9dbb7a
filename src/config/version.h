#pragma once

#include <string>
#include <string_view>

namespace weft {

// Such as "0.2.0".
std::string release();

// What a program prints for --version, such as "weftd 0.2.0".
std::string version_line(std::string_view program);

}  // namespace weft
