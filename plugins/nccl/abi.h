#pragma once

#include <cstddef>
#include <cstdint>

// The layout of what NCCL expects of a network plugin, in version 10 of its interface, which
// came with NCCL 2.26.
namespace weft::nccl {

enum Outcome : int {
  kSuccess = 0,
  kSystemError = 2,
  kInternalError = 3,
  kInvalidUsage = 5,
  kRemoteError = 6,
};

inline constexpr size_t kHandleBytes = 128;
inline constexpr int kHostMemory = 1;

inline constexpr int kLogWarning = 2;
inline constexpr int kLogInformation = 3;
inline constexpr unsigned long kLogEverywhere = ~0ul;
using Logger = void (*)(int level, unsigned long subsystems, const char* file, int line,
                        const char* format, ...);

struct Identity {
  const char* name;
  const char* pci_path;
  uint64_t guid;
  int memory_kinds;
  int registration_is_global;
};

struct Abilities {
  int megabits_per_second;
  int port;
  float latency_microseconds;
  int most_connections;
  int most_grouped_receives;
  int offload_kind;
  int offload_version;
};

struct PropertiesV10 {
  Identity identity;
  int forces_flush;
  Abilities abilities;
  int merged_devices;
  int merged_device_numbers[4];
  size_t most_message_bytes;
  size_t most_collective_bytes;
};

struct Registration {
  Outcome (*add)(void* connection, void* data, size_t bytes, int memory_kind, void** token);
  void* add_dma_buffer;
  Outcome (*remove)(void* connection, void* token);
};

struct Conclusion {
  Outcome (*flush)(void* connection, int count, void** data, int* bytes, void** tokens,
                   void** request);
  Outcome (*test)(void* request, int* is_done, int* bytes);
  Outcome (*close_sender)(void* connection);
  Outcome (*close_receiver)(void* connection);
  Outcome (*close_listener)(void* listener);
  void* get_device_token;
  void* receive_consumed;
};

struct InterfaceV10 {
  const char* name;
  Outcome (*initialize)(Logger logger, void* profiler);
  Outcome (*count_devices)(int* count);
  Outcome (*describe)(int device, PropertiesV10* properties);
  Outcome (*listen)(int device, void* handle, void** listener);
  Outcome (*connect)(int device, void* configuration, void* handle, void** connection,
                     void** offload);
  Outcome (*accept)(void* listener, void** connection, void** offload);
  Registration registration;
  Outcome (*send)(void* connection, void* data, size_t bytes, int tag, void* token, void* profile,
                  void** request);
  Outcome (*receive)(void* connection, int count, void** data, size_t* bytes, int* tags,
                     void** tokens, void** profiles, void** request);
  Conclusion conclusion;
  void* merge_devices;
};

struct Segment {
  void* token;
  void* data;
  size_t bytes;
};

// No collective may be null. An NCCL that knows a later version wraps each in a function of its
// own, and so takes all three to be there.
struct CollectivesV10 {
  const char* name;
  Outcome (*initialize)(Logger logger);
  Outcome (*count_devices)(int* count);
  Outcome (*describe)(int device, PropertiesV10* properties);
  Outcome (*listen)(int device, void* handle, void** listener);
  Outcome (*connect)(void** handles, int ranks, int rank, void* listener, void** communicator);
  Outcome (*supports)(int type, int reduction, int* is_supported);
  Registration registration;
  Outcome (*all_reduce)(void* communicator, void* input, void* output, size_t count, int type,
                        int reduction, void* input_token, void* output_token, void** request);
  Outcome (*all_gather)(void* communicator, void* input, int count, Segment* outputs,
                        size_t bytes_per_rank, size_t window_offset, size_t window_bytes,
                        void* input_token, void** request);
  Outcome (*reduce_scatter)(void* communicator, int count, Segment* inputs, void* output,
                            size_t bytes_per_rank, size_t window_offset, size_t window_bytes,
                            int type, int reduction, void* output_token, void** request);
  Outcome (*flush)(void* communicator, void* data, int bytes, void* token, void** request);
  Outcome (*test)(void* request, int* is_done, int* bytes);
  Outcome (*close)(void* communicator);
  Outcome (*close_listener)(void* listener);
  void* merge_devices;
};

}  // namespace weft::nccl
