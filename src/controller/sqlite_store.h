#pragma once

#include <filesystem>
#include <memory>

#include "core/control/store.h"

namespace weft {

// The store of a lone controller. A damaged database is set aside, since the fabric knows all
// that was in it.
Result<std::unique_ptr<ControlStore>> open_sqlite_store(const std::filesystem::path& file);

inline constexpr const char* kDatabaseFile = "controller.sqlite";

// Of the record in a state directory: see ReadOwner.
std::optional<uint64_t> read_controllers_fabric_id(const std::filesystem::path& state);

}  // namespace weft
