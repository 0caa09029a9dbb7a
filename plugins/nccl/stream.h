#pragma once

#include <array>
#include <deque>
#include <memory>

#include "clients.h"
#include "device.h"

// The messages of one tag on one connection: in order, each of a size that only the sender knows.
//
// Weft's receives need the exact size. So messages go in batches: a header of fixed size, which has
// their sizes and short contents whole, and then a body for longer ones. Messages that are posted
// while a header is under way share the next batch, which so grows large enough for all lanes.
namespace weft::nccl {

enum End : int { kSender = 0, kReceiver = 1 };

struct Message {
  std::byte* data = nullptr;
  size_t bytes = 0;  // For a receive, the room until it is done.
  bool is_done = false;
};

struct Batch {
  // NCCL has eight in flight, and fills one half while the other travels.
  static constexpr size_t kMostMessages = 4;

  struct Header {
    uint64_t count;
    std::array<uint32_t, kMostMessages> sizes;
    std::array<std::byte, 2040> contents;
  };

  size_t bytes() const;
  bool needs_body() const { return bytes() > header.contents.size(); }
  std::byte* contents() { return body ? body.get() : header.contents.data(); }

  Header header{};
  Buffer<std::byte> body;
  Request header_request;
  Request body_request;
};

// Errors are thrown. Destroying one waits for its requests, so the group must have been left.
class Stream {
 public:
  // Each of NCCL's tags takes two of Weft's.
  static constexpr int kMostTags = INT_MAX / 2;

  Stream(Client& client, End end, int tag)
      : client_(client), end_(end), header_tag_(2 * tag), body_tag_(2 * tag + 1) {}

  // The message must stay in its place until it is done.
  void post(Message& message) { messages_.push_back(&message); }

  // Once it has thrown, it only hands over what had arrived by then.
  void advance(Group& group);

 private:
  void advance_sends(Group& group);
  void send_batch(Group& group);
  void advance_receives(Group& group);
  void open_header(Group& group);
  void deliver(Group& group);

  Client& client_;
  End end_;
  int header_tag_;
  int body_tag_;
  bool has_thrown_ = false;
  std::deque<Message*> messages_;  // Those that are not done.
  std::deque<Batch> batches_;
  std::deque<size_t> sizes_;  // Of those in batches, and not done. At a receiver, maybe not posted.

  // A receiver's.
  bool awaits_header_ = false;  // Of the last batch.
  size_t delivered_ = 0;        // Of the first batch.
  size_t delivered_bytes_ = 0;
};

}  // namespace weft::nccl
