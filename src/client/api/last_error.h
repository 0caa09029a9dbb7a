#pragma once

#include <string_view>

namespace weft::clients {

// The message of this thread's last failure. Both work in exit handlers and in any destructor.
const char* last_error() noexcept;
void set_last_error(std::string_view message) noexcept;

}  // namespace weft::clients
