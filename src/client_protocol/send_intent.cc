#include "client_protocol/send_intent.h"

#include <fmt/core.h>

#include <charconv>

#include "client_protocol/protocol.h"

namespace weft::clients {
namespace {

std::string file_name_of(const LeftSend& send) {
  return fmt::format("{:016x}-{}-{:016x}", send.transfer, send.receiver, send.intent);
}

}  // namespace

std::string folder_of_intents(UserId user) {
  return fmt::format("{}/{}", kIntentsFolder, user);
}

std::string path_of_intent(UserId user, const LeftSend& send) {
  return folder_of_intents(user) + '/' + file_name_of(send);
}

std::string path_of_outcomes(UserId user) {
  return folder_of_intents(user) + "/outcomes";
}

std::set<UserId> users_with_intents(const std::filesystem::path& state) {
  namespace fs = std::filesystem;
  std::set<UserId> users;
  std::error_code error;
  for (fs::directory_iterator entry(state / kIntentsFolder, error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    users.insert(std::strtoul(entry->path().filename().c_str(), nullptr, 10));
  }
  return users;
}

std::string tagged_name(std::string name, std::optional<uint64_t> tag) {
  if (tag) name += '\0' + encode(*tag);
  return name;
}

std::pair<std::string, std::optional<uint64_t>> split_tagged_name(std::string_view bytes) {
  const std::string name(bytes.substr(0, bytes.find('\0')));
  bytes.remove_prefix(std::min(bytes.size(), name.size() + 1));
  return {name, take<uint64_t>(bytes)};
}

std::optional<LeftSend> send_of_intent(const std::string& file_name) {
  const size_t dash = file_name.find('-');
  if (dash == std::string::npos) return std::nullopt;
  LeftSend send;
  const char* const text = file_name.data();
  std::from_chars(text, text + dash, send.transfer, 16);
  std::from_chars(text + dash + 1, text + file_name.size(), send.receiver);
  std::from_chars(text + file_name.rfind('-') + 1, text + file_name.size(), send.intent, 16);
  return file_name_of(send) == file_name ? std::optional(send) : std::nullopt;
}

}  // namespace weft::clients
