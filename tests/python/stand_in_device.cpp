// A device for PyTorch that stands in for a GPU, and is as unforgiving as CUDA may be. The
// processor cannot touch its memory. Its streams run nothing until they are waited for or asked twice, so a copy
// to or from pinned memory happens at the last moment.
//
// It is CUDA's driver too, as far as the backend uses that, so it must be named libcuda.so.1.
//
// $STAND_IN_IGNORES plants a bug in the backend: with "events" it is as if it never waited for the
// script's streams, and with "synchronize" as if it never waited for its own.

#include <ATen/EmptyTensor.h>
#include <ATen/core/Tensor.h>
#include <ATen/detail/PrivateUse1HooksInterface.h>
#include <ATen/ops/as_strided_native.h>
#include <ATen/ops/from_blob.h>
#include <ATen/ops/view_native.h>
#include <c10/core/impl/DeviceGuardImplInterface.h>
#include <torch/library.h>

#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <set>

namespace {

constexpr c10::DeviceType kType = c10::DeviceType::PrivateUse1;
const c10::Device kDevice(kType, 0);
constexpr c10::StreamId kPoolSize = 4;
constexpr c10::StreamId kFirstOfDriver = 1 << 20;

// Set in the device's addresses, so that to use one is a crash.
constexpr uintptr_t kOutOfReach = uintptr_t{1} << 60;

std::recursive_mutex mutex;

struct Queue {
  std::deque<std::function<void()>> jobs;
  size_t done = 0;

  size_t end() const { return done + jobs.size(); }
  void run_until(size_t place) {
    while (done < place) {
      const std::function<void()> job = std::move(jobs.front());
      jobs.pop_front();
      ++done;
      job();
    }
  }
};

struct Mark {
  c10::StreamId stream;
  size_t place;
  bool was_asked_for = false;
};

auto& queues = *new std::map<c10::StreamId, Queue>;
auto& pinned_blocks = *new std::set<const void*>;
thread_local c10::StreamId current_stream = 0;
std::atomic<c10::StreamId> captured_stream = -1;
std::atomic<c10::StreamId> stalled_stream = -1;
thread_local int capture_mode = 0;

c10::Stream stream_of(c10::StreamId id) {
  return c10::Stream(c10::Stream::UNSAFE, kDevice, id);
}

bool ignores(c10::StreamId stream) {
  const char* const planted = std::getenv("STAND_IN_IGNORES");
  const std::string_view wait = stream < kFirstOfDriver ? "events" : "synchronize";
  return planted != nullptr && planted == wait;
}

void require_leave_to_wait() {
  constexpr int kRelaxed = 2;
  TORCH_CHECK(captured_stream < 0 || capture_mode == kRelaxed, "a wait has ruined a capture");
}

struct Streams final : c10::impl::DeviceGuardImplInterface {
  c10::DeviceType type() const override { return kType; }
  c10::DeviceIndex deviceCount() const noexcept override { return 1; }
  c10::Device getDevice() const override { return kDevice; }
  c10::Device exchangeDevice(c10::Device) const override { return kDevice; }
  void setDevice(c10::Device) const override {}
  void uncheckedSetDevice(c10::Device) const noexcept override {}

  c10::Stream getStream(c10::Device) const override { return stream_of(current_stream); }
  c10::Stream exchangeStream(c10::Stream next) const override {
    return stream_of(std::exchange(current_stream, next.id()));
  }
  c10::Stream getNewStream(c10::Device, int) const override {
    static std::atomic<c10::StreamId> given = 0;
    return stream_of(1 + given++ % kPoolSize);
  }
  c10::Stream getStreamFromGlobalPool(c10::Device device, bool) const override {
    return getNewStream(device, 0);
  }
  void* getStreamNativeHandle(c10::Stream stream) const override {
    return reinterpret_cast<void*>(stream.id());
  }
  void synchronizeStream(const c10::Stream& stream) const override {
    require_leave_to_wait();
    const std::lock_guard lock(mutex);
    Queue& queue = queues[stream.id()];
    queue.run_until(queue.end());
  }

  void record(void** event, const c10::Stream& stream, c10::DeviceIndex,
              c10::EventFlag) const override {
    const std::lock_guard lock(mutex);
    destroyEvent(std::exchange(*event, new Mark{stream.id(), queues[stream.id()].end()}), 0);
  }
  void block(void* event, const c10::Stream& stream) const override {
    const std::lock_guard lock(mutex);
    queues[stream.id()].jobs.emplace_back(
        [mark = *static_cast<Mark*>(event)] { queues[mark.stream].run_until(mark.place); });
  }
  bool queryEvent(void* event) const override {
    require_leave_to_wait();
    const std::lock_guard lock(mutex);
    Mark& mark = *static_cast<Mark*>(event);
    if (ignores(mark.stream)) return true;
    if (mark.stream == stalled_stream || !std::exchange(mark.was_asked_for, true)) return false;
    queues[mark.stream].run_until(mark.place);
    return true;
  }
  void destroyEvent(void* event, c10::DeviceIndex) const noexcept override {
    delete static_cast<Mark*>(event);
  }
};

// Nothing is freed, so that a copy which comes too late is a wrong answer and not a crash.
struct Memory final : c10::Allocator {
  explicit Memory(bool is_pinned) : is_pinned(is_pinned) {}

  c10::DataPtr allocate(size_t bytes) override {
    void* const data = std::memset(new std::byte[bytes], 0x55, bytes);
    if (!is_pinned) {
      return {reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(data) | kOutOfReach), kDevice};
    }
    const std::lock_guard lock(mutex);
    pinned_blocks.insert(data);
    return {data, c10::kCPU};
  }
  void copy_data(void*, const void*, size_t) const override {
    TORCH_CHECK(false, "no lazy clones");
  }

  const bool is_pinned;
};

Memory device_memory(false);
Memory pinned_memory(true);

struct Hooks final : at::PrivateUse1HooksInterface {
  bool isBuilt() const override { return true; }
  bool isAvailable() const override { return true; }
  bool hasPrimaryContext(c10::DeviceIndex) const override { return true; }
  bool isPinnedPtr(const void* data) const override { return pinned_blocks.contains(data); }
  c10::Allocator* getPinnedMemoryAllocator() const override { return &pinned_memory; }
};

at::Tensor within_reach(const at::Tensor& tensor) {
  const uintptr_t address = reinterpret_cast<uintptr_t>(tensor.data_ptr()) & ~kOutOfReach;
  return at::from_blob(reinterpret_cast<void*>(address), tensor.sizes(), tensor.strides(),
                       tensor.dtype());
}

at::Tensor copy(const at::Tensor& from, const at::Tensor& to, bool is_asynchronous) {
  const std::lock_guard lock(mutex);
  Queue& queue = queues[current_stream];
  queue.jobs.emplace_back([source = within_reach(from), target = within_reach(to)] {
    const c10::InferenceMode any_tensors;
    target.copy_(source);
  });
  for (const at::Tensor& each : {from, to}) {
    if (each.is_cpu() && !(is_asynchronous && pinned_blocks.contains(each.storage().data()))) {
      queue.run_until(queue.end());
    }
  }
  return to;
}

using std::optional;
constexpr c10::DispatchKeySet kKeys(c10::DispatchKey::PrivateUse1);

at::Tensor empty(at::IntArrayRef sizes, optional<at::ScalarType> type, optional<at::Layout>,
                 optional<at::Device>, optional<bool>, optional<at::MemoryFormat> format) {
  return at::detail::empty_generic(sizes, &device_memory, kKeys, c10::dtype_or_default(type),
                                   format);
}

at::Tensor empty_strided(at::IntArrayRef sizes, at::IntArrayRef strides,
                         optional<at::ScalarType> type, optional<at::Layout>, optional<at::Device>,
                         optional<bool>) {
  return at::detail::empty_strided_generic(sizes, strides, &device_memory, kKeys,
                                           c10::dtype_or_default(type));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void stand_in_capture(int is_capturing) {
  captured_stream = is_capturing != 0 ? current_stream : -1;
}

void stand_in_stall(int is_stalled) {
  stalled_stream = is_stalled != 0 ? current_stream : -1;
}

int cuDeviceGet(int* device, int index) {
  *device = index;
  return 0;
}

int cuDevicePrimaryCtxRetain(void** context, int) {
  *context = &mutex;
  return 0;
}

thread_local std::vector<void*> contexts;

int cuCtxPushCurrent_v2(void* context) {
  contexts.push_back(context);
  return 0;
}

int cuCtxPopCurrent_v2(void** context) {
  *context = contexts.back();
  contexts.pop_back();
  return 0;
}

int cuStreamCreateWithPriority(void** stream, unsigned, int) {
  constexpr int kInvalidContext = 201;
  static std::atomic<c10::StreamId> made = 0;
  *stream = reinterpret_cast<void*>(kFirstOfDriver + made++);
  return contexts.empty() ? kInvalidContext : 0;
}

int cuStreamIsCapturing(void* stream, int* state) {
  *state = reinterpret_cast<c10::StreamId>(stream) == captured_stream;
  return 0;
}

int cuThreadExchangeStreamCaptureMode(int* mode) {
  std::swap(*mode, capture_mode);
  return 0;
}

}  // extern "C"
#pragma GCC visibility pop

C10_REGISTER_GUARD_IMPL(PrivateUse1, Streams);

TORCH_LIBRARY_IMPL(aten, PrivateUse1, library) {
  at::RegisterPrivateUse1HooksInterface(new Hooks);
  library.impl("empty.memory_format", &empty);
  library.impl("empty_strided", &empty_strided);
  library.impl("as_strided", &at::native::as_strided_tensorimpl);
  library.impl("view", &at::native::view);
  library.impl("_copy_from", &copy);
}
