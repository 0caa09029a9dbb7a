#if defined(__x86_64__)

#define WEFT_GMAC_TARGET "aes,pclmul,ssse3"
#include "core/wire/gmac/clmul_gmac.h"

namespace weft {

std::unique_ptr<Gmac::Engine> make_gmac_128() {
  return std::make_unique<ClmulGmac<OneBlock>>();
}

}  // namespace weft

#endif
