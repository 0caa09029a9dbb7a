#pragma once

#include <filesystem>
#include <memory>

#include "core/base/result.h"
#include "io/descriptor.h"

namespace weft::testbed {

// A private directory under $TMPDIR that goes away with this object. If the process is killed
// first, the next one that makes such a directory removes it.
class ScratchDirectory {
 public:
  static Result<std::unique_ptr<ScratchDirectory>> make();
  ~ScratchDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  ScratchDirectory() = default;

  std::filesystem::path path_;
  Descriptor lock_;
};

}  // namespace weft::testbed
