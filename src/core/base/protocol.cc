#include "core/base/protocol.h"

namespace weft {

// docs/protocol.md, "Versions", says when and how to change these.
ProtocolRange spoken_protocols() {
  return {.oldest = 3, .newest = 3};
}

}  // namespace weft
