#include "daemon/clients/dependencies.h"

namespace weft::clients {

Dependencies::~Dependencies() {
  for (const auto& [key, entry] : entries_) ++entry.budget->dependencies;
}

void Dependencies::note(int rank, const Dependency& dependency,
                        const std::shared_ptr<Budget>& budget) {
  if (const auto old = entries_.extract({rank, dependency.queue})) {
    ++old.mapped().budget->dependencies;
  }
  if (dependency.has_ended != 0 || budget->dependencies == 0) return;
  entries_[{rank, dependency.queue}] = {dependency.awaited_queue, budget};
  --budget->dependencies;
}

void Dependencies::forget(int rank) {
  auto each = entries_.lower_bound({rank, 0});
  for (; each != entries_.end() && each->first.first == rank; each = entries_.erase(each)) {
    ++each->second.budget->dependencies;
  }
}

std::optional<Sequence> Dependencies::awaited_by(int rank, Sequence sequence) const {
  const Sequence queue = start_of_queue({.sequence = sequence}).sequence;
  const auto found = entries_.lower_bound({rank, queue});
  if (found == entries_.upper_bound({rank, queue + 1})) return std::nullopt;
  return start_of_queue({.sequence = found->second.awaited_queue}).sequence;
}

}  // namespace weft::clients
