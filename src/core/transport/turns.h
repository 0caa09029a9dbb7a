#pragma once

#include <optional>
#include <vector>

#include "core/transport/request.h"

namespace weft {

class Operation;

// Shares the host's outgoing link by deficit round robin: among groups in proportion to their
// weights, and evenly among the operations of one group. All files together count as one group, so
// that a checkpoint takes no more for having many.
class Turns {
 public:
  void add(Operation& operation, const Request& request);
  void remove(const Operation& operation, const Request& request);
  bool empty() const { return classes_.empty(); }

  // Offers the link to operations until `transmit(operation)` returns true. If none does, nobody
  // loses a turn: they may all be waiting for one window.
  template <typename Transmit>
  bool offer(Transmit transmit) {
    const size_t first = current_ + (deficit_ < lightest_ ? 1 : 0);
    for (size_t tried = 0; tried < classes_.size(); ++tried) {
      const size_t index = (first + tried) % classes_.size();
      if (!classes_[index].offer(transmit)) continue;
      charge(index, first + tried != current_);
      return true;
    }
    return false;
  }

 private:
  struct Class {
    std::optional<GroupId> group;  // None for the files.
    Weight weight = 0;
    Weight carried = 0;  // What its last turn left over, which was too little for a packet.
    std::vector<Operation*> operations;
    size_t next = 0;

    template <typename Transmit>
    bool offer(Transmit& transmit) {
      for (size_t tried = 0; tried < operations.size(); ++tried) {
        if (++next >= operations.size()) next = 0;
        if (transmit(*operations[next])) return true;
      }
      return false;
    }
  };

  std::vector<Class>::iterator find(const Request& request);
  void charge(size_t index, bool starts_turn);
  void find_lightest();

  std::vector<Class> classes_;
  size_t current_ = 0;
  Weight deficit_ = 0;   // What is left of the current turn.
  Weight lightest_ = 1;  // The price of a packet, so that every turn is worth at least one.
};

}  // namespace weft
