#pragma once

#include <bitset>
#include <initializer_list>

#include "daemon/clients/memory_ledger.h"

namespace weft::clients {

// The regions of one tenant's client's memory that the daemon may touch. Each is entered in the
// ledger when it is first lent.
class Loans {
 public:
  using Bytes = std::span<const std::byte>;

  Loans(std::shared_ptr<MemoryLedger> ledger, const std::byte* base,
        std::shared_ptr<const MemoryLedger::File> file)
      : ledger_(std::move(ledger)), base_(base), file_(std::move(file)) {}

  // Before they are touched. Takes none of them if they would pass the tenant's share.
  Status take(std::initializer_list<Bytes> parts);

  // For slots and messages, which must be touched even to refuse a request. It may overdraw.
  void note_use(Bytes part);

  // An error once the client has passed its share. It must then be given no more work.
  Status standing() const;

 private:
  std::vector<uint32_t> mark_new_regions(std::initializer_list<Bytes> parts);

  std::shared_ptr<MemoryLedger> ledger_;
  const std::byte* base_;
  std::shared_ptr<const MemoryLedger::File> file_;
  std::bitset<MemoryLedger::kRegions> lent_;
};

}  // namespace weft::clients
