#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <utility>

#include "core/base/result.h"

namespace weft {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) ::close(number_);
  }

  bool is_open() const { return number_ >= 0; }
  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

// "`what`: No such file or directory", for the system call that has just failed.
Error system_error(std::string_view what, ErrorCode code = ErrorCode::kUnavailable,
                   int number = errno);

// If a standard descriptor is closed, the next file to be opened gets its number, and with it all
// that the process prints. This fills each such gap with /dev/null.
void occupy_standard_descriptors();

// Lets this process, and those it starts, open as many descriptors as the system allows.
void raise_descriptor_limit();

}  // namespace weft
