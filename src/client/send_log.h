#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/side_process.h"
#include "client_protocol/abort_log.h"

namespace weft::clients {

// Writes a client's sends to its user's log (see abort_log.h). The log's file system may hang, so
// a side process does that, and is waited for only briefly, and not again until it has ended.
class SendLog {
 public:
  using File = std::shared_ptr<const Descriptor>;

  // Returns the offset of each, which is 0 if it has not been logged.
  std::vector<uint32_t> append(const File& file, const std::vector<LeftSend>& sends);
  void erase(const File& file, std::vector<LogEntry> entries);

 private:
  bool is_stuck() const;
  void run(const std::function<void()>& job);

  std::shared_ptr<ProcessEnd> last_job_;
};

}  // namespace weft::clients
