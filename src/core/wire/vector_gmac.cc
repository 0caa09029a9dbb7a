#include "core/wire/gmac_engine.h"

#ifdef WEFT_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>

namespace weft {
namespace {

// The library's table of functions for this processor, or null if they would be no faster than
// OpenSSL's. Those that we call keep no state in it, so all threads share one.
const IMB_MGR* vector_functions() {
  static const IMB_MGR* const kFunctions = []() -> const IMB_MGR* {
    if (!__builtin_cpu_supports("avx512f") || !__builtin_cpu_supports("vpclmulqdq")) return nullptr;
    IMB_MGR* manager = alloc_mb_mgr(0);
    if (manager == nullptr) return nullptr;
    init_mb_mgr_auto(manager, nullptr);
    if (imb_get_errno(manager) == 0) return manager;
    free_mb_mgr(manager);
    return nullptr;
  }();
  return kFunctions;
}

const uint8_t* raw(std::span<const std::byte> bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

class VectorGmac final : public Gmac::Engine {
 public:
  explicit VectorGmac(const IMB_MGR* functions) : functions_(functions) {}
  ~VectorGmac() override { imb_clear_mem(&key_, sizeof(key_)); }

  void set_key(const AesBlock& key) override { IMB_AES128_GCM_PRE(functions_, key.data(), &key_); }

  Tag tag(const Gmac::Nonce& nonce, std::span<const std::byte> header,
          std::span<const std::byte> body) override {
    gcm_context_data context;
    IMB_AES128_GMAC_INIT(functions_, &key_, &context, raw(nonce), nonce.size());
    for (const std::span part : {header, body}) {
      if (part.empty()) continue;
      IMB_AES128_GMAC_UPDATE(functions_, &key_, &context, raw(part), part.size());
    }
    Tag tag;
    IMB_AES128_GMAC_FINALIZE(functions_, &key_, &context, reinterpret_cast<uint8_t*>(tag.data()),
                             tag.size());
    return tag;
  }

 private:
  const IMB_MGR* functions_;
  alignas(64) gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<Gmac::Engine> make_vector_gmac() {
  const IMB_MGR* functions = vector_functions();
  return functions != nullptr ? std::make_unique<VectorGmac>(functions) : nullptr;
}

}  // namespace weft

#else

std::unique_ptr<weft::Gmac::Engine> weft::make_vector_gmac() {
  return nullptr;
}

#endif
