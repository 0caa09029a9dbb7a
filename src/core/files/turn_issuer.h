#pragma once

#include <map>
#include <utility>

#include "core/files/file_context.h"
#include "core/files/file_request.h"
#include "core/files/messages.pb.h"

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
  std::optional<HostId> last_sender_to(const std::string& name) const;
  void note_sender(HostId sender, const std::string& name);
  void put_off(HostId sender, const files::Offer& offer, Instant disk_worked_at, Instant now);

  struct Waiting {
    files::Offer offer;  // The latest.
    DiskTaskOf<files::Turn> turn;
  };

  FileContext& context_;
  size_t most_waiting_;
  uint64_t turns_issued_ = 0;
  std::map<std::pair<HostId, TransferId>, Waiting> waiting_;

  // By the hash of a name: the host that last got a turn for it that was not late. Its file may
  // still be on its way. The older half is dropped when the newer is full.
  std::map<uint64_t, HostId> senders_;
  std::map<uint64_t, HostId> older_senders_;

  Instant disk_worked_at_ = kNoProgress;  // For any that waits.
  Instant deadline_ = kNever;
};

}  // namespace weft
