#include "lab/testbed/nodes/capture/capture.h"

#include <algorithm>
#include <csignal>
#include <map>

#include "client_protocol/protocol.h"
#include "io/local_socket.h"
#include "lab/testbed/nodes/capture/pcap_writer.h"
#include "lab/testbed/nodes/capture/tap.h"

namespace weft {
namespace {

// Nodes report at their own pace, so packets wait this long to be put in order.
constexpr Duration kSortingDelay = 200ms;
constexpr size_t kMostSorting = 1 << 14;
constexpr int kMostAtOnce = 64;
constexpr Duration kTimeToAccept = 5s;  // A node that takes longer is taken to be paused.

class Recorder {
 public:
  Recorder(const Cluster& cluster, const CaptureRequest& request, std::FILE* file)
      : cluster_(cluster), request_(request), file_(file), writer_(file) {}

  Status connect(NodeId node, const std::string& ports) {
    Result<Descriptor> socket = clients::connect_to(Tap::socket_of(cluster_, node));
    if (!socket) return socket.error();
    clients::send_message(socket->get(), clients::encode(TapRequest{request_.most_bytes}, ports));
    Source& source = sources_[node];
    source.socket = std::move(*socket);
    source.watch =
        std::make_unique<Watch>(loop_, source.socket.get(), [this, node](uint32_t) { read(node); });
    return {};
  }

  // Waits until every tap has accepted its request, and drops those that have not in time.
  void await_taps() {
    const auto is_pending = [](const auto& source) { return !source.second.has_accepted; };
    const Instant deadline = clock_now() + kTimeToAccept;
    while (!loop_.is_stopped() && std::ranges::any_of(sources_, is_pending) &&
           clock_now() < deadline) {
      loop_.run_once(deadline);
      write_until(clock_now() - kSortingDelay);
    }
    std::erase_if(sources_, is_pending);
  }

  bool is_recording(NodeId node) const { return sources_.contains(node); }

  CaptureSummary run() {
    const Instant start = clock_now();
    while (!loop_.is_stopped() && !sources_.empty() && wants_more() && !std::ferror(file_) &&
           clock_now() - start < request_.longest) {
      loop_.run_once(clock_now() + kSortingDelay / 4);
      write_until(clock_now() - kSortingDelay);
    }
    write_until(kNever);
    return summary_;
  }

 private:
  struct Source {
    Descriptor socket;
    std::unique_ptr<Watch> watch;
    bool has_accepted = false;
    uint64_t missed = 0;
  };

  struct Sighting {
    Link link;
    uint32_t size;
    std::string bytes;
  };

  bool wants_more() const { return summary_.packets < request_.most_packets; }

  void read(NodeId node) {
    Source& source = sources_.at(node);
    for (int count = 0; count < kMostAtOnce && (wants_more() || !source.has_accepted); ++count) {
      clients::Received received = clients::receive_message(source.socket.get(), buffer_);
      if (received.transfer == clients::Transfer::kLater) return;
      if (!source.has_accepted && clients::take<TapRequest>(received.message)) {
        source.has_accepted = true;
        continue;
      }
      const std::optional record = clients::take<TapRecord>(received.message);
      if (!record) {
        sources_.erase(node);
        return;
      }
      ++summary_.packets;
      summary_.missed += record->missed - std::exchange(source.missed, record->missed);
      const Link link{cluster_.settings().shape.neighbour(node, record->port), node};
      sorting_.emplace(record->time, Sighting{link, record->size, std::string(received.message)});
    }
  }

  void write_until(Instant limit) {
    while (!sorting_.empty() &&
           (sorting_.begin()->first < limit || sorting_.size() > kMostSorting)) {
      const auto entry = sorting_.extract(sorting_.begin());
      const Sighting& sighting = entry.mapped();
      writer_.write(sighting.link, unix_origin_ + entry.key().time_since_epoch() / 1ns * 1ns,
                    sighting.size, sighting.bytes);
    }
    std::fflush(file_);
  }

  const Cluster& cluster_;
  const CaptureRequest& request_;
  std::FILE* file_;
  PcapWriter writer_;
  const std::chrono::nanoseconds unix_origin_ =
      std::chrono::system_clock::now().time_since_epoch() -
      clock_now().time_since_epoch() / 1ns * 1ns;
  EventLoop loop_;
  SignalWatch signals_{loop_, {SIGINT, SIGTERM, SIGPIPE}, [this](int) { loop_.stop(); }};
  std::map<NodeId, Source> sources_;
  std::vector<char> buffer_ = std::vector<char>(sizeof(TapRecord) + (1 << 16));
  std::multimap<Instant, Sighting> sorting_;
  CaptureSummary summary_;
};

}  // namespace

Result<CaptureSummary> capture(const Cluster& cluster, const CaptureRequest& request,
                               std::FILE* file,
                               const std::function<void(const std::vector<NodeId>&)>& on_start) {
  const Shape& shape = cluster.settings().shape;
  std::map<NodeId, std::string> ports_of;
  for (Link link : request.links) {
    std::string& ports = ports_of[link.to];
    ports.resize(shape.ports(link.to));
    ports[shape.port_towards(link.to, link.from)] = 1;
  }

  raise_descriptor_limit();
  Recorder recorder(cluster, request, file);
  std::string reason = "no node answers";
  for (const auto& [node, ports] : ports_of) {
    if (const Status status = recorder.connect(node, ports); !status) {
      reason = status.error().message;
    }
  }
  recorder.await_taps();
  std::vector<NodeId> absent;
  for (const auto& [node, ports] : ports_of) {
    if (!recorder.is_recording(node)) absent.push_back(node);
  }
  if (absent.size() == ports_of.size()) {
    return Error{ErrorCode::kUnavailable,
                 "nothing to capture from (" + reason +
                     "). A link is captured at the node that it leads to, so that node must be "
                     "running on this machine; start the fabric with `weft up`"};
  }
  on_start(absent);
  const CaptureSummary summary = recorder.run();
  if (std::ferror(file) && errno != EPIPE) {
    return system_error("cannot write the capture", ErrorCode::kStorage);
  }
  return summary;
}

}  // namespace weft
