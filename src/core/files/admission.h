#pragma once

#include <map>
#include <memory>

#include "core/files/file_context.h"
#include "core/files/messages.pb.h"
#include "core/files/receiver_layout.h"

namespace weft {

class IncomingFile;
using IncomingFiles = std::map<TransferKey, std::unique_ptr<IncomingFile>>;

// Decides which transfers have a receiver's limited places. A transfer that loses its place loses
// only the bytes that are not synced yet, since its next offer rebuilds it from its journal. So no
// sender, dead or alive, need be allowed to keep the others out.
class Admission {
 public:
  Admission(const FileContext& context, IncomingFiles& files)
      : context_(context), files_(files), places_(context.settings.incoming_files) {}

  // Whether there is room for the offer. To make it, another transfer may be removed.
  bool admit(HostId sender, TransferKey transfer, const files::Offer& offer, Instant now);

 private:
  bool drop_an_idle_one();
  bool find_share(const files::Offer& offer, Instant now);
  bool has_share_left(UserId user) const;
  bool make_room(HostId sender, Instant stalled_before);

  const FileContext& context_;
  IncomingFiles& files_;
  size_t places_;

  // A search or a count looks at every transfer, and a sender may have a thousand waiting. So after
  // one that fails, that sender or that tenant is refused for a moment without another.
  std::map<HostId, Instant> next_search_for_;
  std::map<UserId, Instant> next_count_for_;
};

}  // namespace weft
