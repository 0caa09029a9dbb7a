#pragma once

#include <map>
#include <string_view>

#include "files/file_request.h"
#include "runtime/clients/local_group.h"
#include "runtime/descriptor.h"

namespace weft::clients {

// Hands clients' orders to the host's file service, and its completions to whoever still waits.
class FileDesk {
 public:
  explicit FileDesk(const Daemon& daemon) : daemon_(daemon) {}

  // Without a `source`, it is a question.
  void order(const FileOrder& order, std::string_view name, const Descriptor& source, Reply reply,
             Instant now);
  void hand_out_completions();

  // The client has gone. Its transfers go on.
  void forget(const Account& account);

 private:
  struct Waiter {
    Reply reply;
    bool is_question = false;
    bool is_cancellation = false;
  };

  void complete(const FileCompletion& completion);

  const Daemon& daemon_;
  std::multimap<TransferId, Waiter> waiters_;
};

}  // namespace weft::clients
