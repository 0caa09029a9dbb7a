#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/daemon_link.h"
#include "client/loan.h"
#include "client/membership.h"

namespace weft::clients {

class Client;

// A request that the application has not released: a join, a collective, a send or a file.
struct Operation {
  Client* client = nullptr;
  uint32_t slot = 0;
  bool is_active = false;

  Outgoing message;  // Kept, to be sent again to a restarted daemon.
  Instant started;
  Duration timeout{};

  std::shared_ptr<Membership> membership;  // None for a file or a question.
  std::optional<Sequence> sequence;        // None for a join.
  Loan loan;

  std::optional<Error> taken_back;  // Why the library, and not the daemon, has ended it.

  // For a send of a file.
  bool is_left_to_daemon = false;  // The application was told that it needs us no more.
  Instant awaited_until{};         // The latest deadline of any wait for it.
  bool is_loss_reported = false;
  bool is_overridden = false;  // This client has cancelled or replaced it, so kAborted is no news.

  bool sends_file() const { return message.attachment != nullptr && message.attachment->is_open(); }
};

}  // namespace weft::clients
