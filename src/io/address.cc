#include "io/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <array>
#include <cstring>

namespace weft {

Result<Address> Address::resolve(const std::string& name, int port) {
  // getaddrinfo would read 10.0.0.010 as 10.0.0.8, and 10.1 as 10.0.0.1.
  in_addr parsed{};
  const bool is_numeric =
      inet_aton(name.c_str(), &parsed) != 0 ||
      (!name.empty() && name.find_first_not_of("0123456789.") == std::string::npos);
  if (is_numeric && inet_pton(AF_INET, name.c_str(), &parsed) != 1) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the address \"{}\" is ambiguous; write four decimal numbers, with no "
                             "leading zeros or spaces",
                             name)};
  }
  const addrinfo wanted{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(name.c_str(), nullptr, &wanted, &found); code != 0) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("cannot find the address of \"{}\" ({}); check the name, or give a "
                             "numeric address",
                             name, gai_strerror(code))};
  }
  Address address;
  std::memcpy(address.raw(), found->ai_addr, found->ai_addrlen);
  freeaddrinfo(found);
  return address.with_port(port);
}

Address Address::of(const in6_addr& ip, int port) {
  Address address;
  address.storage_.v6 = {.sin6_family = AF_INET6, .sin6_addr = ip};
  return address.with_port(port);
}

Address Address::with_port(int port) const {
  Address address = *this;
  address.storage_.v4.sin_port = htons(static_cast<uint16_t>(port));
  return address;
}

bool Address::operator==(const Address& other) const {
  if (family() != other.family() || port() != other.port()) return false;
  if (family() == AF_INET) return storage_.v4.sin_addr.s_addr == other.storage_.v4.sin_addr.s_addr;
  return IN6_ARE_ADDR_EQUAL(&storage_.v6.sin6_addr, &other.storage_.v6.sin6_addr) &&
         storage_.v6.sin6_scope_id == other.storage_.v6.sin6_scope_id;
}

bool Address::is_loopback() const {
  if (family() == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&storage_.v6.sin6_addr);
  return ntohl(storage_.v4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

std::string Address::ip() const {
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(raw(), size(), text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

std::string Address::text() const {
  if (family() == AF_INET6) return fmt::format("[{}]:{}", ip(), port());
  return fmt::format("{}:{}", ip(), port());
}

}  // namespace weft
