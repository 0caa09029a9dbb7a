#pragma once

#include <optional>

#include "core/files/offer_exchange.h"

namespace weft {

// Asks a receiver what became of a transfer, perhaps after cancelling it.
class FileQuery {
 public:
  FileQuery(FileContext& context, const FileRequest& request, Instant now);

  // Returns false unless `request` is for the same receiver.
  bool join(const FileRequest& request) {
    return request.receiver == receiver_ && exchange_.join(request);
  }

  void receive(HostId from, const files::Answer& answer, Instant now);
  void advance(Instant now);
  Instant deadline() const { return std::min(exchange_.next_offer(), give_up_at_); }

  UserId user() const { return exchange_.user(); }
  HostId receiver() const { return receiver_; }
  const std::optional<FileCompletion>& completion() const { return completion_; }

 private:
  void finish(Status status, FileProgress progress = {});

  TransferId id_;
  HostId receiver_;
  FileAction action_;
  OfferExchange exchange_;
  Instant give_up_at_;
  std::optional<FileCompletion> completion_;
};

}  // namespace weft
