#pragma once

#include <map>
#include <span>

#include "core/control/bulletin.h"
#include "core/control/store.h"

namespace weft {

// Keeps the bulletin for one tenure of a controller: gathers changes in a draft, and publishes a
// version only when the store has taken it, which is what fences off a leader who has been
// replaced.
class Editor {
 public:
  Editor(const Shape& shape, ControlStore& store);

  // Takes in a copy from the disk or from a node. Members only ever join, so all are kept, and the
  // drains that changed last win. It may come at any time: a node may have been cut off.
  void learn(const Bulletin& copy);

  void admit(HostId host);

  // Whether there is something to publish.
  bool has_news() const { return has_news_; }
  Status publish();

  // Publishes at once. On failure nothing has changed.
  Status set_drained(std::span<const Drain> drains, bool drained);

  const Bulletin& draft() const { return draft_; }
  const Bulletin& published() const { return published_; }

 private:
  void apply_orders();

  ControlStore& store_;
  Bulletin draft_;  // Its version is the greatest ever seen or tried.
  Bulletin published_;
  bool has_news_ = true;
  bool needs_epoch_ = true;
  bool drains_changed_ = false;

  // What operators have asked for in this tenure, which holds whatever is learnt later.
  std::map<Drain, bool> orders_;
};

}  // namespace weft
