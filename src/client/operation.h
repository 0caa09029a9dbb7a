#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/arena.h"
#include "client/daemon_link.h"
#include "client/membership.h"

namespace weft::clients {

class Client;

// The memory that one rank lends to one operation.
class Loan {
 public:
  // Uses the application's buffers where they lie in the arena, and borrows room for the rest.
  // `output` is null if the rank has no use for it. On an error, the loan must still be returned.
  Status arrange(Arena& arena, const void* input, void* output, BufferSizes sizes,
                 uint64_t workspace_bytes);
  void return_to(Arena& arena);

  // For an operation that is taken back from a daemon which may yet wake and use them.
  void add_buffers_to(Arena::InUse& in_use) const;

  // The copies, which need no lock.
  Status stage_input(const Arena& arena) const;
  Status deliver_output(const Arena& arena) const;

  Extent input() const { return input_.extent; }
  Extent output() const { return output_.extent; }
  Extent workspace() const { return workspace_.extent; }

 private:
  struct Piece {
    Extent extent;
    std::optional<Extent> pinned;
    bool is_borrowed = false;
    bool is_in_place = false;  // The daemon uses the application's own bytes.

    Status place(Arena& arena, const void* pointer, uint64_t bytes, bool must_stage);
  };

  Piece input_;
  Piece output_;
  Piece workspace_;
  const void* application_input_ = nullptr;
  void* application_output_ = nullptr;
};

// A request that the application has not released: a join, a collective, a send or a file.
struct Operation {
  Client* client = nullptr;
  uint32_t slot = 0;
  bool is_active = false;

  Outgoing message;  // Kept, to be sent again to a restarted daemon.
  Instant started;
  Duration timeout{};

  std::shared_ptr<Membership> membership;  // None for a file or a question.
  std::optional<uint64_t> sequence;        // None for a join.
  Loan loan;

  std::optional<Error> taken_back;  // Why the library, and not the daemon, has ended it.

  // For a send of a file.
  bool is_left_to_daemon = false;  // The application was told that it needs us no more.
  Instant awaited_until{};         // The latest deadline of any wait for it.
  bool is_loss_reported = false;
  bool is_overridden = false;  // This client has cancelled or replaced it, so kAborted is no news.

  bool sends_file() const { return message.attachment != nullptr && message.attachment->is_open(); }
};

// Enough for any schedule's progress words and scratch. Pages that are not touched cost nothing.
uint64_t workspace_bytes(const Collective& collective, const Roster& roster, BufferSizes sizes,
                         const Welcome& fabric);

}  // namespace weft::clients
