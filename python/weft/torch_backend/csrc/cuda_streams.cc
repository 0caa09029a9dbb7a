#include "cuda_streams.h"

#include <c10/util/ScopeExit.h>
#include <dlfcn.h>

#include <map>
#include <mutex>

#include "error.h"
#include "threads.h"

namespace weft::pytorch {
namespace {

// From cuda.h. Every function returns 0 for success.
constexpr unsigned kNonBlockingStream = 1;
constexpr int kRelaxedCaptureMode = 2;

constexpr int kHighestPriority = -100;  // The driver takes the nearest that it has.

template <typename... Arguments>
auto driver_function(const char* name) {
  void* const driver = dlopen("libcuda.so.1", RTLD_NOW);
  void* const function = driver != nullptr ? dlsym(driver, name) : nullptr;
  require(function != nullptr, "tensors on a device need CUDA's driver, libcuda.so.1, with ", name);
  return reinterpret_cast<int (*)(Arguments...)>(function);
}

template <typename... Arguments>
void call_driver(const char* name, Arguments... arguments) {
  const int status = driver_function<Arguments...>(name)(arguments...);
  if (status != 0) throw error(WEFT_UNAVAILABLE, "CUDA's ", name, " has given error ", status);
}

c10::Stream create_stream(c10::Device device) {
  int number = 0;
  void* context = nullptr;
  call_driver("cuDeviceGet", &number, int{device.index()});
  call_driver("cuDevicePrimaryCtxRetain", &context, number);
  call_driver("cuCtxPushCurrent_v2", context);
  const auto pop = driver_function<void**>("cuCtxPopCurrent_v2");
  const auto restore = c10::make_scope_exit([&] { pop(&context); });
  void* handle = nullptr;
  call_driver("cuStreamCreateWithPriority", &handle, kNonBlockingStream, kHighestPriority);
  // PyTorch knows a stream from elsewhere by its handle, as in torch.cuda.ExternalStream.
  return c10::Stream(c10::Stream::UNSAFE, device, reinterpret_cast<c10::StreamId>(handle));
}

struct OwnStreams {
  std::mutex mutex;
  std::map<c10::DeviceIndex, c10::Stream> by_device;
};

auto exchange_of_capture_modes() {
  static const auto function = driver_function<int*>("cuThreadExchangeStreamCaptureMode");
  return function;
}

}  // namespace

c10::Stream own_stream_on(c10::Device device) {
  auto& [mutex, streams] = of_this_process<OwnStreams>();
  const std::lock_guard lock(mutex);
  if (!streams.contains(device.index())) streams.emplace(device.index(), create_stream(device));
  return streams.at(device.index());
}

// The question fails only for the default stream, which cannot be captured.
bool is_being_captured(const c10::Stream& stream) {
  static const auto ask = driver_function<void*, int*>("cuStreamIsCapturing");
  int state = 0;
  return ask(stream.native_handle(), &state) == 0 && state != 0;
}

UnaffectedByCaptures::UnaffectedByCaptures()
    : exchange_mode_(exchange_of_capture_modes()), other_mode_(kRelaxedCaptureMode) {
  exchange_mode_(&other_mode_);
}

UnaffectedByCaptures::~UnaffectedByCaptures() {
  exchange_mode_(&other_mode_);
}

}  // namespace weft::pytorch
