#include "daemon/clients/loans.h"

namespace weft::clients {

Status Loans::take(std::initializer_list<Bytes> parts) {
  const std::vector<uint32_t> regions = mark_new_regions(parts);
  if (regions.empty()) return {};
  Status taken = ledger_->lend_within_share(reinterpret_cast<uint64_t>(base_), regions);
  if (!taken) {
    for (const uint32_t region : regions) lent_.reset(region);
  }
  return taken;
}

void Loans::note_use(Bytes part) {
  const std::vector<uint32_t> regions = mark_new_regions({part});
  if (!regions.empty()) ledger_->lend(reinterpret_cast<uint64_t>(base_), regions);
}

Status Loans::standing() const {
  return file_->is_overdrawn ? ledger_->overdraft(file_->share) : Status();
}

std::vector<uint32_t> Loans::mark_new_regions(std::initializer_list<Bytes> parts) {
  constexpr uint64_t kBytes = MemoryLedger::kRegionBytes;
  std::vector<uint32_t> regions;
  for (const Bytes part : parts) {
    if (part.empty()) continue;
    const auto offset = static_cast<uint64_t>(part.data() - base_);
    for (uint64_t region = offset / kBytes; region * kBytes < offset + part.size(); ++region) {
      if (!lent_[region]) regions.push_back(static_cast<uint32_t>(region));
      lent_[region] = true;
    }
  }
  return regions;
}

}  // namespace weft::clients
