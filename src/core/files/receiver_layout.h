#pragma once

#include <optional>
#include <string>
#include <utility>

#include "core/files/file_request.h"
#include "core/topology/labels.h"

// Where a receiver keeps what, inside its state directory.
namespace weft {

inline constexpr char kTransfersFolder[] = "transfers";
inline constexpr char kPartialFolder[] = "transfers/partial";
inline constexpr char kRecordsFolder[] = "transfers/records";
inline constexpr char kArchiveFolder[] = "transfers/archive";
inline constexpr char kTurnsFolder[] = "transfers/turns";

// A transfer, as its receiver knows it.
struct TransferKey {
  HostKey sender = 0;
  TransferId id = 0;

  auto operator<=>(const TransferKey&) const = default;
};

std::string partial_path(TransferKey key);
std::string record_path(TransferKey key);  // Of a DurableValue.

// Between hosts a file has its full name, which also says whose it is: "step9/weights" for the
// operator, and "/1001/step9/weights" for that tenant. No application can give a name that starts
// with a slash, and a daemon that knows nothing of tenants refuses one.
std::string full_name_of(UserId user, const std::string& name);
std::pair<UserId, std::string> split_full_name(const std::string& full_name);
std::string received_path(const std::string& full_name);
std::string folder_of(UserId user);

// Names the note of a name's latest turn. A tenant's is a cryptographic hash, so that it cannot
// choose a name that shares another user's note.
uint64_t hash_of_name(const std::string& full_name);

// Whose partial file or record this is. Nothing for a file that somebody else put there.
std::optional<TransferKey> key_of_file(const std::string& file_name);

}  // namespace weft
