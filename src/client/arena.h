#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client_protocol/client_memory.h"
#include "io/descriptor.h"

namespace weft::clients {

// The client's side of its shared memory: one nameless, sparse file, handed to the daemon once. It
// holds the slots, the application's buffers, and what operations borrow while they run.
//
// Only the copies and the slots may be used by several threads at once.
class Arena {
 public:
  static Result<Arena> create();

  int descriptor() const { return file_->get(); }
  const std::shared_ptr<const Descriptor>& file() const { return file_; }
  SlotTable& table() const { return memory_->table(); }
  const FailureNotes& failure_notes() const { return memory_->failure_notes(); }

  // The application's buffers.
  Result<void*> allocate(uint64_t bytes);
  Status free(void* buffer);

  // Where these bytes lie, or nothing if they are ordinary memory.
  Result<std::optional<Extent>> find(const void* pointer, uint64_t bytes) const;

  // The same, and until they are unpinned their buffer cannot be freed.
  Result<std::optional<Extent>> pin(const void* pointer, uint64_t bytes);
  void unpin(Extent extent);

  // For pinned bytes that the daemon is to use in place. Takes now what withdraw() would need for
  // the pages that they share with other bytes. Returns false if the process may not have that.
  bool guard_ends(Extent extent);
  void release_ends(Extent extent);

  // For staging and workspaces. It may hold anything.
  Result<Extent> borrow(uint64_t bytes);
  void give_back(Extent extent);
  void clear(Extent extent) const;

  // Before the daemon is told of them. A page counts against whoever touches it first, and a tenant
  // has only a share of what counts against the daemon. For the operator these do nothing.
  Status commit(Extent extent);
  Status commit_slot(uint32_t slot);
  Status commit_failure_notes(size_t members);

  // Through the kernel, which turns a bad pointer into an error.
  Status copy_in(Extent to, const void* from) const;
  Status copy_out(Extent from, void* to) const;

  std::span<std::byte> bytes_of(Extent borrowed) const;

  // For when the daemon has stopped answering in mid-operation: were it to wake, it would send
  // whatever the inputs then held. From now on it sees nothing that the application writes to these
  // parts of its buffers, and the application sees nothing that it writes to the outputs, whose
  // bytes may be lost.
  struct InUse {
    std::vector<Extent> inputs;
    std::vector<Extent> outputs;
  };
  void withdraw(const InUse& in_use);

 private:
  // A private mapping of part of the file. Until it is written to, it shows what the file holds.
  struct Unmap {
    size_t bytes;
    void operator()(void* view) const;
  };
  using PrivateView = std::unique_ptr<void, Unmap>;

  struct Block {
    uint64_t reserved = 0;
    uint64_t allocated = 0;  // What the application asked for. Zero if the block is ours.
    int pins = 0;
    PrivateView reserve;  // For withdraw(), where private memory is rationed.
    bool is_shared = true;
    std::vector<bool> is_committed;  // For each of its pages, once any has been.
  };
  using Blocks = std::map<uint64_t, Block>;

  // For a page of which operations use only a part.
  struct Guard {
    PrivateView view;
    int users = 0;
  };

  Arena(Descriptor file, std::shared_ptr<ClientMemory> memory);

  Result<Blocks::iterator> reserve(uint64_t bytes);
  std::optional<uint64_t> find_gap(uint64_t from, uint64_t bytes) const;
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
  void trim_spares(uint64_t most_bytes);

  std::shared_ptr<const Descriptor> file_;
  std::shared_ptr<ClientMemory> memory_;
  bool never_overcommits_;
  Blocks blocks_;
  std::map<uint64_t, Guard> guards_;  // By offset. Idle ones stay, to spare system calls.
  size_t idle_guards_ = 0;
  uint64_t cursor_ = 0;
  bool withdrawn_ = false;

  // Blocks that were given back keep their pages, which would be slow to fault in again.
  std::list<Extent> spares_;  // The latest first.
  uint64_t spare_bytes_ = 0;
  uint64_t borrowed_bytes_ = 0;
  uint64_t most_borrowed_bytes_ = 0;
};

}  // namespace weft::clients
