#pragma once

#include <map>
#include <memory>
#include <utility>

#include "core/files/file_context.h"
#include "core/files/file_request.h"
#include "core/files/messages.pb.h"
#include "core/files/rivals.h"

namespace weft {

// Answers the offers that ask for a turn, each once the disk has said which file has its name.
class TurnIssuer {
 public:
  TurnIssuer(FileContext& context, size_t most_waiting)
      : context_(context), most_waiting_(most_waiting) {}

  void receive(HostId sender, const files::Offer& offer, Instant now);

  // For an offer with a turn, which an earlier incarnation may have issued.
  void note_offer(HostId sender, const files::Offer& offer);

  void advance(Instant now);
  Instant deadline() const { return deadline_; }

 private:
  void put_off(HostId sender, const files::Offer& offer, Instant disk_worked_at, Instant now);

  struct Waiting {
    files::Offer offer;  // The latest.
    DiskTaskOf<files::Turn> turn;
  };

  FileContext& context_;
  size_t most_waiting_;
  uint64_t turns_issued_ = 0;
  std::map<std::pair<HostId, TransferId>, Waiting> waiting_;

  RecentRivals rivals_;
  std::shared_ptr<InheritedRivals> inherited_rivals_ = std::make_shared<InheritedRivals>();

  Instant disk_worked_at_ = kNoProgress;  // For any that waits.
  Instant deadline_ = kNever;
};

}  // namespace weft
