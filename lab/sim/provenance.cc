#include "lab/sim/provenance.h"

#include <algorithm>

namespace weft::sim {

void ProvenanceMap::point(Cursor& cursor, std::set<Run>::const_iterator run) const {
  const auto next = std::next(run);
  cursor = {version_, &*run, next == runs_.end() ? nullptr : &*next};
}

const ProvenanceMap::Run* ProvenanceMap::search(uint64_t address, Cursor& cursor) const {
  auto run = runs_.upper_bound({.start = address});
  if (run == runs_.begin() || (--run)->end <= address) return nullptr;
  point(cursor, run);
  return cursor.run;
}

void ProvenanceMap::split_at(uint64_t address) {
  Cursor unused;
  const Run* run = search(address, unused);
  if (run == nullptr || run->start == address) return;
  runs_.insert({address, run->end, run->at_zero});
  run->end = address;
}

void ProvenanceMap::assign(uint64_t address, uint64_t length, Provenance provenance,
                           Cursor& cursor) {
  const uint64_t end = address + length;
  const Provenance at_zero = provenance + -address;
  const auto is_continued = [&](const Run& run) {
    return run.end == address && run.at_zero == at_zero;
  };
  if (cursor.version == version_ && is_continued(*cursor.run) &&
      (cursor.next == nullptr || cursor.next->end > end)) {
    cursor.run->end = end;
    if (cursor.next != nullptr) cursor.next->start = std::max(cursor.next->start, end);
    return;
  }

  ++version_;
  split_at(address);
  split_at(end);
  auto run = runs_.erase(runs_.lower_bound({.start = address}), runs_.lower_bound({.start = end}));
  if (run != runs_.begin() && is_continued(*std::prev(run))) {
    (--run)->end = end;
  } else {
    run = runs_.insert(run, {address, end, at_zero});
  }
  point(cursor, run);
}

}  // namespace weft::sim
