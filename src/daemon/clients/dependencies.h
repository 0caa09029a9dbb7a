#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "client_protocol/client_memory.h"
#include "client_protocol/protocol.h"

namespace weft::clients {

// What the local ranks of one group have said of their calls that wait for another queue.
class Dependencies {
 public:
  Dependencies() = default;
  Dependencies(const Dependencies&) = delete;
  Dependencies& operator=(const Dependencies&) = delete;
  ~Dependencies();

  // One that the budget has no room for is dropped, and its rank then counts as late.
  void note(int rank, const Dependency& dependency, std::optional<Instant> progress_ahead,
            const std::shared_ptr<Budget>& budget);
  void forget(int rank);

  bool empty() const { return entries_.empty(); }

  // The start of the queue for which the rank's next call in the queue of `sequence` waits.
  std::optional<Sequence> awaited_by(int rank, Sequence sequence) const;

  // If that call waits for room in its client instead: when the calls that have it last advanced.
  std::optional<Instant> progress_ahead_of(int rank, Sequence sequence) const;

 private:
  struct Entry {
    Sequence awaited_queue = 0;
    std::optional<Instant> progress_ahead;
    std::shared_ptr<Budget> budget;
  };

  const Entry* find(int rank, Sequence sequence) const;

  std::map<std::pair<int, Sequence>, Entry> entries_;  // By rank and queue.
};

}  // namespace weft::clients
