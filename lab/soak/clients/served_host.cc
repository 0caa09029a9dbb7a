#include "lab/soak/clients/served_host.h"

#include <sys/socket.h>

#include <array>

#include "lab/soak/draws.h"

namespace weft::soak {

ServedHost::ServedHost(sim::SimulatedHost& host, const Settings& settings, uint64_t seed)
    : host_(host),
      settings_(settings),
      random_(seed),
      pace_of_helpers_(one_of(random_, {0.02, 0.5, 0.9, 0.99})) {
  host.leave_completions_to_others([this] { life_.reset(); });
}

ServedHost::Life* ServedHost::life() {
  if (life_ == nullptr && host_.machine() != nullptr) {
    clients::Daemon daemon{*host_.machine(), settings_, host_.id().index()};
    daemon.helpers = {
        .least_bytes = 256,
        .least_bits_per_second = random_.chance(0.8) ? 0 : 1e15,
        .run = [this](Worker::Job job) { jobs_of_helpers_.push_back(std::move(job)); }};
    life_ = std::make_unique<Life>(daemon, host_);
  }
  return life_.get();
}

Result<Descriptor> ServedHost::connect() {
  Life* const own = life();
  if (own == nullptr) return Error{ErrorCode::kUnavailable, host_.id().name()};
  std::array<int, 2> ends{};
  WEFT_CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()) == 0);
  own->sessions.emplace_back(
      Descriptor(ends[0]), own->user,
      clients::Session::Services{own->daemon, own->groups, own->files, own->aborts, own->reclaimer,
                                 own->next_expiry});
  return Descriptor(ends[1]);
}

// Only a few at a time, so that a fault can come between any two. False if the client has gone.
bool ServedHost::read(clients::Session& session, Instant now) {
  constexpr int kMessagesAtOnce = 3;
  for (int count = 0; count < kMessagesAtOnce; ++count) {
    clients::Received received = session.receive(buffer_);
    if (received.transfer == clients::Transfer::kLater) break;
    if (received.transfer != clients::Transfer::kDone || !session.handle(received, now)) {
      session.close(now);
      return false;
    }
  }
  return true;
}

// A job may get its turn long after its operation, or its daemon, has ended.
void ServedHost::let_helpers_work() {
  while (!jobs_of_helpers_.empty() && random_.chance(pace_of_helpers_)) {
    std::swap(jobs_of_helpers_[random_.below(jobs_of_helpers_.size())], jobs_of_helpers_.back());
    Worker::Job job = std::move(jobs_of_helpers_.back());
    jobs_of_helpers_.pop_back();
    if (!job()) jobs_of_helpers_.push_back(std::move(job));
  }
}

void ServedHost::serve() {
  if (!host_.is_running()) return;
  let_helpers_work();
  Life& own = *life();
  const Instant now = host_.own_now();
  own.sessions.remove_if([&](clients::Session& session) { return !read(session, now); });
  if (now >= own.next_expiry) own.next_expiry = own.groups.expire(now, {});
  while (const std::optional<Completion> completion = own.daemon.host.take_completion()) {
    changes_of_plan_ += completion->superseded_by ? 1 : 0;
    own.next_expiry = std::min(own.next_expiry, own.groups.complete(*completion, now));
  }
  own.next_expiry = std::min(own.next_expiry, own.groups.take_completions(now));
}

}  // namespace weft::soak
