#pragma once

#include <functional>
#include <memory>

#include "core/transport/growth.h"

namespace weft::sim {

// Passes all on to a plan's own growth, and reports the streams that change on any of its lanes.
class WatchedGrowth final : public Growth {
 public:
  using Report = std::function<void(const Schedule&, const ChangedStreams&)>;

  WatchedGrowth(Growth& inner, const Report& report) : inner_(inner), report_(report) {
    if (Growth* next = inner.of_next_lane()) next_ = std::make_unique<WatchedGrowth>(*next, report);
  }

  Growth* of_next_lane() const override { return next_.get(); }
  Forecast forecast() const override { return inner_.forecast(); }
  double part_handed_over() const override { return inner_.part_handed_over(); }
  void follow_cables(std::function<double()> rate) override {
    inner_.follow_cables(std::move(rate));
  }
  void follow_queue(std::function<bool()> is_behind) override {
    inner_.follow_queue(std::move(is_behind));
  }
  void note_saved(int incoming, uint64_t offset) override { inner_.note_saved(incoming, offset); }
  void note_open(HostId peer, uint16_t ordinal) override { inner_.note_open(peer, ordinal); }
  void note_delivered(int outgoing, const Stream& stream, uint64_t offset) override {
    inner_.note_delivered(outgoing, stream, offset);
  }

  Result<ChangedStreams> extend(Schedule& schedule, Storage& storage) override {
    Result<ChangedStreams> changed = inner_.extend(schedule, storage);
    if (changed && !changed->empty()) report_(schedule, *changed);
    return changed;
  }

 private:
  Growth& inner_;
  Report report_;
  std::unique_ptr<WatchedGrowth> next_;
};

}  // namespace weft::sim
