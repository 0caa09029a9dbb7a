#pragma once

#include <optional>
#include <string>

#include "core/files/file_request.h"

// Where a receiver keeps what, inside its state directory.
namespace weft {

inline constexpr char kPartialFolder[] = "transfers/partial";
inline constexpr char kRecordsFolder[] = "transfers/records";
inline constexpr char kArchiveFolder[] = "transfers/archive";
inline constexpr char kTurnsFolder[] = "transfers/turns";

// A transfer, as its receiver knows it.
struct TransferKey {
  HostId sender = 0;
  TransferId id = 0;

  auto operator<=>(const TransferKey&) const = default;
};

std::string partial_path(TransferKey key);
std::string record_path(TransferKey key);  // Of a DurableValue.
std::string received_path(const std::string& name);

// Whose partial file or record this is. Nothing for a file that somebody else put there.
std::optional<TransferKey> key_of_file(const std::string& file_name);

}  // namespace weft
