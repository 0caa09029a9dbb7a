#pragma once

#include <list>
#include <map>
#include <optional>
#include <span>

#include "presence.h"
#include "stream.h"

namespace weft::nccl {

// One of NCCL's connections: a group of two, with messages one way. Errors are thrown.
class Channel {
 public:
  // One of NCCL's requests: a send, or a group of receives.
  struct Posting {
    Channel* channel = nullptr;
    size_t count = 0;
    std::array<Message, kMostGroupedReceives> messages{};
  };

  // Waits for the daemon. The receiver's end takes over its listener's presence.
  Channel(Lease client, const weft_group_id& id, int other_host,
          std::shared_ptr<Presence> presence = nullptr);
  Channel(const Channel&) = delete;

  // Waits for the daemon to let go of the requests' memory.
  ~Channel() { leave(); }

  // Tells the other end, and does not wait.
  void leave();

  Posting* post(std::span<const Message> messages, const int* tags);

  // Once it has returned true, and given the messages' sizes if asked, the posting is no more.
  bool test(Posting& posting, int* sizes);

 private:
  void advance();
  std::string describe_failure(const char* reason) const;

  Lease client_;
  End end_;
  int other_host_;
  std::list<Posting> postings_;
  std::map<int, Stream> streams_;  // By tag.
  Request greeting_;
  bool has_met_other_end_ = false;
  std::shared_ptr<Presence> presence_;
  std::optional<ListenerWatch> listener_;
  std::optional<Group> group_;
  std::optional<Failure> failure_;
};

}  // namespace weft::nccl
