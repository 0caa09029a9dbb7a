#include "daemon/clients/outcome_loader.h"

#include <algorithm>
#include <set>

#include "client_protocol/send_intent.h"

namespace weft::clients {
namespace {

namespace fs = std::filesystem;

// Of all users together. They must leave room among the groups whose outcomes a host remembers.
constexpr size_t kMostRecords = 4096;

constexpr Duration kPollPeriod = 5ms;

std::string read_log(Directory& directory, UserId user) {
  const Result<std::unique_ptr<File>> file = directory.open_to_read(path_of_outcomes(user));
  const Result<FileFacts> facts = file ? (*file)->facts() : file.error();
  std::string bytes(facts ? std::min(facts->size, 2 * kOutcomeLogBytes) : 0, '\0');
  const bool is_read = !bytes.empty() && (*file)->read(0, std::as_writable_bytes(std::span(bytes)));
  return is_read ? bytes : std::string();
}

std::map<UserId, SavedOutcomes> read_logs(Directory& directory, const fs::path& state) {
  const std::set<UserId> users = users_with_intents(state);
  std::map<UserId, SavedOutcomes> found;
  for (const UserId user : users) {
    const size_t most = user == kOperator ? kMostRecords : kMostRecords / users.size();
    found[user] = read_outcomes(read_log(directory, user), most);
  }
  return found;
}

}  // namespace

void OutcomeLoader::load(const fs::path& state, UserFinder user_with) {
  user_with_ = std::move(user_with);
  loading_ = daemon_.host.files().disk().run(
      loop_.now(),
      [state](Directory& directory) -> Result<Found> { return read_logs(directory, state); });
  poll();
}

void OutcomeLoader::poll() {
  const Found found = *take_outcome(loading_, loop_.now()).value_or(Found());
  if (loading_ != nullptr) return timer_.set(loop_.now() + kPollPeriod);
  Host& host = daemon_.host;
  for (const auto& [id, outcomes] : found) {
    const User* const user = user_with_(id);
    if (user == nullptr) continue;
    for (const PastSuccesses& past : outcomes.successes) {
      host.restore_successes(user->group_id(past.key), past.incarnation, past.first_sequence,
                             past.last_sequence, user->share_id());
    }
    for (const LoggedAbort& abort : outcomes.aborts) {
      host.abort(user->group_id(abort.key), {}, abort.error, loop_.now(), user->share_id());
    }
  }
}

}  // namespace weft::clients
