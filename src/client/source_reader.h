#pragma once

#include <memory>
#include <string>

#include "client/side_process.h"
#include "client/source_table.h"
#include "client_protocol/slot.h"
#include "core/base/time.h"
#include "io/descriptor.h"

namespace weft::clients {

// A file to send. The descriptor shows the daemon that the application may read it.
struct Source {
  std::shared_ptr<const Attachment> file;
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

  void read_among_shared_descriptors();
  std::shared_ptr<const Attachment> receive_file();
  void stop_listening();

  const std::shared_ptr<Reading> reading_;
  const std::shared_ptr<SourceTable> table_ = SourceTable::get();
  Descriptor
      listener_;  // In that table. A side process without our descriptors passes it the file.
  bool shares_descriptors_ = false;
  Duration waited_{};
  std::shared_ptr<ProcessEnd> end_;
};

}  // namespace weft::clients
