// What a rank saves of its groups before it goes, since its host may then lose power while a peer
// has yet to hear.

#include "client/client.h"
#include "client_protocol/abort_log.h"

namespace weft::clients {
namespace {

constexpr Duration kLongestSave = 2s;

}  // namespace

void Client::save_aborts() {
  save_outcomes(/*with_successes=*/false);
}

void Client::save_outcomes(bool with_successes) try {
  const std::lock_guard turn(saving_);
  std::unique_lock lock(mutex_);
  SavedOutcomes outcomes;
  const auto add = [&](const GroupKey& key, Unsaved& unsaved, const Error* failure,
                       const Successes& succeeded) {
    const bool is_abort = failure != nullptr && failure->code == ErrorCode::kAborted;
    if (is_abort && std::exchange(unsaved.failure, false)) {
      outcomes.aborts.push_back({key, {}, *failure});
    }
    if (!with_successes || !std::exchange(unsaved.successes, false)) return;
    for (const auto& [incarnation, sequences] : succeeded) {
      for (const auto& [first, last] : sequences.runs()) {
        outcomes.successes.push_back({.key = key,
                                      .incarnation = incarnation,
                                      .first_sequence = first,
                                      .last_sequence = last});
      }
    }
  };
  for (Departure& each : departed_) {
    add(each.member.key, each.unsaved, each.failure ? &*each.failure : nullptr, each.succeeded);
  }
  for (const auto& [number, each] : memberships_) {
    const bool has_failed = each->failure && each->is_admitted && !each->fails_alone;
    add(each->key, each->unsaved, has_failed ? &*each->failure : nullptr, each->succeeded);
  }
  lock.unlock();
  if (outcomes.aborts.empty() && outcomes.successes.empty()) return;
  await_folder_of_intents(kLongestSave / 2);
  outcome_writer_.append_outcomes(records_of(outcomes), kLongestSave);
} catch (const std::bad_alloc&) {
  return;  // The daemon has been told all the same.
}

}  // namespace weft::clients
