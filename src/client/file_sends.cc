// A client's sends of files: ordering them, handing them over to the daemon, reporting failures.

#include <cstdio>
#include <thread>

#include "client/client.h"
#include "core/base/text.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

constexpr Duration kFlushGlance = 5ms;

}  // namespace

Result<Operation*> Client::order_file(FileOrder order, std::string_view name, Descriptor source,
                                      SourceStamp stamp) {
  const std::lock_guard lock(mutex_);
  const Result<Operation*> taken = take_slot(std::chrono::milliseconds(order.timeout_ms));
  if (!taken) return taken;
  order.slot = (*taken)->slot;
  slot_of(**taken).set_source_version(stamp.version);
  slot_of(**taken).set_source_digest(stamp.digest);
  if (const auto found = keys_of_hosts_found_.find(order.receiver);
      found != keys_of_hosts_found_.end()) {
    slot_of(**taken).set_receiver_key(found->second);
  }
  if (source.is_open()) {
    slot_of(**taken).found = kPlaceWanted;
    if (!std::exchange(awaits_places_, true)) wake_keeper();
  }
  launch(**taken, {encode(order, name), std::make_shared<Descriptor>(std::move(source))});
  return taken;
}

// A send goes on without us once the daemon has a place for it. An order in a frozen daemon's
// socket is rather bequeathed to that daemon than waited for until the watchdog takes it back.
bool Client::needs_this_client(const Operation& operation, bool may_bequeath) {
  if (!link_.is_up()) return true;
  int32_t place = slot_of(operation).found;
  if (place == kPlaceTaken || place == kPlaceBequeathed) return false;
  if (place == kPlaceAwaited || place == kPlaceOffered || !may_bequeath) return true;
  return !slot_of(operation).found.compare_exchange_strong(place, kPlaceBequeathed);
}

// Gives again the orders for which the daemon now has places.
void Client::claim_places() {
  awaits_places_ = false;
  for (const Operation* operation : unfinished()) {
    if (!operation->sends_file()) continue;
    std::atomic<int32_t>& place = slot_of(*operation).found;
    awaits_places_ |= place != kPlaceTaken;
    if (place != kPlaceOffered || !link_.is_up()) continue;
    place = kPlaceClaimed;
    link_.send(operation->message);
  }
}

// Returns whether no send needs this client any more.
bool Client::hand_over_files() {
  const bool may_bequeath = is_about_to_give_up(clock_now());
  const std::set<const Descriptor*> unsent = link_.attachments_in_backlog();
  bool is_done = true;
  for (Operation* operation : unfinished()) {
    if (!operation->sends_file()) continue;
    const bool is_needed = unsent.contains(operation->message.attachment.get()) ||
                           needs_this_client(*operation, may_bequeath);
    operation->is_left_to_daemon = !is_needed;
    is_done &= !is_needed;
  }
  return is_done;
}

// If the daemon stays down or frozen, the watchdog ends each send at its timeout.
bool Client::await_delivery_of_files(Instant deadline) {
  std::unique_lock lock(mutex_);
  while (!broken_ && !hand_over_files()) {
    if (clock_now() >= deadline) return false;
    lock.unlock();
    std::this_thread::sleep_for(kFlushGlance);
    lock.lock();
  }
  return true;
}

// Whether it has failed before the daemon took it over, and nobody has waited for its request.
bool Client::is_lost_send(const Operation& operation) const {
  const Slot& slot = slot_of(operation);
  if (!operation.is_active || !operation.sends_file() || !slot.is_concluded()) return false;
  if (slot.found == kPlaceTaken && !operation.taken_back) return false;
  // Whoever has cancelled a send knows of it.
  const Status outcome = outcome_of(operation);
  return !outcome && outcome.error().code != ErrorCode::kAborted;
}

Status Client::check_delivery_of_files() {
  const std::lock_guard lock(mutex_);
  Status first;
  for (Operation& operation : operations_) {
    if (!is_lost_send(operation)) continue;
    operation.is_loss_reported = true;
    if (first) first = outcome_of(operation);
  }
  return first;
}

// Disconnecting returns nothing and destroys the requests, so there is no other way left to tell.
void Client::report_lost_sends() const {
  for (const Operation& operation : operations_) {
    if (operation.is_loss_reported || !is_lost_send(operation)) continue;
    const std::string name = as_one_line(operation.message.bytes.substr(sizeof(FileOrder)));
    std::fprintf(stderr, "weft: the send of %s has failed: %s\n", name.c_str(),
                 outcome_of(operation).error().message.c_str());
  }
}

}  // namespace weft::clients
