#pragma once

#include <optional>
#include <vector>

#include "core/files/callers.h"
#include "core/files/offer_exchange.h"
#include "core/files/receivers_work.h"

namespace weft {

// Asks a receiver what became of a transfer, perhaps after cancelling it.
class FileQuery {
 public:
  FileQuery(FileContext& context, const FileRequest& request, Instant now);

  // Returns false if `request` means another host by the same number.
  bool join(const FileRequest& request, Instant now);
  void leave(CallerId caller) { callers_.leave(caller); }

  void receive(HostId from, const files::Answer& answer, Instant now);
  void advance(Instant now);
  Instant deadline() const {
    return std::min(exchange_.next_offer(), callers_.deadline(last_progress_));
  }

  UserId user() const { return exchange_.user(); }
  HostId receiver() const { return receiver_; }
  const std::optional<FileCompletion>& completion() const { return completion_; }

  // The failures of callers whose time has run out while others wait.
  std::vector<FileCompletion> take_lapses() { return std::exchange(lapses_, {}); }

 private:
  void finish(Status status, FileProgress progress = {});
  Error explain_timeout(Duration timeout, Instant now);

  TransferId id_;
  HostId receiver_;
  FileAction action_;
  OfferExchange exchange_;
  Callers callers_;
  std::vector<FileCompletion> lapses_;
  ReceiversWork receivers_work_;
  Instant last_progress_;
  Instant last_answer_;
  Instant put_off_at_ = Instant::min();  // When the receiver last said that it waits for its disk.
  std::optional<FileCompletion> completion_;
};

}  // namespace weft
