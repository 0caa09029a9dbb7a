#pragma once

#include <vector>

#include "core/base/ring.h"
#include "lab/sim/provenance.h"
#include "lab/sim/task.h"

namespace weft::sim {

// Stands in for an operation's memory when payloads are left out. It follows the provenance of
// every byte, and reports:
//   - a slot that is written twice, or not at all;
//   - a stream that is saved out of order, or past a gap;
//   - bytes that are read before they have been saved;
//   - an output that is not exactly the right ranks' inputs, once each, from the right offset.
class CheckingStorage final : public TaskMemory, public Storage {
 public:
  CheckingStorage(const Task& task, HostId host, int slot_bytes);

  Storage& attach(const Schedule& schedule, size_t shared_epochs) override;
  std::optional<std::string> find_flaw() const override;

  Payload read(const Range& range, uint64_t at, int length) override;
  Payload combine(const Range& range, const Terms& terms, uint64_t at, int length) override;
  void write(const Range& range, uint64_t at, int length, const Payload& payload) override;
  std::span<std::byte> records() override { return records_; }
  void follow_growth(int index, const Stream& stream) override;
  bool has_stand_ins() const override { return true; }
  void save(int stream, uint64_t offset) override;
  uint64_t saved(int stream) const override {
    return stream < std::ssize(incoming_) ? incoming_[stream].saved : 0;
  }
  void prefetch(Prefetcher& prefetcher) const override;
  void prefetch_stream(Prefetcher& prefetcher, int incoming) const override;

 private:
  // Nearly every slot is one piece. One that spans runs carries a list of them as its payload.
  struct Piece {
    Provenance provenance;
    uint64_t length = 0;
  };
  using Pieces = std::vector<Piece>;

  // Written, and waiting for the slots before it.
  struct Slot {
    uint64_t address = 0;
    Provenance provenance;
    uint32_t length = 0;  // 0 for a gap.
    uint16_t ranks = 1;   // In whose outputs it lands.
    bool is_mixed = false;
  };

  struct Incoming {
    uint64_t saved = 0;
    uint64_t length = 0;
    Ring<Slot> unsaved;
    ProvenanceMap::Cursor read_cursor;  // For terms that it has landed.

    void prefetch(Prefetcher& prefetcher) const {
      unsaved.prefetch();
      read_cursor.prefetch(prefetcher);
    }
  };

  bool is_record(Place place) const {
    return place.buffer == Buffer::kScratch && place.offset < records_.size();
  }
  uint64_t signature_of(int rank) const;
  uint64_t address_of(Place place) const;
  Piece first_piece(Place place, uint64_t length, ProvenanceMap::Cursor& cursor);
  Pieces pieces_of(Place place, uint64_t length);
  Pieces reduced(const Pieces& arrived, Place with, bool rounds);
  Slot* claim_slot(const Range& range, uint64_t at);
  void commit(const Slot& slot, int stream);
  std::optional<std::string> find_flaw_in_output(uint64_t local) const;
  void complain(const char* what, uint64_t offset);

  const Task& task_;
  uint64_t slot_bytes_;
  std::span<const int> local_ranks_;
  uint64_t local_signature_ = 0;  // Of the sum over them.

  // A write does not say which stream it is for, so that is found from its range's address. These
  // are the addresses of all streams' first ranges, in rising order, and whose they are.
  std::vector<const Range*> first_ranges_;
  std::vector<int> stream_of_range_;

  std::vector<Incoming> incoming_;
  std::vector<std::byte> records_;
  ProvenanceMap memory_;
  std::vector<ProvenanceMap::Cursor> write_cursors_;  // By stream, and then by local rank.
  ProvenanceMap::Cursor from_cursor_;
  ProvenanceMap::Cursor with_cursor_;
  std::vector<Pieces> mixed_;  // Indexed by the provenance word of a mixed slot.
  size_t mixed_unsaved_ = 0;
  std::optional<std::string> flaw_;
};

}  // namespace weft::sim
