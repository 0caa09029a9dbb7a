// What authentication costs, and what the alternatives in OpenSSL would: journal/authentication.md.
#include <benchmark/benchmark.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "core/wire/codec.h"
#include "core/wire/ip_header.h"
#include "core/wire/word_sum.h"
#include "lab/network/transit.h"

namespace weft {
namespace {

constexpr NodeId kSender = NodeId::host(0);
constexpr NodeId kReceiver = NodeId::host(1);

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

void gmac(benchmark::State& state) {
  Gmac gmac;
  const std::vector<std::byte> bytes(state.range(0));
  for (auto _ : state) benchmark::DoNotOptimize(gmac.tag({}, {}, bytes));
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

Packet packet_of(const benchmark::State& state) {
  Packet packet{.segments = {{kReceiver}}, .source = kSender, .destination = kReceiver};
  packet.pad_to(state.range(0));
  return packet;
}

std::vector<std::byte> bytes_of(const Packet& packet, const FabricKey& key, uint64_t session) {
  const HeaderBytes header = Codec(KeyRing::of(key), kSender, session).encode_header(packet);
  std::vector<std::byte> bytes(header.begin(), header.end());
  bytes.resize(packet.size());
  return bytes;
}

void udp_checksum(benchmark::State& state) {
  const Packet packet = packet_of(state);
  HeaderBytes header{};
  for (auto _ : state) write_ip_and_udp(packet, header, sum_of_words(packet.body()));
}

void sender(benchmark::State& state) {
  Codec codec(KeyRing::of({}), kSender, 1);
  const Packet packet = packet_of(state);
  for (auto _ : state) benchmark::DoNotOptimize(codec.encode_header(packet));
}

// A slot of a tensor, for so many hosts in turn.
void sender_of_a_slot(benchmark::State& state, int receivers) {
  Codec codec(KeyRing::of({}), kSender, 1);
  const Packet owner = packet_of(state);
  Packet packet = owner;
  packet.payload = Payload::borrow(owner.payload.data());
  int turn = 0;
  for (auto _ : state) {
    packet.destination = NodeId::host(1 + turn++ % receivers);
    benchmark::DoNotOptimize(codec.encode_header(packet));
  }
}

void leaf(benchmark::State& state) {
  struct Unowned final : Block {
    void recycle() override {}
  } block;
  const std::vector<std::byte> bytes = bytes_of(packet_of(state), {}, 1);
  Packet packet;
  for (auto _ : state) {
    if (!parse_in_transit(bytes, &block, packet)) state.SkipWithError("dropped");
    benchmark::DoNotOptimize(header_in_transit(packet));
  }
}

// With two sessions in turn, as a forger may send them, every packet needs a key to be derived.
void receiver(benchmark::State& state, bool is_forged) {
  Codec codec(KeyRing::of({}), kReceiver, 0);
  const FabricKey key = is_forged ? FabricKey{}.derive("wrong") : FabricKey{};
  Packet packet = packet_of(state);
  const std::array bytes{bytes_of(packet, key, 1), bytes_of(packet, key, is_forged ? 2 : 1)};
  size_t count = 0;
  for (auto _ : state) {
    const Decoded outcome = codec.decode(bytes[count++ % 2], nullptr, packet);
    // A replay is known only after its tag has been checked, so it costs what a new packet does.
    if ((outcome == Decoded::kBadTag) != is_forged) state.SkipWithError("misjudged");
  }
}

void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(32)->Arg(4096)->Arg(8896);
}

BENCHMARK_CAPTURE(library_mac, hmac_sha256, {"HMAC", 32, "digest", "SHA256"})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, cmac, {"CMAC", 16, "cipher", "AES-128-CBC"})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, siphash, {"SIPHASH", 16})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, poly1305, {"POLY1305", 32})->Apply(sizes);
BENCHMARK_CAPTURE(library_mac, gmac, {"GMAC", 16, "cipher", "AES-128-GCM"})->Apply(sizes);
BENCHMARK(gmac)->Apply(sizes);
BENCHMARK(udp_checksum)->Apply(sizes);
BENCHMARK(sender)->Apply(sizes);
BENCHMARK_CAPTURE(sender_of_a_slot, to_one, 1)->Apply(sizes);
BENCHMARK_CAPTURE(sender_of_a_slot, to_a_row, 31)->Apply(sizes);
BENCHMARK(leaf)->Apply(sizes);
BENCHMARK_CAPTURE(receiver, genuine, false)->Apply(sizes);
BENCHMARK_CAPTURE(receiver, forged, true)->Apply(sizes);

}  // namespace
}  // namespace weft
