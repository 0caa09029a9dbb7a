#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "core/base/prefetcher.h"

namespace weft::sim {

// What a stretch of bytes is, without the bytes: whose inputs were added up in it, from which
// offset in them, and how often they were rounded. It fits in the word that stands in for a
// payload.
//
// Each rank has a random odd signature, and a sum has the sum of its terms' signatures. A term that
// is missing or repeated always changes that; several mistakes cancel once in 2^22.
class Provenance {
 public:
  constexpr Provenance() = default;

  static constexpr Provenance from_word(uint64_t word) { return Provenance(word); }
  static constexpr Provenance of(uint64_t signature, uint64_t offset) {
    return Provenance(offset << kOffsetShift | (signature & kSignatureMask));
  }

  constexpr uint64_t word() const { return word_; }
  constexpr uint64_t offset() const { return word_ >> kOffsetShift; }  // Modulo 64 GiB.
  constexpr uint64_t signature() const { return word_ & kSignatureMask; }

  // The most roundings that any one term has been through. The count stops at kMostRoundings.
  constexpr int roundings() const {
    return static_cast<int>(word_ >> kSignatureBits & kMostRoundings);
  }
  constexpr Provenance rounded() const {
    return with_roundings(std::min(roundings() + 1, kMostRoundings));
  }
  constexpr Provenance with_roundings(int count) const {
    return Provenance(of(signature(), offset()).word_ | static_cast<uint64_t>(count)
                                                            << kSignatureBits);
  }

  // That of the bytes so much further on.
  constexpr Provenance operator+(uint64_t bytes) const {
    return Provenance(word_ + (bytes << kOffsetShift));
  }

  // Adding bytes from different offsets gives nonsense, which no expected result equals.
  constexpr Provenance reduced_with(Provenance other) const {
    const uint64_t nonsense = offset() == other.offset() ? 0 : 0x5bd1e99 + 2 * other.offset();
    return of(signature() + other.signature() + nonsense, offset())
        .with_roundings(std::max(roundings(), other.roundings()));
  }

  constexpr bool operator==(const Provenance&) const = default;

 private:
  static constexpr int kSignatureBits = 23;
  static constexpr int kOffsetShift = 28;
  static constexpr int kMostRoundings = (1 << (kOffsetShift - kSignatureBits)) - 1;
  static constexpr uint64_t kSignatureMask = (uint64_t{1} << kSignatureBits) - 1;

  explicit constexpr Provenance(uint64_t word) : word_(word) {}

  uint64_t word_ = 0;
};

// The provenance of every written byte of a memory, as runs: a 3 GB tensor takes a few thousand.
class ProvenanceMap {
 public:
  // Mutable because a run grows and shrinks in place, which never changes the order of runs.
  struct Run {
    mutable uint64_t start = 0;
    mutable uint64_t end = 0;
    mutable Provenance at_zero;  // What address 0 would hold if the run reached back so far.
    mutable const Run* next = nullptr;

    bool holds(uint64_t address) const { return start <= address && address < end; }
    Provenance at(uint64_t address) const { return at_zero + address; }
    bool operator<(const Run& other) const { return start < other.start; }
    void prefetch(Prefetcher& /*prefetcher*/) const {
      if (next != nullptr) fetch_ahead(next, sizeof(Run));
    }
  };

  // Lets a reader or a writer that moves forwards do without a search. It is only a guess, and is
  // safe to follow because no run's memory is ever freed.
  struct Cursor {
    const Run* run = nullptr;

    void prefetch(Prefetcher& prefetcher) const {
      if (run != nullptr) prefetcher.follow(*run);
    }
  };

  // Null if `address` was never written.
  const Run* find(uint64_t address, Cursor& cursor) const {
    return cursor.run != nullptr && cursor.run->holds(address) ? cursor.run
                                                               : search(address, cursor);
  }

  void assign(uint64_t address, uint64_t length, Provenance provenance, Cursor& cursor);

 private:
  using Position = std::set<Run>::const_iterator;

  const Run* search(uint64_t address, Cursor& cursor) const;
  Position insert_before(Position next, const Run& run);
  Position erase(Position run);

  std::set<Run> runs_;
  std::vector<std::set<Run>::node_type> spare_;  // They hold no address.
};

}  // namespace weft::sim
