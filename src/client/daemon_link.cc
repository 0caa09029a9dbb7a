#include "client/daemon_link.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <mutex>
#include <set>

#include "io/local_socket.h"

namespace weft::clients {
namespace {

struct OpenSockets {
  std::mutex mutex;
  std::set<int> numbers;
  int fork_depth = 0;
};

OpenSockets& open_sockets() {
  // Never destroyed: a client's thread may outlive main().
  static OpenSockets* const sockets = [] {
    pthread_atfork([] { open_sockets().mutex.lock(); }, [] { open_sockets().mutex.unlock(); },
                   [] {
                     OpenSockets& inherited = open_sockets();
                     for (const int number : inherited.numbers) ::close(number);
                     inherited.numbers.clear();
                     ++inherited.fork_depth;
                     inherited.mutex.unlock();
                   });
    return new OpenSockets;
  }();
  return *sockets;
}

// As the library is loaded: a child of fork() must not inherit the guard of a first use.
[[maybe_unused]] const OpenSockets& made_early = open_sockets();

MessageKind kind_of(std::string_view message) {
  return *take<MessageKind>(message);
}

// Orders about files must stay in order, whether or not they pass a descriptor.
bool goes_by_socket(MessageKind kind) {
  return kind == MessageKind::kPing || kind == MessageKind::kFile ||
         kind == MessageKind::kCancelFile || kind == MessageKind::kFindFileFailure ||
         kind == MessageKind::kRecordFileFailure || kind == MessageKind::kForgetFileFailure;
}

}  // namespace

int DaemonLink::fork_depth() {
  return open_sockets().fork_depth;
}

Status DaemonLink::open(const std::function<Result<Descriptor>()>& connect) {
  const std::lock_guard lock(open_sockets().mutex);
  const bool was_same_user = is_same_user();
  occupy_standard_descriptors();
  Result<Descriptor> socket = connect();
  // As another user, this client would send its files to another folder, and perhaps a second time.
  if (!was_same_user || !is_same_user()) {
    return Error{ErrorCode::kUnavailable, "this process has changed its user: connect again"};
  }
  if (!socket) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("no daemon answers at {}. Start the fabric with `weft up`, or check "
                             "the socket's path",
                             socket.error().message)};
  }
  // Whoever takes over the socket's name while the daemon is down must not be handed our memory.
  const Result<uid_t> user = user_of_peer(socket->get());
  if (!user) return user.error();
  if (daemon_user_.value_or(*user) != *user) {
    return Error{ErrorCode::kUnavailable, "another user now listens at " + path_.string()};
  }
  daemon_user_ = *user;
  socket_ = std::move(*socket);
  open_sockets().numbers.insert(socket_.get());
  show_presence();
  ring_.clear();
  backlog_.push_back(
      {encode(Hello{}, encode(presence_)), std::make_shared<AttachedDescriptor>(memory_)});
  flush();
  return {};
}

// If this fails, a daemon has only the process to go by. The lock is kept for as long as the file
// is the same, since the daemon may test it at any moment.
void DaemonLink::show_presence() {
  std::error_code error;
  const std::filesystem::path socket = std::filesystem::canonical(path_, error);
  if (error) return;
  folder_ = socket.parent_path();
  Descriptor file(::open((folder_ / kPresenceFile).c_str(),
                         O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY));
  if (!file.is_open() || identity_of(file) == presence_.file) return;
  const std::optional<Presence> presence = lock_a_byte(file);
  if (!presence) return;
  open_sockets().numbers.erase(presence_file_.get());
  open_sockets().numbers.insert(file.get());
  presence_file_ = std::move(file);
  presence_ = *presence;
}

std::optional<Incarnation> DaemonLink::draw_ticket() {
  if (!presence_file_.is_open()) return std::nullopt;
  if (!lock_of_tickets_ || lock_of_tickets_->file != presence_.file ||
      tickets_drawn_ == kTicketsForEachLock) {
    lock_of_tickets_ = lock_for_tickets(presence_file_);
    tickets_drawn_ = 0;
  }
  if (!lock_of_tickets_) return std::nullopt;
  return ticket_under(*lock_of_tickets_, tickets_drawn_++);
}

void DaemonLink::close_for_good() {
  close();
  const std::lock_guard lock(open_sockets().mutex);
  open_sockets().numbers.erase(presence_file_.get());
  presence_file_ = {};
}

void DaemonLink::close() {
  const std::lock_guard lock(open_sockets().mutex);
  open_sockets().numbers.erase(socket_.get());
  socket_ = {};
  is_up_ = false;
  backlog_.clear();
  overflow_.clear();
  owes_ping_ = false;
  messages_sent_ = 0;
}

bool DaemonLink::is_hung_up() const {
  pollfd state{socket_.get(), 0, 0};
  return ::poll(&state, 1, 0) > 0;
}

Result<std::optional<Welcome>> DaemonLink::read() {
  if (!is_up_) occupy_standard_descriptors();  // The welcome brings a descriptor.
  std::array<char, 1024> buffer;
  Received received = receive_message(socket_.get(), buffer);
  // A daemon that closes with our hello unread resets the socket, and its reason comes after that.
  if (received.transfer == Transfer::kClosed) received = receive_message(socket_.get(), buffer);
  if (received.transfer == Transfer::kLater) return std::optional<Welcome>();
  std::string_view rest = received.message;
  const std::optional<Welcome> welcome = take<Welcome>(rest);
  refusal_.reset();
  if (welcome && welcome->kind == MessageKind::kWelcome && rest.empty() && !is_up_) {
    is_up_ = true;
    if (received.attachment.is_open()) {
      abort_log_ = std::make_shared<Descriptor>(std::move(received.attachment));
    }
    return welcome;
  }
  close();
  const bool has_reason = take<Refusal>(received.message).has_value();
  const std::string message =
      fmt::format("the daemon at {} turned this client away: {}", path_.string(),
                  has_reason ? received.message : "it closed the connection");
  if (has_reason) refusal_ = message;
  return Error{ErrorCode::kUnavailable, message};
}

void DaemonLink::send(Outgoing message) {
  if (!is_up_) return;
  if (goes_by_socket(kind_of(message.bytes))) {
    backlog_.push_back(std::move(message));
  } else {
    overflow_.push_back(std::move(message.bytes));
  }
  ++messages_sent_;
  flush();
}

bool DaemonLink::has_unsent_abort() const {
  return std::ranges::count(overflow_, MessageKind::kAbort, kind_of) > 0;
}

std::set<const Attachment*> DaemonLink::attachments_in_backlog() const {
  std::set<const Attachment*> attachments;
  for (const Outgoing& message : backlog_) attachments.insert(message.attachment.get());
  return attachments;
}

bool DaemonLink::withdraw(const Attachment& attachment) {
  const size_t withdrawn = std::erase_if(
      backlog_, [&](const Outgoing& message) { return message.attachment.get() == &attachment; });
  messages_sent_ -= withdrawn;
  return withdrawn > 0;
}

void DaemonLink::flush_ring() {
  for (; !overflow_.empty() && ring_.push(overflow_.front()); overflow_.pop_front()) {
    owes_ping_ |= ring_.take_duty_to_wake();
  }
  if (owes_ping_ && send_message(socket_.get(), encode(Ping{})) == Transfer::kDone) {
    owes_ping_ = false;
    ++messages_sent_;
  }
}

void DaemonLink::flush() {
  flush_ring();
  for (; !backlog_.empty(); backlog_.pop_front()) {
    const auto& [bytes, attachment] = backlog_.front();
    const Transfer sent = attachment ? attachment->send_with(socket_.get(), bytes)
                                     : send_message(socket_.get(), bytes);
    was_refused_ = sent == Transfer::kLater && errno != EAGAIN;
    // A closed socket is left for read() to find.
    if (sent != Transfer::kDone) return;
  }
}

pollfd DaemonLink::awaited() const {
  const bool awaits_room = !backlog_.empty() && !was_refused_;
  return {socket_.get(), static_cast<short>(awaits_room ? POLLIN | POLLOUT : POLLIN), 0};
}

Duration DaemonLink::longest_pause() const {
  constexpr Duration kRetryDelay = 5ms;
  const bool must_retry = (!backlog_.empty() && was_refused_) || !overflow_.empty() || owes_ping_;
  return must_retry ? kRetryDelay : Duration::max();
}

}  // namespace weft::clients
