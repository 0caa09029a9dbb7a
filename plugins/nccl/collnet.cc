// NCCL's interface for networks that reduce. NCCL reduces within each host, and Weft across them.

#include <algorithm>
#include <array>
#include <cstring>
#include <list>
#include <utility>
#include <vector>

#include "clients.h"
#include "device.h"
#include "errand.h"
#include "window.h"

namespace weft::nccl {
namespace {

struct ElementType {
  weft_type type;
  size_t bytes;
};

// Both are in the order of NCCL's numbers. Its 8-bit floats come next, and are left to it.
constexpr std::array<ElementType, 10> kTypes = {{{WEFT_INT8, 1},
                                                 {WEFT_BYTES, 1},
                                                 {WEFT_INT32, 4},
                                                 {WEFT_UINT32, 4},
                                                 {WEFT_INT64, 8},
                                                 {WEFT_UINT64, 8},
                                                 {WEFT_FLOAT16, 2},
                                                 {WEFT_FLOAT32, 4},
                                                 {WEFT_FLOAT64, 8},
                                                 {WEFT_BFLOAT16, 2}}};
constexpr std::array kReductions = {WEFT_SUM, WEFT_PRODUCT, WEFT_MAX, WEFT_MIN};

constexpr int kFirstFloat = 6;
constexpr int kFirstComparison = 2;

// In NCCL's minima and maxima a NaN loses, and in Weft's it wins, so those of floats stay NCCL's.
bool is_supported(int type, int reduction) {
  return type >= 0 && type < std::ssize(kTypes) && reduction >= 0 &&
         reduction < (type < kFirstFloat ? std::ssize(kReductions) : kFirstComparison);
}

size_t element_bytes(int type, int reduction) {
  if (!is_supported(type, reduction)) {
    throw Failure(WEFT_INVALID, "a collective has a type or a reduction that was not offered");
  }
  return kTypes[type].bytes;
}

weft_call reducing_call(weft_kind kind, int type, int reduction) {
  return {.kind = kind, .type = kTypes[type].type, .reduction = kReductions[reduction]};
}

size_t bytes_in(const Segments& segments) {
  size_t bytes = 0;
  for (const Segment& segment : segments) {
    if (segment.bytes > kMostMessageBytes - bytes) {
      throw Failure(WEFT_INVALID, "a collective is larger than was offered");
    }
    bytes += segment.bytes;
  }
  return bytes;
}

class Communicator {
 public:
  struct Call {
    Communicator* communicator = nullptr;
    Segments destinations;
    Buffer<std::byte> input;
    Buffer<std::byte> output;
    Request request;
  };

  Communicator(Lease client, Group group, int node)
      : client_(std::move(client)), node_(node), nodes_(group.size()), group_(std::move(group)) {
    nodes_known_ = group_->allgather(&node_, nodes_.data(), 1);
  }

  int node() const { return node_; }

  // NCCL's number for the node of each of the group's ranks. Empty while they are not known yet.
  std::span<const int> nodes() {
    const bool is_known = nodes_known_.wait_for(std::exchange(seconds_to_wait_for_nodes_, 0));
    return is_known ? nodes_ : std::span<const int>();
  }

  void leave() { group_.reset(); }

  // `what` lacks only its buffers.
  Call* start(weft_call what, size_t element_bytes, const Segments& sources,
              Segments destinations) {
    const size_t input_bytes = bytes_in(sources);
    const size_t output_bytes = bytes_in(destinations);
    Call call{this, std::move(destinations), allocate(*client_, input_bytes),
              allocate(*client_, output_bytes)};
    std::byte* place = call.input.get();
    for (const Segment& source : sources) {
      place = std::copy_n(static_cast<const std::byte*>(source.data), source.bytes, place);
    }
    const weft_buffer input{call.input.get(), input_bytes / element_bytes};
    const weft_buffer output{call.output.get(), output_bytes / element_bytes};
    what.inputs = &input;
    what.outputs = &output;
    what.num_inputs = what.num_outputs = 1;
    call.request = Request::of(weft_start, group_->get(), &what);
    return &calls_.emplace_back(std::move(call));
  }

  // Once it has returned true, the call is no more.
  bool test(Call& call) {
    if (!call.request.test()) return false;
    const std::byte* place = call.output.get();
    for (const Segment& destination : call.destinations) {
      std::copy_n(place, destination.bytes, static_cast<std::byte*>(destination.data));
      place += destination.bytes;
    }
    calls_.remove_if([gone = &call](const Call& each) { return &each == gone; });
    return true;
  }

 private:
  Lease client_;
  const int node_;
  std::vector<int> nodes_;
  Request nodes_known_;
  double seconds_to_wait_for_nodes_ = 0.25;  // Once. After that NCCL is left to post again.
  std::list<Call> calls_;
  std::optional<Group> group_;  // Last, since leaving ends the calls, whose destructors wait.
};

Outcome listen(int, void* handle, void** listener) {
  *listener = nullptr;
  return guard([=] {
    const Handle own = Handle::draw(*lease_client());
    own.write_to(handle);
    *listener = new Handle(own);
  });
}

// The group takes the first handle's id, and its ranks are in the order of the handles. That is not
// the order of the nodes if NCCL's ranks lie on their hosts as A, B, B, A.
Outcome connect(void** handles, int ranks, int node, void* listener, void** communicator) {
  *communicator = nullptr;
  return guard([=] {
    std::vector<int> hosts(ranks);
    std::transform(handles, handles + ranks, hosts.begin(),
                   [](const void* handle) { return Handle::read_from(handle).host; });
    const auto is_own = [id = Handle::read_from(listener).id](const void* handle) {
      return std::ranges::equal(Handle::read_from(handle).id.bytes, id.bytes);
    };
    const auto rank = static_cast<int>(std::find_if(handles, handles + ranks, is_own) - handles);
    const Lease client = lease_client();
    *communicator = new Communicator(
        client, join(*client, Handle::read_from(handles[0]).id, rank, hosts), node);
  });
}

template <typename Start>
Outcome post(void* communicator, void** request, Start start) {
  *request = nullptr;
  return guard([=] { *request = start(*static_cast<Communicator*>(communicator)); });
}

template <typename Start>
Outcome post_by_node(void* opaque, void** request, Start start) {
  return post(opaque, request, [=](Communicator& communicator) {
    const std::span<const int> nodes = communicator.nodes();
    return nodes.empty() ? nullptr : start(communicator, nodes);
  });
}

Outcome all_reduce(void* opaque, void* input, void* output, size_t count, int type, int reduction,
                   void*, void*, void** request) {
  return post(opaque, request, [=](Communicator& communicator) {
    const size_t element = element_bytes(type, reduction);
    const size_t bytes = std::min(count, SIZE_MAX / element) * element;
    return communicator.start(reducing_call(WEFT_ALLREDUCE, type, reduction), element,
                              {{nullptr, input, bytes}}, {{nullptr, output, bytes}});
  });
}

// `input` is the first of this rank's bytes that lie in the window.
Outcome all_gather(void* opaque, void* input, int count, Segment* outputs, size_t bytes_per_rank,
                   size_t window_offset, size_t window_bytes, void*, void** request) {
  return post_by_node(opaque, request, [=](Communicator& communicator, std::span<const int> nodes) {
    const Window window{bytes_per_rank, window_offset, window_bytes};
    const std::vector<size_t> counts = window.counts(nodes, 1);
    return communicator.start(
        {.kind = WEFT_ALLGATHER, .type = WEFT_BYTES, .output_counts = counts.data()}, 1,
        {{nullptr, input, window.bytes_of(communicator.node())}},
        window.reorder({outputs, outputs + count}, nodes));
  });
}

// So is `output`.
Outcome reduce_scatter(void* opaque, int count, Segment* inputs, void* output,
                       size_t bytes_per_rank, size_t window_offset, size_t window_bytes, int type,
                       int reduction, void*, void** request) {
  return post_by_node(opaque, request, [=](Communicator& communicator, std::span<const int> nodes) {
    const size_t element = element_bytes(type, reduction);
    const Window window{bytes_per_rank, window_offset, window_bytes};
    const std::vector<size_t> counts = window.counts(nodes, element);
    weft_call call = reducing_call(WEFT_REDUCE_SCATTER, type, reduction);
    call.input_counts = counts.data();
    return communicator.start(call, element, window.reorder({inputs, inputs + count}, nodes),
                              {{nullptr, output, window.bytes_of(communicator.node())}});
  });
}

Outcome test(void* request, int* is_done, int* bytes) {
  *is_done = 0;
  return guard([=] {
    auto& call = *static_cast<Communicator::Call*>(request);
    if (bytes != nullptr) *bytes = static_cast<int>(bytes_in(call.destinations));
    *is_done = call.communicator->test(call);
  });
}

}  // namespace

extern "C" {

WEFT_API CollectivesV10 ncclCollNetPlugin_v10 = {
    .name = "Weft",
    .initialize = initialize,
    .count_devices = count_devices,
    .describe = describe,
    .listen = listen,
    .connect = connect,
    .supports =
        [](int type, int reduction, int* supported) {
          *supported = is_supported(type, reduction);
          return kSuccess;
        },
    .registration = kRegistration,
    .all_reduce = all_reduce,
    .all_gather = all_gather,
    .reduce_scatter = reduce_scatter,
    .flush =
        [](void*, void*, int, void*, void** request) {
          *request = nullptr;
          return kSuccess;
        },
    .test = test,
    .close = close_in_background<Communicator>,
    .close_listener =
        [](void* listener) {
          delete static_cast<Handle*>(listener);
          return kSuccess;
        },
};

}  // extern "C"
}  // namespace weft::nccl
