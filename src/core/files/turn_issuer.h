#pragma once

#include <map>

#include "core/files/file_context.h"
#include "core/files/messages.pb.h"
#include "core/files/receiver_layout.h"

namespace weft {

// Answers the offers that ask for a turn, each once the disk has said which file has its name.
class TurnIssuer {
 public:
  TurnIssuer(FileContext& context, size_t most_waiting)
      : context_(context), most_waiting_(most_waiting) {}

  void receive(HostId sender, const files::Offer& offer, Instant now);
  void advance(Instant now);
  Instant deadline() const { return deadline_; }

 private:
  struct Waiting {
    files::Offer offer;  // The latest.
    DiskTaskOf<files::Turn> turn;
  };

  FileContext& context_;
  size_t most_waiting_;
  uint64_t turns_issued_ = 0;
  std::map<TransferKey, Waiting> waiting_;
  Instant deadline_ = kNever;
};

}  // namespace weft
