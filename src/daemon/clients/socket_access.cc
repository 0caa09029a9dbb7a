#include "daemon/clients/socket_access.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "io/disk/access_list.h"

namespace weft::clients {
namespace {

// More than a tenant's clients leave behind if all end at once.
constexpr size_t kStuckWhenBarred = 512;
constexpr Duration kReviewPeriod = 250ms;

}  // namespace

void SocketAccess::bar_if_stuck(const User& user) {
  if (user.closer().waiting() < kStuckWhenBarred || !barred_.emplace(user.id(), &user).second) {
    return;
  }
  spdlog::warn("user {} may not connect until the descriptors that it passed have closed",
               user.id());
  if (barred_.size() == 1) review_.set(loop_.now() + kReviewPeriod);
  write_list();
}

void SocketAccess::review() {
  const auto has_caught_up = [](const auto& entry) {
    return entry.second->closer().waiting() < kStuckWhenBarred / 2;
  };
  if (std::erase_if(barred_, has_caught_up) > 0) write_list();
  if (!barred_.empty()) review_.set(loop_.now() + kReviewPeriod);
}

void SocketAccess::write_list() {
  std::string list = "u::rw-,g::rw-,m::rw-,o::rw-";
  for (const auto& [id, user] : barred_) list += fmt::format(",u:{}:---", id);
  writer_.run_once([socket = socket_, list] {
    if (const Status set = set_access_list(socket, list); !set) {
      spdlog::warn("{}", set.error().message);
    }
  });
}

}  // namespace weft::clients
