#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <vector>

#include "core/collective/staging_board.h"
#include "core/transport/schedule.h"

namespace weft {

class ResultCopies;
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
  // Keeps no reference to its arguments but the boards and `copies`. If there are those, it tells
  // them what is final in the first rank's output, and hears from them of the others'.
  StagingTracker(const Schedule& schedule, int slot_bytes, std::span<const RankMemory> ranks,
                 ResultCopies* copies = nullptr);

  // As in Storage.
  bool awaits_input() const;
  uint64_t input_present(Place place, uint64_t bytes) const;

  // For helpers, on any thread. The first is as in SumsAhead, and asks no rank for anything.
  uint64_t end_of_gap(uint64_t offset, uint64_t bytes) const;
  void note_copied(uint64_t offset, uint64_t bytes);

  // For a schedule that grows, which is that of an all-reduce. Nobody can say beforehand which
  // streams will read or write a slice. But each byte of the result is written to every rank once,
  // and that byte of the input has then been used. So only those writes count, for both.
  void follow_growth(int incoming, const Stream& stream, uint64_t saved);

  // For an input that is present: where its bytes from `offset` on lie in the rank's memory, and
  // how many follow there without a break. The rank's word is not trusted.
  struct Stretch {
    uint64_t offset = 0;
    uint64_t bytes = UINT64_MAX;
  };
  Stretch find_input(size_t rank, uint64_t offset) const;

  void note_saved(int stream, uint64_t offset) { advance(incoming_[stream], offset); }
  void note_delivered(int stream, uint64_t offset) {
    if (!outgoing_.empty()) advance(outgoing_[stream], offset);
  }

 private:
  // One rank's input or output.
  struct Tensor {
    Buffer buffer;
    uint64_t rank;
    StagingBoard* board;  // Null for the output that `copies` are made from.
    std::function<void()> wake;
    uint32_t round;
    uint64_t bytes;
    uint64_t slice_bytes;
    std::vector<std::atomic<uint64_t>> uses_left;  // By slice: bytes yet to be read, or written.
    std::vector<std::atomic<bool>> is_reached;     // By any stream.
    bool reuses_frames = false;
    ResultCopies* copies = nullptr;

    bool holds(Place place) const {
      return place.buffer == buffer && (place.rank == rank || place.rank == Place::kEveryRank);
    }
    bool lacks(size_t slice) const;
    void want(size_t slice) const;
    void want_from(uint64_t offset, uint64_t lead) const;
    void finish(size_t slice) const;
    void expect_each_byte_once();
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
    size_t ranges = 0;  // That have been looked at, if the schedule grows.

    uint64_t input_end = 0;  // Of its last use of an input.
    uint64_t wanted_until = 0;
    size_t first_unwanted = 0;
  };

  void track(const RankMemory& rank, uint64_t index, const Staging& staging, bool is_output_copied);
  void expect_result(const Schedule& schedule);
  static void list_results(const Stream& stream, Uses& uses);
  Uses count_uses(const Stream& stream);
  void advance(Uses& uses, uint64_t offset);
  void want_ahead(Uses& uses);
  template <typename Visit>
  void for_each_slice(const Use& use, uint64_t from, uint64_t to, Visit visit);

  int slot_bytes_;
  std::vector<Tensor> tensors_;
  std::vector<Tensor> copied_outputs_;  // No stream writes these.
  std::vector<Uses> incoming_;
  std::vector<Uses> outgoing_;  // None if the schedule grows.

  // For inputs that pass through frames.
  std::vector<int> framed_input_of_;  // By rank: an index into tensors_, or -1.
  uint64_t lead_bytes_ = 0;
  uint64_t readers_ = 0;  // The streams whose uses of an input are listed.
  std::atomic<uint64_t> readers_under_way_ = 0;
};

}  // namespace weft
