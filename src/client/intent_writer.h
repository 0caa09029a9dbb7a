#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>

#include "client/side_process.h"
#include "client_protocol/protocol.h"
#include "client_protocol/send_intent.h"

namespace weft::clients {

inline LeftSend left_send_of(const FileOrder& order, std::string_view name) {
  return {order.transfer, static_cast<HostId>(order.receiver), std::string(name)};
}

// Writes a client's intents (see send_intent.h), from any thread. The state directory may hang, so
// a side process does that. After one has outlasted its wait, none is begun until it has ended.
class IntentWriter {
 public:
  // Until this is called, and without a user, it does nothing.
  void keep_beside(const std::filesystem::path& sockets_folder, std::optional<UserId> user);

  static constexpr Duration kLongestWrite = 5s;

  // Returns whether the intent is durable. Sets its number, which is 0 if there is not even a file.
  bool write(LeftSend& send, Duration at_most);
  void erase(const LeftSend& send);

  // Appends to the log of outcomes beside them, and syncs that.
  void append_outcomes(std::string records, Duration at_most);

 private:
  std::filesystem::path path_of(const LeftSend& send);  // Empty if nothing is to be done.
  std::filesystem::path path_for(const std::function<std::string(UserId)>& relative);
  void run(std::function<void()> job, Duration at_most);

  std::mutex mutex_;
  std::filesystem::path state_;
  std::optional<UserId> user_;
  std::shared_ptr<ProcessEnd> slow_job_;
};

}  // namespace weft::clients
