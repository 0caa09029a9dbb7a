#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <vector>

#include "core/collective/staging_board.h"
#include "core/transport/schedule.h"

namespace weft {

struct RankMemory;

// For a rank that copies while the operation runs. Any lane calls `wake` when the board has news.
struct Staging {
  StagingBoard* board = nullptr;
  std::function<void()> wake;
};

// The daemon's side of its ranks' StagingBoards, for one schedule. Lanes share it, each with
// streams of its own.
class StagingTracker {
 public:
  // Keeps no reference to its arguments but the boards.
  StagingTracker(const Schedule& schedule, int slot_bytes, std::span<const RankMemory> ranks);

  // As in Storage.
  bool awaits_input() const;
  uint64_t input_present(Place place, uint64_t bytes) const;

  void note_saved(int stream, uint64_t offset) { advance(incoming_[stream], offset); }
  void note_delivered(int stream, uint64_t offset) { advance(outgoing_[stream], offset); }

 private:
  // One rank's input or output.
  struct Tensor {
    Buffer buffer;
    uint64_t rank;
    StagingBoard& board;
    std::function<void()> wake;
    uint32_t round;
    uint64_t slice_bytes;
    std::vector<std::atomic<uint64_t>> uses_left;  // By slice: bytes yet to be read, or written.

    bool holds(Place place) const {
      return place.buffer == buffer && (place.rank == rank || place.rank == Place::kEveryRank);
    }
    bool lacks(size_t slice) const;
    void finish(size_t slice) const;
  };

  // A stretch of a stream that reads an input, or writes an output.
  struct Use {
    uint64_t start = 0;
    uint64_t end = 0;
    Width width;
    Place place;
  };
  struct Uses {
    std::vector<Use> list;  // By their starts.
    size_t first_unfinished = 0;
    uint64_t offset = 0;
  };

  void track(const RankMemory& rank, uint64_t index, const Staging& staging);
  Uses count_uses(const Stream& stream);
  void advance(Uses& uses, uint64_t offset);
  template <typename Visit>
  void for_each_slice(const Use& use, uint64_t from, uint64_t to, Visit visit);

  int slot_bytes_;
  std::vector<Tensor> tensors_;
  std::vector<Uses> incoming_;
  std::vector<Uses> outgoing_;
};

}  // namespace weft
