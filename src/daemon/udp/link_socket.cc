#include "daemon/udp/link_socket.h"

#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "daemon/udp/datagram.h"
#include "io/udp_socket.h"

namespace weft {
namespace {

constexpr size_t kMostInBatch = 256;  // Packets in one system call.
constexpr size_t kMostSegments = 64;  // The kernel's limit for GSO.
constexpr int kLeastMtu = 576;        // What every IPv4 host must accept.

bool set_option(const Descriptor& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

// Lays frames out for one sendmmsg() without copying them. Frames are bundled in datagrams, and a
// run of equal datagrams becomes one message, which the kernel cuts up as late as it can.
class Batch {
 public:
  // `segment_limit` is the longest datagram that may share a message.
  void add_datagram(std::span<const Frame> frames, Instant now, size_t segment_limit) {
    const size_t first_piece = piece_count_;
    std::byte* const framing = framing_.data() + framing_size_;
    size_t size = 0;
    for (const Frame& frame : frames) {
      size += add_piece(frame.header.data(), frame.header.size());
      size += add_piece(frame.body.data(), frame.body_size);
      add_framing(datagram::marker(frame.size(), now - frame.arrival));
    }
    add_framing(datagram::footer(now, static_cast<int>(frames.size())));
    size += add_piece(framing, framing_.data() + framing_size_ - framing);

    if (count_ == 0 || !runs_[count_ - 1].can_take(size, segment_limit)) {
      messages_[count_] = {.msg_hdr = {.msg_iov = &pieces_[first_piece]}};
      runs_[count_++] = {.each = size};
    }
    Run& run = runs_[count_ - 1];
    run.bytes += size;
    run.frames += frames.size();
    msghdr& message = messages_[count_ - 1].msg_hdr;
    message.msg_iovlen += piece_count_ - first_piece;
    if (run.bytes > run.each) ask_for_segments(message, run);
  }

  std::span<mmsghdr> messages() { return std::span(messages_).first(count_); }
  size_t frames_in(size_t message) const { return runs_[message].frames; }

 private:
  struct Run {
    size_t each;
    size_t bytes;
    size_t frames;
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(uint16_t))> control;

    bool can_take(size_t size, size_t segment_limit) const {
      return each <= segment_limit && size <= each && bytes % each == 0 &&
             bytes / each < kMostSegments && bytes + size <= datagram::kLongest;
    }
  };

  size_t add_piece(const std::byte* data, size_t size) {
    if (size > 0) pieces_[piece_count_++] = {const_cast<std::byte*>(data), size};
    return size;
  }

  template <typename Part>
  void add_framing(const Part& part) {
    std::memcpy(framing_.data() + framing_size_, &part, sizeof(part));
    framing_size_ += sizeof(part);
  }

  static void ask_for_segments(msghdr& message, Run& run) {
    message.msg_control = run.control.data();
    message.msg_controllen = run.control.size();
    cmsghdr* option = CMSG_FIRSTHDR(&message);
    option->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    option->cmsg_level = SOL_UDP;
    option->cmsg_type = UDP_SEGMENT;
    const auto each = static_cast<uint16_t>(run.each);
    std::memcpy(CMSG_DATA(option), &each, sizeof(each));
  }

  // Left uninitialised: most batches use a few entries.
  std::array<mmsghdr, kMostInBatch> messages_;
  std::array<Run, kMostInBatch> runs_;
  std::array<iovec, 3 * kMostInBatch> pieces_;
  std::array<std::byte, datagram::kLeastFraming * kMostInBatch> framing_;
  size_t count_ = 0;
  size_t piece_count_ = 0;
  size_t framing_size_ = 0;
};

size_t frames_that_fit(std::span<const Frame> frames, size_t longest) {
  size_t size = datagram::kLeastFraming + frames.front().size();
  size_t count = 1;
  for (; count < std::min<size_t>(frames.size(), datagram::kMostPackets); ++count) {
    size += sizeof(datagram::Marker) + frames[count].size();
    if (size > longest) break;
  }
  return count;
}

bool borrows(const Frame& frame) {
  return frame.body_size > 0 && frame.body.is_borrowed();
}

std::vector<Frame> with_own_bodies(std::span<const Frame> frames) {
  std::vector<Frame> copies(frames.begin(), frames.end());
  for (Frame& frame : copies) {
    if (borrows(frame)) frame.body = Payload::copy_of({frame.body.data(), frame.body_size});
  }
  return copies;
}

}  // namespace

int largest_payload(const ClusterPlan& plan) {
  int least_mtu = plan.network.mtu > 0 ? plan.network.mtu : 65535;
  for (const Machine& machine : plan.machines) {
    const int mtu = plan.network.mtu > 0 ? 0 : mtu_towards(machine.address);
    if (mtu > 0) least_mtu = std::min(least_mtu, mtu);
  }
  const int family = plan.machines.front().address.family();
  return (least_mtu - udp_overhead(family) - datagram::kLeastFraming - kHeaderBytes) / 8 * 8;
}

Status check_mtu(const Cluster& cluster) {
  if (cluster.plan().is_native()) return {};  // There is no tunnel.
  const int most = largest_payload(cluster.plan());
  if (cluster.settings().payload_bytes <= most) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("a payload of {}B does not fit the MTU of the network between the "
                           "machines; write payload = \"{}B\" under [fabric] in every copy of {}",
                           cluster.settings().payload_bytes, most,
                           (cluster.directory() / "cluster.toml").string())};
}

Result<LinkSocket> LinkSocket::open(const Address& local, const Address& remote,
                                    const NetworkOptions& network) {
  Result<Descriptor> socket = open_udp_socket(local, kLinkBufferBytes);
  if (!socket) return socket.error();
  if (connect(socket->get(), remote.raw(), remote.size()) != 0) {
    return system_error("cannot reach " + remote.text());
  }
  set_option(*socket, SOL_SOCKET, SO_RXQ_OVFL, 1);

  LinkSocket link;
  const int mtu = network.mtu > 0 ? network.mtu : std::max(mtu_towards(remote), kLeastMtu);
  link.longest_datagram_ = std::min(mtu - udp_overhead(local.family()), datagram::kLongest);
  link.bundles_ = network.bundling;
  link.offloads_ = network.offload && set_option(*socket, SOL_UDP, UDP_SEGMENT, 0);
  if (network.offload) set_option(*socket, SOL_UDP, UDP_GRO, 1);
  link.socket_ = std::move(*socket);
  return link;
}

size_t LinkSocket::send(std::span<const Frame> frames, Instant now) {
  size_t done = 0;
  while (done < frames.size()) {
    const size_t more =
        send_batch(frames.subspan(done, std::min(frames.size() - done, kMostInBatch)), now);
    if (more == 0) break;
    done += more;
  }
  return done;
}

size_t LinkSocket::send_batch(std::span<const Frame> frames, Instant now) {
  Batch batch;
  for (std::span rest = frames; !rest.empty();) {
    const size_t count = bundles_ ? frames_that_fit(rest, longest_datagram_) : 1;
    batch.add_datagram(rest.first(count), now, offloads_ ? longest_datagram_ : 0);
    rest = rest.subspan(count);
  }

  const std::span messages = batch.messages();
  const auto send_all = [&] {
    return sendmmsg(socket_.get(), messages.data(), messages.size(), 0);
  };
  int sent = send_all();
  // This error is about an earlier datagram, sent while the neighbour was not running.
  if (sent < 0 && errno == ECONNREFUSED) sent = send_all();
  if (sent < 0 && errno == EAGAIN) return 0;
  // A tenant has punched a hole in its memory, which only a copy in user mode gets filled. Other
  // users' packets may be in the same message.
  if (sent < 0 && errno == EFAULT && std::ranges::any_of(frames, borrows)) {
    return send_batch(with_own_bodies(frames), now);
  }
  if (sent < 0 && messages.front().msg_hdr.msg_control != nullptr &&
      (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
    spdlog::warn("event=offload_refused errno={}", errno);
    offloads_ = false;
    return send_batch(frames, now);
  }

  // After any other error the message is lost, as on a cable that leads nowhere.
  size_t done = 0;
  for (int message = 0; message < std::max(sent, 1); ++message) done += batch.frames_in(message);
  return done;
}

std::optional<Datagrams> LinkSocket::receive(std::span<std::byte> room) const {
  iovec piece{room.data(), room.size()};
  alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(uint32_t))> control;
  msghdr message{.msg_iov = &piece,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size < 0 && errno != EAGAIN) size = recvmsg(socket_.get(), &message, 0);
  if (size < 0) return std::nullopt;

  Datagrams datagrams{room.first(size), static_cast<size_t>(size)};
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note; note = CMSG_NXTHDR(&message, note)) {
    uint32_t value = 0;
    std::memcpy(&value, CMSG_DATA(note), sizeof(value));
    if (note->cmsg_level == SOL_UDP && note->cmsg_type == UDP_GRO) datagrams.each = value;
    if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SO_RXQ_OVFL) {
      datagrams.overflows = value;
    }
  }
  return datagrams;
}

}  // namespace weft
