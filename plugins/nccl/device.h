#pragma once

#include <climits>
#include <weft/weft.hpp>

#include "abi.h"

// What both of NCCL's interfaces share: the device's description, handles, and the log.
namespace weft::nccl {

// NCCL posts receives long before the other rank reaches its send, and has its own watchdog. A
// rank that dies, or closes its end, is reported within seconds whatever this is.
inline constexpr double kTimeoutSeconds = 30 * 60;

inline constexpr size_t kMostMessageBytes = INT_MAX;  // test() reports sizes in an int.
inline constexpr int kMostGroupedReceives = 8;

Outcome initialize(Logger logger);

// NCCL carries this from a listener to those who connect.
struct Handle {
  static Handle draw(Client& client) { return {client.draw_group_id(), client.host()}; }
  static Handle read_from(const void* bytes);
  void write_to(void* bytes) const;

  weft_group_id id;
  int host;
};
static_assert(sizeof(Handle) <= kHandleBytes);

Outcome count_devices(int* count);
Outcome describe(int device, PropertiesV10* properties);
Outcome register_memory(void* owner, void* data, size_t bytes, int memory_kind, void** token);

inline constexpr Registration kRegistration{.add = register_memory,
                                            .remove = [](void*, void*) { return kSuccess; }};

// Both write to NCCL's log.
Outcome complain(Outcome outcome, const char* message);
Outcome complain(const Failure& failure);

template <typename Work>
Outcome guard(Work work) noexcept {
  try {
    work();
    return kSuccess;
  } catch (const Failure& failure) {
    return complain(failure);
  } catch (const std::exception& exception) {
    return complain(kSystemError, exception.what());
  }
}

}  // namespace weft::nccl
