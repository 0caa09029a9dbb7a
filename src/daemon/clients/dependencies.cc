#include "daemon/clients/dependencies.h"

namespace weft::clients {

Dependencies::~Dependencies() {
  for (const auto& [key, entry] : entries_) ++entry.budget->dependencies;
}

void Dependencies::note(int rank, const Dependency& dependency,
                        std::optional<Instant> progress_ahead,
                        const std::shared_ptr<Budget>& budget) {
  if (const auto old = entries_.extract({rank, dependency.queue})) {
    ++old.mapped().budget->dependencies;
  }
  if (dependency.has_ended != 0 || budget->dependencies == 0) return;
  entries_[{rank, dependency.queue}] = {dependency.awaited_queue, progress_ahead, budget};
  --budget->dependencies;
}

void Dependencies::forget(int rank) {
  auto each = entries_.lower_bound({rank, 0});
  for (; each != entries_.end() && each->first.first == rank; each = entries_.erase(each)) {
    ++each->second.budget->dependencies;
  }
}

const Dependencies::Entry* Dependencies::find(int rank, Sequence sequence) const {
  const Sequence queue = start_of_queue({.sequence = sequence}).sequence;
  const auto found = entries_.lower_bound({rank, queue});
  return found != entries_.upper_bound({rank, queue + 1}) ? &found->second : nullptr;
}

std::optional<Sequence> Dependencies::awaited_by(int rank, Sequence sequence) const {
  const Entry* const entry = find(rank, sequence);
  if (entry == nullptr || entry->progress_ahead) return std::nullopt;
  return start_of_queue({.sequence = entry->awaited_queue}).sequence;
}

std::optional<Instant> Dependencies::progress_ahead_of(int rank, Sequence sequence) const {
  const Entry* const entry = find(rank, sequence);
  return entry != nullptr ? entry->progress_ahead : std::nullopt;
}

}  // namespace weft::clients
