#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/address_space.h"
#include "client/copiers.h"
#include "client/device_pin.h"
#include "client/mappings.h"
#include "client/page_collapser.h"
#include "client/spares.h"
#include "client_protocol/client_memory.h"
#include "io/descriptor.h"

namespace weft::clients {

// The client's side of its shared memory: one nameless, sparse file, handed to the daemon once. It
// holds the slots, the application's buffers, and what operations borrow while they run.
//
// Only the tables and borrowed bytes may be used by several threads at once.
class Arena {
 public:
  static Result<Arena> create();

  int descriptor() const { return file_->get(); }
  const std::shared_ptr<const Descriptor>& file() const { return file_; }
  SlotTable& table() const { return *table_; }

  // The application's buffers. One that may hold anything is a spare block, and becomes one again.
  enum class Contents : uint8_t { kZeros, kAnything };
  Result<void*> allocate(uint64_t bytes, Contents wanted = Contents::kZeros);
  Result<uint64_t> free(void* buffer);  // Returns its size.

  bool contains(const void* pointer) const { return mappings_.offset_of(pointer).has_value(); }

  // Where these bytes lie, or nothing if they are ordinary memory.
  Result<std::optional<Extent>> find(const void* pointer, uint64_t bytes) const;

  // The same, and until they are unpinned their buffer cannot be freed.
  Result<std::optional<Extent>> pin(const void* pointer, uint64_t bytes);
  void unpin(Extent extent);

  // For pinned bytes that the daemon is to use in place. Takes now what withdraw() would need for
  // the pages that they share with other bytes. Returns false if the process may not have that.
  bool guard_ends(Extent extent);
  void release_ends(Extent extent);

  // It may hold anything. Most of a workspace is never touched, nor most of an input's frames, so
  // those have spares of their own. So has what is pinned, which is never divided, moved or given
  // to the application.
  enum class Use : uint8_t { kWhole, kWorkspace, kFrames, kPinned };
  Result<Extent> borrow(uint64_t bytes, Use use = Use::kWhole);
  void give_back(Extent extent);

  // A first large reduction would stop the daemon for every page of scratch that it touches. So
  // once the application has a large buffer of zeros, this gives pages to the start of the
  // workspace that such a call will borrow. Only once, and unused pages are freed after a minute.
  bool may_prepare_workspace() const;
  void prepare_workspace();

  // The same as borrow(), for bytes that this process reads or writes too.
  struct Mapped {
    Extent extent;
    std::span<std::byte> bytes;
    bool is_new = false;  // It has no pages yet, and commit() will give it none.
    DevicePin* pin = nullptr;
  };
  Result<Mapped> borrow_mapped(uint64_t bytes, Use use = Use::kWhole);

  void set_pinning(const weft_pinning& pinning) { pinning_ = pinning; }
  bool pins() const { return pinning_.has_value(); }

  // From now on, threads help with large copies, and move what is lent to the daemon again and
  // again into huge pages. Before any loan.
  void use_threads();
  Copiers::Team copiers_for_one_of(size_t ranks) const;
  void note_lent(Extent extent);
  void note_returned(Extent extent);

  // Frees the spares that have been idle for long. To be called about once a second.
  void trim(Instant now);

  // Before the daemon is told of them. A page counts against whoever touches it first, and a tenant
  // has only a share of what counts against the daemon. For the operator these do nothing.
  Status commit(Extent extent);
  Status commit_slot(uint32_t slot);

  // For when the daemon has stopped answering in mid-operation: were it to wake, it would send
  // whatever the inputs then held. From now on it sees nothing that the application writes to these
  // parts of its buffers, and the application sees nothing that it writes to the outputs, whose
  // bytes may be lost.
  struct InUse {
    std::vector<Extent> inputs;
    std::vector<Extent> outputs;
  };
  void withdraw(const InUse& in_use);

  // The same for these buffers alone, which from now on go through copies. Returns false if the
  // daemon has other uses for them, or the process may not have them as private memory.
  bool withdraw_buffers(const InUse& in_use);

  // The same for the buffer of one input, which the daemon then goes on reading as it is now. False
  // also if it has an output there.
  bool withdraw_input(Extent input, const InUse& all);

 private:
  // A private mapping of part of the file. Until it is written to, it shows what the file holds.
  struct Unmap {
    size_t bytes;
    void operator()(void* view) const;
  };
  using PrivateView = std::unique_ptr<void, Unmap>;

  struct Block {
    uint64_t reserved = 0;
    uint64_t allocated = 0;        // What the application asked for. Zero if the block is ours.
    std::byte* address = nullptr;  // Once it is mapped.
    Use use = Use::kWhole;
    Spares::Place place;  // Among the spares, if it is to become one.
    int pins = 0;
    int uses_in_place = 0;
    bool is_freed = false;  // By the application, but an abandoned call still has it in place.
    PrivateView reserve;    // For withdraw(), where private memory is rationed.
    bool is_shared = true;
    std::unique_ptr<DevicePin> device_pin;
    bool is_spare = false;           // Or it has been one.
    std::vector<bool> is_committed;  // For each of its pages, once any has been.
  };
  using Blocks = std::map<uint64_t, Block>;

  // For a page of which operations use only a part.
  struct Guard {
    PrivateView view;
    int users = 0;
  };

  struct Prepared {
    Blocks::iterator block;  // Longer than any call on that buffer needs.
    uint64_t bytes_with_pages;
    std::optional<Instant> since;
  };

  explicit Arena(Descriptor file);

  Status map(Blocks::iterator block);
  Blocks::iterator block_at(uint64_t offset) { return std::prev(blocks_.upper_bound(offset)); }
  void finish_freeing(Blocks::iterator block);
  std::byte* address_of(uint64_t offset) const;
  Spares& spares_for(Use use) { return spares_[static_cast<size_t>(use)]; }
  Result<Blocks::iterator> take(uint64_t bytes, Use use);
  std::optional<Extent> take_prepared(uint64_t size);
  void release_prepared();
  std::optional<uint64_t> take_part(uint64_t bytes);
  Result<Blocks::iterator> reserve(uint64_t bytes);
  PrivateView map_privately(uint64_t offset, uint64_t bytes) const;
  bool populate(Extent pages) const;
  bool is_rationed() const;
  bool make_private(uint64_t offset, Block& block) const;
  bool is_shared(Extent extent) const;
  std::array<std::optional<uint64_t>, 2> shared_end_pages(Extent extent) const;
  Extent unshared_pages(Extent extent) const;
  void replace_with_copy(Extent pages) const;
  void detach(Extent output) const;
  void release(Blocks::iterator block);
  void release_spares();

  std::shared_ptr<const Descriptor> file_;
  Mappings mappings_;
  SlotTable* table_ = nullptr;
  bool never_overcommits_;
  AddressSpace offsets_;
  Blocks blocks_;
  // The blocks that are lent in parts, and the size of each part. Both by offset.
  std::map<uint64_t, std::map<uint64_t, uint64_t>> divided_;
  std::map<uint64_t, Guard> guards_;  // By offset. Idle ones stay, to spare system calls.
  size_t idle_guards_ = 0;
  bool withdrawn_ = false;
  std::array<Spares, 4> spares_{Spares(), Spares(/*are_workspaces=*/true), Spares(),
                                Spares()};  // By use.
  uint64_t largest_buffer_ = 0;             // Of zeros.
  bool may_prepare_ = true;
  std::optional<Prepared> prepared_;
  std::unique_ptr<PageCollapser> collapser_;
  std::unique_ptr<Copiers> copiers_;
  std::optional<weft_pinning> pinning_;
};

}  // namespace weft::clients
