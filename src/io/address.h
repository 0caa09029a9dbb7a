#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <string>

#include "core/base/result.h"

namespace weft {

// An IPv4 or IPv6 address with a port.
class Address {
 public:
  // `name` is a numeric address or a machine's name.
  static Result<Address> resolve(const std::string& name, int port = 0);

  static Address of(const in6_addr& ip, int port);

  Address with_port(int port) const;
  int port() const { return ntohs(storage_.v4.sin_port); }  // At the same place in both families.
  int family() const { return storage_.any.sa_family; }
  bool is_loopback() const;

  std::string ip() const;    // "10.0.0.7"
  std::string text() const;  // "10.0.0.7:7100", "[fd00::7]:7100"

  sockaddr* raw() { return &storage_.any; }
  const sockaddr* raw() const { return &storage_.any; }
  socklen_t size() const { return family() == AF_INET ? sizeof(sockaddr_in) : sizeof(storage_); }

  bool operator==(const Address& other) const;

 private:
  union {
    sockaddr_in6 v6;
    sockaddr_in v4;
    sockaddr any;
  } storage_{};
};

}  // namespace weft
