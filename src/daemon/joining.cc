#include "daemon/joining.h"

#include "core/node/host.h"

namespace weft {

AwaitFabric Joining::waiter(std::function<CablingVersion()> read_cabling) {
  return [question = question_, read_cabling = std::move(read_cabling),
          joining = joined_.get_future().share()](bool is_related) {
    if (!question->is_asked && is_related) question->stored = read_cabling();
    question->is_asked = true;
    try {
      joining.get();
      return true;
    } catch (const std::future_error&) {
      return false;
    }
  };
}

bool Joining::advance(Host& host, Instant now) {
  if (!question_->is_asked) return false;
  if (!std::exchange(has_asked_, true)) host.doubt_fabric(question_->stored, now);
  if (host.doubts_fabric()) return false;
  joined_.set_value();
  return true;
}

}  // namespace weft
