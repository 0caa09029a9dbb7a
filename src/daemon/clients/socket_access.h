#pragma once

#include <filesystem>
#include <map>

#include "daemon/clients/user.h"
#include "io/event_loop.h"
#include "io/worker.h"

namespace weft::clients {

// Keeps tenants from connecting while too many of their descriptors will not close. Even a
// connection that is turned away must be closed, and may hold another such descriptor, so only the
// kernel can refuse one at no cost: by the access control list of the socket.
class SocketAccess {
 public:
  SocketAccess(EventLoop& loop, std::filesystem::path socket)
      : loop_(loop), socket_(std::move(socket)), review_(loop, [this] { review(); }) {}

  // After turning the user away. It must outlive this.
  void bar_if_stuck(const User& user);

 private:
  void review();
  void write_list();

  EventLoop& loop_;
  std::filesystem::path socket_;
  std::map<UserId, const User*> barred_;
  Timer review_;
  Worker writer_{true};
};

}  // namespace weft::clients
