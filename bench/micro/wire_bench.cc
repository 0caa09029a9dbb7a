// What authentication costs, and what the alternatives in OpenSSL would: journal/authentication.md.
#include <benchmark/benchmark.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "core/wire/codec.h"

namespace weft {
namespace {

constexpr NodeId kSender = NodeId::host(0);

struct Candidate {
  const char* name;
  size_t key_bytes;
  const char* parameter = nullptr;
  const char* value = nullptr;
};

void library_mac(benchmark::State& state, Candidate candidate) {
  std::array<unsigned char, 64> key{1}, tag{};
  std::array<unsigned char, 12> nonce{};
  const std::vector<unsigned char> bytes(state.range(0), 7);
  EVP_MAC* mac = EVP_MAC_fetch(nullptr, candidate.name, nullptr);
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(mac);
  const std::array choice{
      OSSL_PARAM_construct_utf8_string(candidate.parameter, const_cast<char*>(candidate.value), 0),
      OSSL_PARAM_construct_end()};
  const std::array restart{OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_IV, nonce.data(), 12),
                           OSSL_PARAM_construct_end()};
  const std::string_view name = candidate.name;
  bool ok = EVP_MAC_init(context, key.data(), candidate.key_bytes, choice.data()) == 1;
  for (auto _ : state) {
    // Poly1305 insists on its key each time, and GMAC on its nonce.
    const bool rekey = name == "POLY1305";
    ok &= EVP_MAC_init(context, rekey ? key.data() : nullptr, rekey ? candidate.key_bytes : 0,
                       name == "GMAC" ? restart.data() : nullptr) == 1;
    ok &= EVP_MAC_update(context, bytes.data(), bytes.size()) == 1;
    size_t size = 0;
    ok &= EVP_MAC_final(context, tag.data(), &size, tag.size()) == 1;
  }
  if (!ok) state.SkipWithError("OpenSSL refused");
  state.SetBytesProcessed(state.iterations() * state.range(0));
  EVP_MAC_CTX_free(context);
  EVP_MAC_free(mac);
}

void header_tag(benchmark::State& state) {
  Authenticator authenticator(FabricKey{});
  Authenticator::Words words{};
  for (auto _ : state) words[0] = authenticator.tag(words);
}

void payload_tag(benchmark::State& state) {
  Authenticator authenticator(FabricKey{});
  const std::vector<std::byte> bytes(state.range(0));
  for (auto _ : state) benchmark::DoNotOptimize(authenticator.tag({}, bytes));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

// One node's whole work on one full packet.
void codec(benchmark::State& state, NodeId node, bool receives, bool sends) {
  Codec codec(FabricKey{});
  Packet packet{.source = kSender, .length = 4096};
  packet.payload = Payload::copy_of(std::vector<std::byte>(packet.length));
  std::vector<std::byte> datagram(packet.size());
  codec.encode(packet, kSender, datagram);
  std::array<std::byte, kLongestPrefix> prefix;
  for (auto _ : state) {
    std::span<const std::byte> rest = datagram;
    if (receives) benchmark::DoNotOptimize(codec.decode(rest, nullptr, node, packet));
    if (sends) benchmark::DoNotOptimize(codec.encode_prefix(packet, node, prefix));
  }
}

void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(32)->Arg(4096);
}

BENCHMARK_CAPTURE(library_mac, hmac_sha256, {"HMAC", 32, "digest", "SHA256"})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, cmac, {"CMAC", 16, "cipher", "AES-128-CBC"})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, siphash, {"SIPHASH", 16})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, poly1305, {"POLY1305", 32})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, gmac, {"GMAC", 16, "cipher", "AES-128-GCM"})->Apply(sizes);
BENCHMARK(header_tag);
BENCHMARK(payload_tag)->Apply(sizes);
BENCHMARK_CAPTURE(codec, sender, kSender, false, true);
BENCHMARK_CAPTURE(codec, leaf, NodeId::leaf(0), true, true);
BENCHMARK_CAPTURE(codec, receiver, NodeId::host(1), true, false);

}  // namespace
}  // namespace weft
