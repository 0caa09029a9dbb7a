#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "client/buffers.h"
#include "client/membership.h"
#include "client/named_types.h"

namespace weft::clients {

// One rank's part in a collective or a message, checked to be valid. It refers to nothing of the
// application's but the tensors.
struct Call {
  Collective collective;
  Buffers inputs;   // Never written.
  Buffers outputs;  // None for a roll call, whose result only the daemon reads.
  BufferSizes sizes;
  bool receives = false;  // For kSend.
  double factor = 1;
  std::string type_name;
  std::optional<Duration> timeout;  // In place of the group's.
  bool is_awaited = false;          // Its caller waits for it next.
  bool is_posted = false;           // A receive of weft_post_receive's, until it is needed.
  bool is_own = false;              // The library waits for it, and not the application.

  bool has_accessor() const { return inputs.has_accessor() || outputs.has_accessor(); }
  bool is_ready() const { return inputs.is_ready() && outputs.is_ready(); }
};

// Too large a value of one of the C API's enumerations must stay wrong when it is narrowed.
template <typename Narrow>
Narrow narrow(int value) {
  return static_cast<Narrow>(value >= 0 && value < 0xff ? value : 0xff);
}

// For buffers that are as large as the collective needs.
Result<Call> make_call(Collective collective, const void* input, void* output, bool receives,
                       const Membership& membership);

// `type` is what `call.type` stands for.
Result<Call> make_call(const weft_call& call, const NamedType& type, const Membership& membership);

// The library's own call (opening.h). `answer` must live until it has been staged.
Call make_roll_call(const Membership& membership, std::span<Incarnation> answer);

// Whether it writes any of what it reads.
bool is_in_place(const Call& call);

}  // namespace weft::clients
