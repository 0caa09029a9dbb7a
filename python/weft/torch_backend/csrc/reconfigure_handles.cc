#include "reconfigure_handles.h"

#include <c10/util/hash.h>

#include <cinttypes>
#include <cstdio>
#include <set>

#include "error.h"

namespace weft::pytorch {
namespace {

struct ReconfigureHandle {
  unsigned first_rank = 0;
  unsigned host = 0;
  std::array<uint64_t, 2> id{};

  std::string text() const {
    std::array<char, 64> text{};
    std::snprintf(text.data(), text.size(), "weft:%08x:%08x:%016" PRIx64 "%016" PRIx64, first_rank,
                  host, id[0], id[1]);
    return text.data();
  }

  static ReconfigureHandle parse(const std::string& text) {
    ReconfigureHandle handle;
    std::sscanf(text.c_str(), "weft:%8x:%8x:%16" SCNx64 "%16" SCNx64, &handle.first_rank,
                &handle.host, &handle.id[0], &handle.id[1]);
    require(handle.text() == text, '"', text.substr(0, 16),
            "...\" is not from the weft backend's _get_reconfigure_handle()");
    return handle;
  }
};

}  // namespace

std::string draw_handle(const Connection& connection, int first_rank) {
  weft_group_id id;
  check(weft_draw_group_id(connection.get(), &id));
  return ReconfigureHandle{static_cast<unsigned>(first_rank),
                           static_cast<unsigned>(weft_host(connection.get())),
                           std::bit_cast<std::array<uint64_t, 2>>(id)}
      .text();
}

std::vector<int> hosts_in(const std::vector<std::string>& handles) {
  require(std::set(handles.begin(), handles.end()).size() == handles.size(),
          "a handle is listed twice");
  std::vector<int> hosts;
  for (const std::string& each : handles) {
    hosts.push_back(static_cast<int>(ReconfigureHandle::parse(each).host));
  }
  return hosts;
}

std::vector<int> first_ranks_in(const std::vector<std::string>& handles) {
  std::vector<int> ranks;
  ranks.reserve(handles.size());
  for (const std::string& each : handles) {
    ranks.push_back(static_cast<int>(ReconfigureHandle::parse(each).first_rank));
  }
  return ranks;
}

weft_group_id group_id_of(int64_t uuid, const std::vector<std::string>& handles) {
  std::string all = std::to_string(uuid);
  for (const std::string& each : handles) all += each;
  const std::string digest = c10::sha1(all).str();
  // The rest of an id carries the round trip that small all-reduces are planned by.
  constexpr size_t kRandomBytes = 12;
  auto id = std::bit_cast<weft_group_id>(ReconfigureHandle::parse(handles.front()).id);
  for (size_t byte = 0; byte < kRandomBytes; ++byte) {
    id.bytes[byte] = std::stoi(digest.substr(2 * byte, 2), nullptr, 16);
  }
  return id;
}

}  // namespace weft::pytorch
