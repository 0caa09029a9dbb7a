#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "core/base/result.h"
#include "core/transport/schedule.h"
#include "core/transport/storage.h"

namespace weft {

// Indices into a schedule's two lists.
struct ChangedStreams {
  std::vector<int> incoming;
  std::vector<int> outgoing;

  bool empty() const { return incoming.empty() && outgoing.empty(); }
};

// Plans the rest of a schedule while its operation runs. The transport knows nothing of how.
//
// Only streams with Stream::grows may change, and only at their ends. The two ends of one may learn
// of a range at different times: data waits for its grant, and a grant for its data. All that is
// added must follow from what the storage has saved, so that a restart adds the same again.
// It may also add such streams, each at an index that no lane has used, and the same in every run.
//
// Each lane has one of its own, which touches only that lane's streams, and only on its thread.
class Growth {
 public:
  virtual ~Growth() = default;

  // A request names the first lane's, which owns the rest. Null after the last that has streams.
  virtual Growth* of_next_lane() const = 0;

  // What it and the later lanes' would add if all hosts kept pace.
  struct Forecast {
    uint64_t bytes = 0;  // Sent, and about as many received.
    uint64_t ranges = 0;
  };
  virtual Forecast forecast() const = 0;

  // Of this host's own work in the lane so far, the part that it has given to others.
  virtual double part_handed_over() const = 0;

  // `rate` says what this host's cables are known to carry, in sound ports. It is for this lane's
  // thread, and is good for as long as the operation calls extend().
  virtual void follow_cables(std::function<double()> rate) = 0;

  // Likewise for whether an earlier call of the queue is still under way on this lane.
  virtual void follow_queue(std::function<bool()> is_behind) = 0;

  // More of this incoming stream has been saved here, or of this outgoing one at its receiver.
  virtual void note_saved(int incoming, uint64_t offset) = 0;
  virtual void note_delivered(int outgoing, const Stream& stream, uint64_t offset) = 0;

  // A peer has opened a stream that the schedule lacks. The next extend() adds it, if it may exist.
  virtual void note_open(HostId peer, uint16_t ordinal) = 0;

  // Called before any stream starts, and after every event until Schedule::is_growing is false.
  // It sets that as it holds for its lane. After an error it returns the same error again.
  virtual Result<ChangedStreams> extend(Schedule& schedule, Storage& storage) = 0;
};

}  // namespace weft
