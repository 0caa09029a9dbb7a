#pragma once

#include <google/protobuf/message_lite.h>

#include "core/wire/control_message.h"

namespace weft::check {

// Who `weft check` is on the management network. Like kReadOnlyController, it has no fixed address.
inline constexpr NodeId kChecker = NodeId::controller(kReadOnlyController.index() - 1);

// In one round, from one host or to one. This keeps a request or a reply to one datagram.
inline constexpr int kMostProbes = 500;
inline constexpr int kMostPacketsInProbe = 4096;

inline ControlMessage wrap(const google::protobuf::MessageLite& content, NodeId from, NodeId to) {
  ControlMessage message{from, to, std::vector<std::byte>(content.ByteSizeLong())};
  content.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(message.body.data()));
  return message;
}

inline bool unwrap(const ControlMessage& message, google::protobuf::MessageLite& content) {
  return content.ParseFromArray(message.body.data(), static_cast<int>(message.body.size()));
}

}  // namespace weft::check
