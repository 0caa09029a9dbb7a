#pragma once

#include <optional>
#include <vector>

#include "config/cluster.h"
#include "core/wire/segment_list.h"
#include "io/descriptor.h"
#include "srv6/interface_binding.h"

namespace weft::check {

// The packets of `weft check`. They have a UDP port of their own and no tag, since all that they
// can change is the check's report, and only for somebody who knows the round's random number.
class ProbeSocket {
 public:
  struct Label {
    uint64_t round = 0;
    uint32_t probe = 0;
    bool is_priority = false;
  };
  struct Received {
    Label label;
    bool is_marked_priority = false;
    int64_t delay_nanoseconds = 0;  // With the difference between two hosts' clocks in it.
  };

  // In the calling thread's network namespace.
  static Result<ProbeSocket> open(const Cluster& cluster, NodeId self, Port port);

  int descriptor() const { return socket_.get(); }

  // For an interface that may have come back with another index, or been given to another port.
  void follow_interface() { binding_.follow(socket_, binding_.deadline()); }

  // Returns the bytes that it costs a link. A packet that the kernel refuses is simply lost.
  int send(const SegmentList& segments, const Label& label, bool is_full_size);

  // Nothing if no probe is waiting.
  std::optional<Received> receive();

 private:
  ProbeSocket(Descriptor socket, srv6::InterfaceBinding binding, size_t full_size)
      : socket_(std::move(socket)), binding_(std::move(binding)), buffer_(full_size) {}

  Descriptor socket_;
  srv6::InterfaceBinding binding_;
  std::vector<std::byte> buffer_;
};

}  // namespace weft::check
