#include "core/base/protocol.h"

namespace weft {

// docs/protocol.md, "Versions", says when and how to change these.
ProtocolRange spoken_protocols() {
  return {.oldest = 5, .newest = 5};
}

}  // namespace weft
