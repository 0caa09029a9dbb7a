#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "core/base/disk.h"
#include "core/base/random.h"
#include "core/base/ring.h"
#include "core/base/users.h"
#include "core/files/buffer_budget.h"
#include "core/files/name_locks.h"
#include "core/files/rename_memory.h"
#include "core/files/send_order.h"
#include "core/settings/settings.h"
#include "core/topology/labels.h"
#include "core/transport/request.h"

namespace weft {

class Transport;

// The id that stands for all those which have one share with this one.
using ShareOf = std::function<UserId(UserId)>;

// The streams that run to one peer, or from one.
struct StreamLine {
  int streams = 0;
  Instant moved_at = kNoProgress;
};

// What all the transfers of one host share.
struct FileContext {
  const Settings& settings;
  HostId self;
  Transport& transport;
  Disk& disk;
  Random random;
  uint64_t cookie = random.next() | 1;  // Identifies this incarnation.
  HostKey key = settings.host_keys.empty() ? self : settings.host_keys[self];

  ShareOf share_of = [](UserId user) { return user; };

  BufferBudget buffers;
  NameLocks name_locks;
  RenameMemory renames;
  SendOrder send_order;
  std::map<HostId, StreamLine> lines_to;
  std::map<HostId, StreamLine> lines_from;

  // Disk jobs whose result nobody needs, oldest first. They are held here because a disk may skip a
  // job whose task has been dropped.
  Ring<DiskTaskOf<std::monostate>> background_jobs;

  // Grows whenever an incoming transfer gets bytes or ends. Senders that wait for a place see by it
  // whether those ahead of them advance.
  uint64_t work_done = 0;

  // When the disk last got something done for one of those.
  Instant disk_worked_at = kNoProgress;

  uint64_t last_call_number = 0;  // See SenderJournal.
  bool has_early_sends = false;   // See kEarlySendsMark.
  bool doubts_fabric = false;     // Until the disk opens. Only changes what errors say.

  int offer_exchanges = 0;  // The sends and questions that are under way.
  int incoming_files = 0;   // Those that it is answering.

  // Set by a storage, which is called from inside the transport and so cannot act at once, and by a
  // transfer that frees a name for another.
  bool needs_advancing = false;

  // When a datagram that this host had sent to itself last came back.
  Instant echo_heard_at{};
};

}  // namespace weft
