#pragma once

#include <string_view>

// The files of web/, built into the program.

namespace weft {

extern const std::string_view kPageHtml;
extern const std::string_view kPageStyle;
extern const std::string_view kPageScript;
extern const std::string_view kExplainScript;

}  // namespace weft
