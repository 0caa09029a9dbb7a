#include "core/files/receiver_layout.h"

#include <fmt/core.h>

#include <charconv>

#include "core/base/hash.h"
#include "core/wire/fabric_key.h"

namespace weft {
namespace {

constexpr std::string_view kPrefix = "host";

std::string stem_of(TransferKey key) {
  return fmt::format("{}{}-{:016x}", kPrefix, key.sender, key.id);
}

}  // namespace

std::string partial_path(TransferKey key) {
  return fmt::format("{}/{}", kPartialFolder, stem_of(key));
}

std::string record_path(TransferKey key) {
  return fmt::format("{}/{}", kRecordsFolder, stem_of(key));
}

std::string full_name_of(UserId user, const std::string& name) {
  return user == kOperator ? name : fmt::format("/{}/{}", user, name);
}

// What is malformed is the operator's, and its slash then makes it an invalid name.
std::pair<UserId, std::string> split_full_name(const std::string& full_name) {
  if (!full_name.starts_with('/')) return {kOperator, full_name};
  UserId user = kOperator;
  std::from_chars(full_name.data() + 1, full_name.data() + full_name.size(), user);
  const std::string prefix = full_name_of(user, "");
  if (!full_name.starts_with(prefix)) return {kOperator, full_name};
  return {user, full_name.substr(prefix.size())};
}

std::string folder_of(UserId user) {
  return user == kOperator ? kReceivedFolder : fmt::format("{}/{}", kTenantsFolder, user);
}

std::string received_path(const std::string& full_name) {
  const auto [user, name] = split_full_name(full_name);
  return fmt::format("{}/{}", folder_of(user), name);
}

uint64_t hash_of_name(const std::string& full_name) {
  const bool is_operators = split_full_name(full_name).first == kOperator;
  return is_operators ? hash_of(full_name) : FabricKey().hash(full_name);
}

std::optional<TransferKey> key_of_file(const std::string& file_name) {
  const std::string stem = file_name.substr(0, file_name.find('.'));
  const size_t dash = stem.find('-');
  if (!stem.starts_with(kPrefix) || dash == std::string::npos) return std::nullopt;
  TransferKey key;
  std::from_chars(stem.data() + kPrefix.size(), stem.data() + dash, key.sender);
  std::from_chars(stem.data() + dash + 1, stem.data() + stem.size(), key.id, 16);
  return stem_of(key) == stem ? std::optional(key) : std::nullopt;
}

}  // namespace weft
