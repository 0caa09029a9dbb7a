#pragma once

#include <cstdint>

#include "core/base/time.h"
#include "core/topology/labels.h"
#include "core/topology/link_state.h"

namespace weft {

struct CallAccount;
struct OperationId;
struct Packet;

// Lets a driver measure and log what a node does. An observer must not call back into the node.
class Observer {
 public:
  virtual ~Observer() = default;

  // This node has found, by its own evidence, that a link has failed or is healthy again.
  virtual void link_judged(const LinkState& /*state*/, Instant /*now*/) {}

  // This node's view of a link has changed, by its own verdict or by a notice.
  virtual void link_changed(const LinkState& /*state*/, Instant /*now*/) {}

  // A dated packet has been found fresh, and this node is about to act on it.
  virtual void packet_admitted(const Packet& /*packet*/) {}

  // A new cabling plan has changed the names or addresses of nodes: see Labels::changes_since.
  virtual void labels_changed(const Labels& /*changes*/) {}

  // A call has ended on this host, well or badly.
  virtual void call_ended(const CallAccount& /*account*/) {}

  // The receiver of outgoing stream number `stream` has confirmed all below `offset` as saved.
  virtual void stream_acknowledged(const OperationId& /*operation*/, int /*stream*/,
                                   uint64_t /*offset*/) {}

  // That stream has shaken hands, at first or after a restart of either end, and will be sent from
  // `offset` on.
  virtual void stream_started(const OperationId& /*operation*/, int /*stream*/,
                              uint64_t /*offset*/) {}
};

}  // namespace weft
