#include "core/base/protocol.h"

namespace weft {

// docs/protocol.md, "Versions", says when and how to change these.
ProtocolRange spoken_protocols() {
  return {.oldest = 4, .newest = 4};
}

}  // namespace weft
