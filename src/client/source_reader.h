#pragma once

#include <memory>
#include <string>

#include "client/side_process.h"
#include "client_protocol/slot.h"
#include "core/base/time.h"
#include "io/descriptor.h"

namespace weft::clients {

// A file to send. The descriptor shows the daemon that the application may read it.
struct Source {
  std::shared_ptr<const Descriptor> file;
  SourceStamp stamp;
};

// Opens a file and reads it through for its digest, in a side process. Nothing here waits for the
// file system, not even the destructor, which ends the reading.
class SourceReader {
 public:
  explicit SourceReader(std::string path);
  SourceReader(const SourceReader&) = delete;
  ~SourceReader();

  // Returns whether the reading has ended. Then take() gives its outcome, once.
  bool wait(Duration at_most);
  Result<Source> take();

  // Grows whenever the file system answers. Any thread may ask.
  uint64_t steps() const;

 private:
  struct Reading;

  Descriptor receive_file();

  const std::shared_ptr<Reading> reading_;
  Descriptor listener_;  // To which a side process without our descriptors passes the file.
  bool shares_descriptors_ = false;
  Duration waited_{};
  std::shared_ptr<ProcessEnd> end_;
};

}  // namespace weft::clients
