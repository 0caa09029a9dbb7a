#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "core/base/disk.h"
#include "core/base/result.h"
#include "core/base/time.h"
#include "core/files/turn_deadline.h"
#include "core/topology/labels.h"
#include "core/topology/node_id.h"

namespace weft {

// Chosen by the application, and unique among the transfers of one sending host. It survives
// restarts of both ends: however often a file is sent under one id, it is delivered once.
using TransferId = uint64_t;

// Tells apart the calls that share a transfer. Of those that have none, the latest stands for all.
using CallerId = uint64_t;
inline constexpr CallerId kNoCaller = 0;

// Where files appear, inside the receiver's state directory.
inline constexpr char kReceivedFolder[] = "received";
inline constexpr char kTenantsFolder[] = "users";  // It has a folder for each, named by its UserId.

inline constexpr char kSendingFolder[] = "transfers/sending";  // For senders' journals.

// An empty folder. It says that a release before 0.4 has left sends, whose digests its daemon took
// some time after their calls.
inline constexpr char kEarlySendsMark[] = "transfers/hashed-late";

inline constexpr size_t kLongestFileName = 255;
inline constexpr size_t kLongestTurn = 112;  // In bytes, once serialized.

enum class FileAction : uint8_t {
  kSend,
  kQuery,   // Asks the receiver what became of a transfer.
  kCancel,  // Asks the receiver never to save a transfer, and then what became of it.
};

// What a request has achieved that a restart of its own daemon would not undo.
struct Headway {
  uint64_t bytes = 0;   // That the receiver has. An earlier daemon may have come as far.
  bool is_new = false;  // Work has been done that no later daemon will need again.
  Instant turn_deadline{};
};
using HeadwayWatcher = std::function<void(const Headway&, Instant now)>;

struct FileRequest {
  TransferId id = 0;
  HostId receiver = 0;
  std::string source;  // For Disk::open_source. Only a send has one.
  // FileFacts::version of the file that the application has shown it can read. 0 accepts any.
  uint64_t source_version = 0;

  std::string name;        // Inside kReceivedFolder. It may have folders of its own.
  Duration timeout = 10s;  // Without progress.

  FileAction action = FileAction::kSend;

  // Whether the application has been told that this request failed, as its library does when the
  // daemon stalls. Such a request must not take a turn, which would put it after later sends.
  std::function<bool()> was_given_up;

  // A tenant's file appears in its own folder, and not in kReceivedFolder.
  UserId user = kOperator;

  // The source, as the application has opened it. Then `source` serves only after a restart.
  std::shared_ptr<File> opened;

  // Which host had the number `receiver`, if an earlier daemon has had this very request. The next
  // one can know it from `note_receiver_key`, which is called before any receiver acts.
  std::optional<HostKey> receiver_key;
  std::function<void(HostKey)> note_receiver_key;

  // Likewise the send's turn, serialized. With a second one it would overtake the sends that were
  // called after it, and the journal may be gone or not yet written when the daemon stops.
  std::string turn;
  std::function<void(const std::string&)> note_turn;

  CallerId caller = kNoCaller;
  bool is_awaited = true;       // False once the caller has gone.
  HeadwayWatcher note_headway;  // Called only while `caller` waits.

  // Whether the caller has closed its client. It is still there, and may come to wait again.
  std::function<bool()> is_let_go;

  // The file system of the source. Another may hold a file of the same version.
  uint64_t source_device = 0;
  uint64_t source_inode = 0;  // Like the device, as the daemon has seen it through `opened`.

  // A place has been kept for this send, so it is not refused for want of one.
  bool has_place = false;

  // Of the source as the application offered it. Without a digest, the send takes both itself.
  Digest source_digest;
  uint64_t source_size = 0;

  // Both are for a request that has waited on its way here. Without them, it was made just now.
  std::optional<Instant> called_at;
  std::optional<TurnDeadline> turn_deadline;

  // Called once the journal holds its turn, before the file is offered.
  std::function<void(Instant now)> note_journaled;

  bool has_waiter() const { return is_awaited && !(is_let_go && is_let_go()); }
};

enum class FilePhase : uint8_t {
  kUnknown,  // The receiver has no record of the transfer.
  kHashing,
  kAwaitingTurn,
  kOffering,
  kSending,
  kChecking,
  kSaved,
  kCancelled,  // By its sender, or because a later file took its name. It will never be saved.
};

struct FileProgress {
  FilePhase phase = FilePhase::kUnknown;
  uint64_t bytes_saved = 0;  // On the receiver's disk.
  uint64_t bytes_in_all = 0;
  uint32_t setbacks = 0;  // How often the receiver said that it had lost bytes which it once held.
  uint64_t bytes_delivered = 0;  // To the receiver's memory, without a gap.
  uint64_t disk_steps = 0;       // Grows while a disk, at either end, does work that it waits for.
};

// For a transfer, success means that the file is under its name at the receiver: whole, checked and
// synced. For a query it means that the receiver has answered, and `progress` is the answer.
struct FileCompletion {
  TransferId id = 0;
  Status status;
  FileAction action = FileAction::kSend;
  FileProgress progress;
  std::optional<CallerId> only_for;  // Its time has run out, and other callers go on waiting.
  std::optional<HostId> asked;       // Of a query or a cancellation: the host that it went to.
};

// How a send ends whose cancellation did not find it saved. kAborted says that the file will never
// appear, which only the receiver can know. So without its answer, the send fails as that did.
Error error_of_cancelled_send(HostId sender, const std::string& name, const Status& cancellation);

}  // namespace weft
