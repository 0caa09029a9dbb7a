#pragma once

#include <map>

#include "client_protocol/client_memory.h"
#include "core/files/file_service.h"
#include "io/event_loop.h"

namespace weft::clients {

// Follows the failures of sends that lie in clients' slots. One that its application does not look
// at soon is recorded until it does, since that application or this daemon may be killed first.
class UnseenFailures {
 public:
  UnseenFailures(EventLoop& loop, FileService& files);

  // Before the slot is concluded. `notes` must stay mapped until forget().
  void add(const Account& account, SendNotes& notes, FailedSend failure, Instant now);

  // The transfer has been sent again or cancelled, so its earlier failures are no news.
  void drop(TransferId id);

  // The client has gone.
  void forget(const Account& account, Instant now);

 private:
  struct Entry {
    FailedSend failure;
    Instant due;
    bool is_recorded = false;
  };

  // Makes the record agree with the notes. Returns whether the application has seen the failure.
  bool settle(const SendNotes& notes, Entry& entry, Instant now);
  void settle_due(Instant now);

  FileService& files_;
  std::map<const Account*, std::map<const SendNotes*, Entry>> entries_;
  Timer timer_;
};

}  // namespace weft::clients
