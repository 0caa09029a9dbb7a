#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "client_protocol/slot.h"
#include "core/base/users.h"

// An intent is a small file in the state directory that a library syncs before it orders a send.
// Each call has its own, which holds the file's name, tagged with the receiver's key if known. The
// daemon removes it once its own disk tells of the send, so an intent that a starting daemon finds
// is that of a send which would have left no trace.
namespace weft::clients {

inline constexpr char kStateBesideSocket[] = "state";
inline constexpr char kIntentsFolder[] = "intents";

// These are relative to the state directory.
std::string folder_of_intents(UserId user);
std::string path_of_intent(UserId user, const LeftSend& send);
std::string path_of_outcomes(UserId user);  // See abort_log.h.

std::set<UserId> users_with_intents(const std::filesystem::path& state);  // Their folders, that is.

// A name with a number behind it. Earlier releases wrote only the name.
std::string tagged_name(std::string name, std::optional<uint64_t> tag);
std::pair<std::string, std::optional<uint64_t>> split_tagged_name(std::string_view bytes);

// Without its name and key. Nothing for a file that somebody else has put there.
std::optional<LeftSend> send_of_intent(const std::string& file_name);

}  // namespace weft::clients
