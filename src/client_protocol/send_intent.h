#pragma once

#include <optional>
#include <string>

#include "client_protocol/slot.h"
#include "core/base/users.h"

// An intent is a small file in the state directory that a library syncs before it orders a send. It
// holds the name that the file is sent to. The daemon removes it once its own disk tells of the
// send, so an intent that a starting daemon finds is that of a send which would have left no trace.
namespace weft::clients {

inline constexpr char kStateBesideSocket[] = "state";
inline constexpr char kIntentsFolder[] = "intents";

// Both are relative to the state directory.
std::string folder_of_intents(UserId user);
std::string path_of_intent(UserId user, const LeftSend& send);

// Without its name. Nothing for a file that somebody else has put there.
std::optional<LeftSend> send_of_intent(const std::string& file_name);

}  // namespace weft::clients
