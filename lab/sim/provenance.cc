#include "lab/sim/provenance.h"

#include <algorithm>

namespace weft::sim {

const ProvenanceMap::Run* ProvenanceMap::search(uint64_t address, Cursor& cursor) const {
  if (cursor.run != nullptr && cursor.run->next != nullptr && cursor.run->next->holds(address)) {
    return cursor.run = cursor.run->next;
  }
  auto run = runs_.upper_bound({.start = address});
  if (run == runs_.begin() || (--run)->end <= address) return nullptr;
  return cursor.run = &*run;
}

ProvenanceMap::Position ProvenanceMap::insert_before(Position next, const Run& run) {
  Position added;
  if (spare_.empty()) {
    added = runs_.insert(next, run);
  } else {
    spare_.back().value() = run;
    added = runs_.insert(next, std::move(spare_.back()));
    spare_.pop_back();
  }
  added->next = next == runs_.end() ? nullptr : &*next;
  if (added != runs_.begin()) std::prev(added)->next = &*added;
  return added;
}

ProvenanceMap::Position ProvenanceMap::erase(Position run) {
  if (run != runs_.begin()) std::prev(run)->next = run->next;
  spare_.emplace_back(runs_.extract(run++)).value() = {};
  return run;
}

void ProvenanceMap::assign(uint64_t address, uint64_t length, Provenance provenance,
                           Cursor& cursor) {
  const uint64_t end = address + length;
  const Provenance at_zero = provenance + -address;
  const auto is_continued = [&](const Run& run) {
    return run.end == address && run.start < address && run.at_zero == at_zero;
  };
  const auto stays_apart = [&](const Run& next) {
    return next.start > end || (next.end > end && next.at_zero != at_zero);
  };
  if (const Run* run = cursor.run;
      run != nullptr && is_continued(*run) && (run->next == nullptr || stays_apart(*run->next))) {
    run->end = end;
    if (run->next != nullptr) run->next->start = std::max(run->next->start, end);
    return;
  }

  auto next = runs_.lower_bound({.start = address});
  const Run* before = next == runs_.begin() ? nullptr : &*std::prev(next);
  if (before != nullptr) {
    if (before->end > end) next = insert_before(next, {end, before->end, before->at_zero});
    before->end = std::min(before->end, address);
  }
  while (next != runs_.end() && next->end <= end) next = erase(next);
  if (next != runs_.end()) next->start = std::max(next->start, end);

  if (before != nullptr && is_continued(*before)) {
    cursor.run = before;
    before->end = end;
  } else {
    cursor.run = &*insert_before(next, {address, end, at_zero});
  }
  // Blocks of a result come in any order, and would otherwise stay a run each.
  if (next != runs_.end() && next->start == end && next->at_zero == at_zero) {
    cursor.run->end = next->end;
    erase(next);
  }
}

}  // namespace weft::sim
