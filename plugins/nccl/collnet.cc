// NCCL's interface for networks that reduce. NCCL reduces within each host, and Weft across them.

#include <algorithm>
#include <array>
#include <cstring>
#include <list>

#include "device.h"
#include "errand.h"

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

bool is_supported(int type, int reduction) {
  return type >= 0 && type < std::ssize(kTypes) && reduction >= 0 &&
         reduction < std::ssize(kReductions);
}

class Communicator {
 public:
  struct AllReduce {
    Communicator* communicator = nullptr;
    std::byte* destination = nullptr;
    size_t bytes = 0;
    Buffer<std::byte> input;
    Buffer<std::byte> output;
    Request request;
  };

  explicit Communicator(Group group) : group_(std::move(group)) {}

  void leave() { group_.reset(); }

  AllReduce* start(const void* input, void* output, size_t count, int type, int reduction) {
    if (!is_supported(type, reduction) || count > kMostMessageBytes / kTypes[type].bytes) {
      throw Failure(WEFT_INVALID,
                    "an all-reduce has a type, reduction or size that was not offered");
    }
    const size_t bytes = count * kTypes[type].bytes;
    AllReduce call{this, static_cast<std::byte*>(output), bytes, allocate(bytes), allocate(bytes)};
    std::copy_n(static_cast<const std::byte*>(input), bytes, call.input.get());
    call.request = Request::of(weft_allreduce, group_->get(), call.input.get(), call.output.get(),
                               count, kTypes[type].type, kReductions[reduction], WEFT_AUTO);
    return &calls_.emplace_back(std::move(call));
  }

  // Once it has returned true, the call is no more.
  bool test(AllReduce& call) {
    if (!call.request.test()) return false;
    std::copy_n(call.output.get(), call.bytes, call.destination);
    calls_.remove_if([gone = &call](const AllReduce& each) { return &each == gone; });
    return true;
  }

 private:
  std::list<AllReduce> calls_;
  std::optional<Group> group_;  // Last, since leaving ends the calls, whose destructors wait.
};

Outcome listen(int, void* handle, void** listener) {
  *listener = &client();  // NCCL needs one, though it holds nothing.
  return guard([=] { Handle::draw().write_to(handle); });
}

// The group takes the first rank's id.
Outcome connect(void** handles, int ranks, int rank, void*, void** communicator) {
  *communicator = nullptr;
  return guard([=] {
    std::vector<int> hosts(ranks);
    std::transform(handles, handles + ranks, hosts.begin(),
                   [](const void* handle) { return Handle::read_from(handle).host; });
    *communicator = new Communicator(
        client().join(Handle::read_from(handles[0]).id, rank, hosts, kTimeoutSeconds));
  });
}

Outcome all_reduce(void* communicator, void* input, void* output, size_t count, int type,
                   int reduction, void*, void*, void** request) {
  *request = nullptr;
  return guard([=] {
    *request =
        static_cast<Communicator*>(communicator)->start(input, output, count, type, reduction);
  });
}

Outcome test(void* request, int* is_done, int* bytes) {
  *is_done = 0;
  return guard([=] {
    auto& call = *static_cast<Communicator::AllReduce*>(request);
    if (bytes != nullptr) *bytes = static_cast<int>(call.bytes);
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
    .flush =
        [](void*, void*, int, void*, void** request) {
          *request = nullptr;
          return kSuccess;
        },
    .test = test,
    .close = close_in_background<Communicator>,
    .close_listener = [](void*) { return kSuccess; },
};

}  // extern "C"
}  // namespace weft::nccl
