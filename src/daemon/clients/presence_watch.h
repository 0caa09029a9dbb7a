#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <set>

#include "client_protocol/presence.h"
#include "io/worker.h"

namespace weft::clients {

// The daemon's side of the presence file. It tests locks on a thread of its own, since a tenant can
// make that slow by taking very many.
class PresenceWatch {
 public:
  // Makes the file if it is missing, and gives null if it cannot.
  static std::unique_ptr<PresenceWatch> open(const std::filesystem::path& directory);

  uint64_t identity() const { return identity_; }

  // Begins to test these bytes, unless the last test is still going on. Returns those that the last
  // one found unlocked. No client locks its byte a second time, so that stays true.
  std::set<uint64_t> test(std::set<uint64_t> bytes);

  // The same for one byte, beside those. The first call begins the test, and a later one answers.
  bool has_found_unlocked(uint64_t byte);

 private:
  explicit PresenceWatch(Descriptor file) : file_(std::move(file)), identity_(identity_of(file_)) {}

  Descriptor file_;
  uint64_t identity_;
  std::future<std::set<uint64_t>> unlocked_;
  std::map<uint64_t, std::future<bool>> single_tests_;
  Worker tester_{true};
};

}  // namespace weft::clients
