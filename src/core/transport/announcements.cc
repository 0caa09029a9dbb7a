#include "core/transport/announcements.h"

namespace weft {
namespace {

// Each after four times as long as the one before.
constexpr int kAnnouncements = 4;

// A tenant with more control packets waiting than this announces nothing. Its peers learn by
// asking.
constexpr size_t kMostAheadOfAnnouncement = 4096;

}  // namespace

void Announcements::add(GroupId group, const Error& error, const std::vector<HostId>& hosts,
                        UserId user, Instant now) {
  if (user == kOperator || egress_.outbox_of(user).packets_waiting() <= kMostAheadOfAnnouncement) {
    announcements_.push_back({Abort{group, error}.to_packet(), hosts, now, user});
  } else {
    ++context_.counters.shed_messages;
  }
}

Instant Announcements::send_due(Instant now) {
  for (Announcement& announcement : announcements_) {
    if (now < announcement.due_at) continue;
    for (HostId host : announcement.hosts) {
      if (host != context_.self) egress_.send(announcement.abort, {host, {}, announcement.user});
    }
    const int round_trips = 1 << (2 * ++announcement.times_sent);
    announcement.due_at = now + round_trips * context_.timing.round_trip;
  }
  std::erase_if(announcements_,
                [](const Announcement& each) { return each.times_sent == kAnnouncements; });
  Instant next = kNever;
  for (const Announcement& each : announcements_) next = std::min(next, each.due_at);
  return next;
}

}  // namespace weft
