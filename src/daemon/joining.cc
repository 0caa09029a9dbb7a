#include "daemon/joining.h"

#include "core/node/host.h"

namespace weft {

AwaitFabric Joining::waiter() {
  return [is_awaited = is_awaited_, joining = joined_.get_future().share()] {
    *is_awaited = true;
    try {
      joining.get();
      return true;
    } catch (const std::future_error&) {
      return false;
    }
  };
}

bool Joining::advance(Host& host, Instant now) {
  if (!*is_awaited_) return false;
  if (!std::exchange(has_asked_, true)) host.doubt_fabric(now);
  if (host.doubts_fabric()) return false;
  joined_.set_value();
  return true;
}

}  // namespace weft
