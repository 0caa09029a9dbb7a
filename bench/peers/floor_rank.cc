// One of two ranks that sum over UDP with tags and no protocol: the least that sockets cost. Each
// sends its whole input, which between two is as many bytes as a ring sends.
// Usage: floor_rank DIR BYTES STEPS RANK ADDRESS PEER THREADS PAYLOAD
#include <netinet/udp.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <thread>
#include <vector>

#include "core/collective/quick_sum.h"
#include "core/wire/bytes.h"
#include "core/wire/codec.h"
#include "io/cores.h"
#include "io/udp_socket.h"
#include "steps.h"
#include "tensor_memory.h"

namespace weft {
namespace {

constexpr size_t kMessageBytes = 65400;
constexpr size_t kWindowBytes = 512 << 10;  // How far sending may be ahead of receiving.
constexpr int kFirstPort = 19000;

class Exchange {
 public:
  Exchange(const Address& local, const Address& peer, size_t payload)
      : socket_(std::move(*open_udp_socket(local, kLinkBufferBytes))),
        payload_(payload),
        each_(sizeof(OwnHeaderBytes) + payload),
        headers_(std::min<size_t>(64, kMessageBytes / each_)) {
    WEFT_CHECK(connect(socket_.get(), peer.raw(), peer.size()) == 0);
    set_socket_option(socket_, SOL_UDP, UDP_SEGMENT, static_cast<int>(each_));
    set_socket_option(socket_, SOL_UDP, UDP_GRO, 1);
    gmac_.set_key({});
  }

  void sum(const float* input, float* output, size_t count) {
    input_ = std::as_bytes(std::span(input, count));
    output_ = reinterpret_cast<std::byte*>(output);
    for (sent_ = received_ = 0; std::min(sent_, received_) < input_.size();) {
      if (sent_ < std::min(input_.size(), received_ + kWindowBytes)) send_message();
      if (received_ < sent_) receive_message();
    }
    finish_streaming();
  }

 private:
  // The offset is the nonce, so a lost packet shows as a wrong tag.
  Tag tag_of(size_t offset, std::span<const std::byte> body, const std::byte* upcoming = nullptr) {
    Gmac::Nonce nonce{};
    store(offset, nonce.data());
    return gmac_.tag(nonce, OwnHeaderBytes{}, body, {upcoming});
  }

  void send_message() {
    pieces_.clear();
    for (OwnHeaderBytes& header : headers_) {
      const std::span body = input_.subspan(sent_, std::min(payload_, input_.size() - sent_));
      if (body.empty()) break;
      store(tag_of(sent_, body, body.data() + body.size()), header.data());
      pieces_.push_back({header.data(), header.size()});
      pieces_.push_back({const_cast<std::byte*>(body.data()), body.size()});
      sent_ += body.size();
    }
    WEFT_CHECK(writev(socket_.get(), pieces_.data(), static_cast<int>(pieces_.size())) > 0);
  }

  void receive_message() {
    const ssize_t size = recv(socket_.get(), room_.data(), room_.size(), 0);
    for (std::span rest(room_.data(), std::max<ssize_t>(size, 0)); !rest.empty();) {
      const std::span packet = rest.first(std::min(each_, rest.size()));
      const std::span body = packet.subspan(sizeof(OwnHeaderBytes));
      WEFT_CHECK(load<Tag>(packet.data()) == tag_of(received_, body));
      add(body);
      received_ += body.size();
      rest = rest.subspan(packet.size());
    }
  }

  void add(std::span<const std::byte> body) {
    const QuickSum sum{Element::kFloat32, Reduction::kSum};
    const std::array<Partial, 2> both{{{body.data()}, {&input_[received_]}}};
    const Stores stores = input_.size() > kWindowBytes ? Stores::kStreaming : Stores::kCached;
    std::byte* const to = output_ + received_;
    if (sum(both, to, body.size(), stores)) return;
    reduce(sum.element, sum.reduction, to, both[0].bytes, both[1].bytes, body.size());
  }

  Descriptor socket_;
  size_t payload_;
  size_t each_;
  Gmac gmac_;
  std::vector<OwnHeaderBytes> headers_;
  std::vector<iovec> pieces_;
  std::vector<std::byte> room_ = std::vector<std::byte>(UINT16_MAX);
  std::span<const std::byte> input_;
  std::byte* output_ = nullptr;
  size_t sent_ = 0;
  size_t received_ = 0;
};

// A packet for a socket that is not there yet would be lost.
void meet_peer(const std::string& dir, int rank) {
  std::filesystem::create_directory(dir + "/ready" + std::to_string(rank));
  while (!std::filesystem::exists(dir + "/ready" + std::to_string(1 - rank))) {
    std::this_thread::yield();
  }
}

void run(char** argv) {
  const std::string dir = argv[1];
  const size_t count = std::stoul(argv[2]) / sizeof(float);
  const int rank = std::stoi(argv[4]);
  const int threads = count * sizeof(float) > kWindowBytes ? std::stoi(argv[7]) : 1;
  std::vector<Exchange> exchanges;
  exchanges.reserve(threads);
  for (int port = kFirstPort; port < kFirstPort + threads; ++port) {
    exchanges.emplace_back(*Address::resolve(argv[5], port), *Address::resolve(argv[6], port),
                           std::stoul(argv[8]));
  }
  meet_peer(dir, rank);

  auto* const input = reinterpret_cast<float*>(tensor_memory(count * sizeof(float)));
  auto* const output = reinterpret_cast<float*>(tensor_memory(count * sizeof(float)));
  const auto sum_part = [&](int part) {
    const size_t first = count * part / threads;
    if (threads > 1) confine_thread({part, threads});
    exchanges[part].sum(input + first, output + first, count * (part + 1) / threads - first);
  };
  float token = 0;
  run_steps(
      rank, 2, std::stoi(argv[3]), dir, input, output, count,
      [&] { exchanges[0].sum(&token, &token, 1); },
      [&] {
        std::vector<std::jthread> others;
        for (int part = 1; part < threads; ++part) {
          const Unconfined unconfined;
          others.emplace_back(sum_part, part);
        }
        sum_part(0);
      });
}

}  // namespace
}  // namespace weft

int main(int argc, char** argv) {
  if (argc != 9) return 2;
  weft::run(argv);
}
