#pragma once

#include <memory>
#include <string_view>
#include <utility>

#include "io/local_socket.h"

namespace weft::clients {

// An open file that goes to the daemon with a message.
class Attachment {
 public:
  virtual ~Attachment() = default;

  // As send_message(), errno included.
  virtual Transfer send_with(int socket, std::string_view message) const = 0;
};

// One among the application's own descriptors.
class AttachedDescriptor final : public Attachment {
 public:
  explicit AttachedDescriptor(std::shared_ptr<const Descriptor> file) : file_(std::move(file)) {}

  Transfer send_with(int socket, std::string_view message) const override {
    return send_message(socket, message, file_->get());
  }

 private:
  std::shared_ptr<const Descriptor> file_;
};

}  // namespace weft::clients
