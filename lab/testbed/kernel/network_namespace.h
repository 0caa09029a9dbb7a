#pragma once

#include <filesystem>
#include <functional>

#include "io/descriptor.h"

namespace weft {

// A network namespace without a name. The kernel removes it, with its interfaces, routes and
// filters, as soon as no descriptor or socket refers to it, so no crash can leave one behind.
class NetworkNamespace {
 public:
  static Result<NetworkNamespace> create();
  static Result<NetworkNamespace> open(const std::filesystem::path& path);

  // By which other processes can reach it, for as long as this object lives.
  std::filesystem::path path() const;

  // Calls `work` on a thread that is inside, and waits. Sockets that it opens stay inside.
  Status enter(const std::function<Status()>& work) const;

 private:
  Descriptor descriptor_;
};

}  // namespace weft
