// Linked in place of src/core/base/protocol.cc. TEST_PROTOCOLS=34 makes a program speak 3 to 4.
#include <cstdlib>

#include "core/base/check.h"
#include "core/base/protocol.h"

namespace weft {

ProtocolRange spoken_protocols() {
  const char* const digits = getenv("TEST_PROTOCOLS");
  WEFT_CHECK(digits != nullptr);
  return {static_cast<uint8_t>(digits[0] - '0'), static_cast<uint8_t>(digits[1] - '0')};
}

}  // namespace weft
