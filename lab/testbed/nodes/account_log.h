#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <string>
#include <vector>

#include "core/account/call_account.h"

namespace weft {

// The accounts of a host's calls in one run, in memory that outlives its daemon. It starts as
// zeros, with no room, so that a fabric on which no scenario runs pays nothing.
class AccountLog {
 public:
  static constexpr size_t kMostBytes = 1 << 20;

  struct Entry {
    Instant ended;
    std::string account;  // Encoded. Empty for the first that found no room.
  };

  // By the launcher, between runs.
  void start_again(size_t room) {
    used_ = 0;
    room_ = std::min(room, kMostBytes) - sizeof(Header);
  }

  // By the daemon.
  void append(const CallAccount& account, Instant now) {
    const size_t used = used_;
    if (room_ == 0 || used > room_) return;
    std::string bytes = encode(account);
    if (used + sizeof(Header) + bytes.size() > room_) {
      bytes.clear();
      room_ = 0;
    }
    const Header header{now, bytes.size()};
    std::memcpy(&bytes_[used], &header, sizeof(header));
    std::ranges::copy(bytes, bytes_.begin() + static_cast<ptrdiff_t>(used + sizeof(header)));
    used_ = used + sizeof(header) + bytes.size();
  }

  std::vector<Entry> read() const {
    std::vector<Entry> entries;
    for (size_t at = 0, used = used_; at + sizeof(Header) <= used;) {
      Header header;
      std::memcpy(&header, &bytes_[at], sizeof(header));
      at += sizeof(header);
      if (header.length > used - at) break;
      entries.push_back({header.ended, std::string(bytes_.data() + at, header.length)});
      at += header.length;
    }
    return entries;
  }

 private:
  struct Header {
    Instant ended;
    size_t length = 0;
  };

  std::atomic<size_t> room_;
  std::atomic<size_t> used_;
  std::array<char, kMostBytes> bytes_;
};

}  // namespace weft
