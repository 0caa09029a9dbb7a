#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/wire/messages.h"

namespace weft {

// Notices acknowledgements that never came. Losing one costs a stream nothing, but it may be the
// only sign of a fault on a link that carries no data.
class AckWatch {
 public:
  // Returns the path of one that has now been missing for `patience`. Numbers wrap, so one that
  // says less than another has said is never taken for a later one.
  std::optional<PathId> receive(const Ack& ack, Duration patience, Instant now) {
    if (missing_ && ack.number == missing_->number) missing_.reset();
    const int ahead = ack.received < received_ ? 0 : static_cast<int8_t>(ack.number - newest_);
    received_ = std::max(received_, ack.received);
    if (ahead > 1 && !missing_) {
      missing_ = {static_cast<uint8_t>(ack.number - 1), ack.previous_path, now};
    }
    if (ahead > 0) newest_ = ack.number;
    if (!missing_ || now - missing_->since < patience) return std::nullopt;
    return std::exchange(missing_, std::nullopt)->path;
  }

  void restart_at(const Ack& ack) {
    newest_ = ack.number;
    received_ = ack.received;
    missing_.reset();
  }

 private:
  struct Missing {
    uint8_t number;
    PathId path;
    Instant since;
  };

  uint8_t newest_ = 0;
  uint64_t received_ = 0;
  std::optional<Missing> missing_;
};

}  // namespace weft
