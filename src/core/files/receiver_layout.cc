#include "core/files/receiver_layout.h"

#include <fmt/core.h>

#include <charconv>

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

std::string received_path(const std::string& name) {
  return fmt::format("{}/{}", kReceivedFolder, name);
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
