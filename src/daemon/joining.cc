#include "daemon/joining.h"

#include "core/control/encoding.h"

namespace weft {

Joining::Joining(const Cluster& cluster)
    : awaited_hosts_(hosts_that_must_agree(cluster)),
      fabric_id_(cluster.settings().fabric_id),
      awaits_controller_(awaited_hosts_.any()) {}

AwaitFabric Joining::waiter() {
  return [joining = joined_.get_future().share()] {
    try {
      joining.get();
      return true;
    } catch (const std::future_error&) {
      return false;
    }
  };
}

// A controller that names no fabric admits any host, so its list of members shows nothing.
void Joining::note_message(const ControlMessage& message) {
  if (!awaits_controller_ || !message.from.is_controller()) return;
  const std::optional<pb::Envelope> envelope = unwrap(message);
  awaits_controller_ =
      !envelope || envelope->fabric_id() != fabric_id_ || !envelope->poll().has_config();
}

bool Joining::note_members(const Bitmap& members, const std::function<bool(HostId)>& is_cabled) {
  if (awaits_controller_) return false;
  for (size_t host = 0; host < awaited_hosts_.size(); ++host) {
    const bool has_joined = host < members.size() && members[host];
    if (awaited_hosts_[host] && !has_joined && is_cabled(static_cast<HostId>(host))) return false;
  }
  joined_.set_value();
  return true;
}

}  // namespace weft
