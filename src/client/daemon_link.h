#pragma once

#include <poll.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/attachment.h"
#include "client_protocol/message_ring.h"
#include "client_protocol/presence.h"
#include "client_protocol/protocol.h"
#include "core/base/time.h"
#include "io/descriptor.h"

namespace weft::clients {

struct Outgoing {
  std::string bytes;
  std::shared_ptr<const Attachment> attachment;
};

// The socket and the ring to the daemon. Nothing here blocks, since the daemon may be frozen.
class DaemonLink {
 public:
  DaemonLink(std::filesystem::path path, std::shared_ptr<const Descriptor> memory,
             MessageRing& ring)
      : path_(std::move(path)), memory_(std::move(memory)), ring_(ring) {}
  DaemonLink(const DaemonLink&) = delete;
  ~DaemonLink() { close_for_good(); }

  const std::filesystem::path& path() const { return path_; }
  const std::filesystem::path& folder() const { return folder_; }  // That the socket really is in.

  // Connects and says hello, which may have to wait in the backlog like any message. The link is
  // up once read() has returned the daemon's welcome.
  Status open(const std::function<Result<Descriptor>()>& connect);
  void close();
  void close_for_good();  // Any later daemon then knows that this client will not come back.
  // The daemon knows a client by the user that connects, and keeps each user's work apart.
  bool is_same_user() const { return geteuid() == own_user_; }
  bool is_open() const { return socket_.is_open(); }
  bool is_up() const { return is_up_; }
  bool is_hung_up() const;  // The daemon has gone, and read() has yet to find that.

  // From the last daemon that passed one: see abort_log.h.
  const Descriptor& abort_log() const { return *abort_log_; }
  const std::shared_ptr<const Descriptor>& shared_abort_log() const { return abort_log_; }

  // One that a daemon can tell to be of a client that has gone, if there is a presence file.
  std::optional<Incarnation> draw_ticket();

  // Closes the link on an error, which includes the daemon having gone.
  Result<std::optional<Welcome>> read();
  // Why the last daemon that answered has turned this client away, if it has.
  const std::optional<std::string>& refusal() const { return refusal_; }

  // Dropped unless the link is up: all that matters is said again to the next daemon. The backlog
  // is bounded by the client's slots and groups.
  void send(Outgoing message);
  void flush();
  bool has_backlog() const { return !backlog_.empty() || !overflow_.empty() || owes_ping_; }
  bool has_unsent_abort() const;
  std::set<const Attachment*> attachments_in_backlog() const;

  // Takes a message out of the backlog. False if it is not there, as when the socket has taken it.
  bool withdraw(const Attachment& attachment);

  // Since the welcome, with those in the backlog.
  uint64_t messages_sent() const { return messages_sent_; }

  // Call flush() and read() once that is ready, or after that pause.
  pollfd awaited() const;
  Duration longest_pause() const;

  // Grows in the child at each fork(), which also closes the child's copies of all links: they
  // would hide the death of its parent.
  static int fork_depth();

 private:
  void show_presence();
  void flush_ring();

  std::filesystem::path path_;
  std::filesystem::path folder_;
  std::shared_ptr<const Descriptor> memory_;
  MessageRing& ring_;
  Descriptor socket_;
  std::shared_ptr<const Descriptor> abort_log_ = std::make_shared<Descriptor>();
  Descriptor presence_file_;
  Presence presence_;
  std::optional<Presence> lock_of_tickets_;
  uint32_t tickets_drawn_ = 0;  // Under that lock.
  std::optional<uid_t> daemon_user_;
  const uid_t own_user_ = geteuid();
  bool is_up_ = false;
  std::optional<std::string> refusal_;
  std::deque<Outgoing> backlog_;      // For the socket.
  std::deque<std::string> overflow_;  // For the ring.
  bool owes_ping_ = false;
  // The kernel has put off the last message though the socket has room, so no poll() tells when to
  // try again. It does so while this user has more descriptors in flight than `ulimit -n`.
  bool was_refused_ = false;
  uint64_t messages_sent_ = 0;
};

}  // namespace weft::clients
