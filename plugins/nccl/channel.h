#pragma once

#include <array>
#include <memory>
#include <optional>
#include <weft/weft.hpp>

#include "abi.h"
#include "presence.h"

namespace weft::nccl {

// NCCL posts receives long before the other rank reaches its send, and has its own watchdog. A
// rank that dies, or closes its end, is reported within seconds whatever this is.
inline constexpr double kTimeoutSeconds = 30 * 60;

// One of NCCL's connections: messages one way, in order, each of a size that only the sender knows.
//
// Weft's receives need the exact size. So a message is an envelope of fixed size, which holds the
// size and a short message whole, and then a parcel for a longer one. Parcels have a group of their
// own, so that receives for later envelopes can be posted while earlier ones are still unopened.
//
// Bytes pass through buffers of the channel's own, because NCCL frees its buffers before it closes
// a connection that has failed. Errors are thrown.
class Channel {
 public:
  enum End : int { kSender = 0, kReceiver = 1 };

  // The requests that a channel can have at once with its client: two for each lane, the greeting,
  // the roll call that the library adds before it, and the watch on the listener.
  static constexpr int kLanes = 8;
  static constexpr int kMostRequests = 2 * kLanes + 3;

  struct Message {
    Channel* channel = nullptr;  // None while this place is free.
    std::byte* data = nullptr;
    size_t bytes = 0;  // For a receive, the room until the envelope has come.
    uint64_t number = 0;
  };

  // Waits for the daemon. The receiver's end takes over its listener's presence.
  Channel(std::shared_ptr<Client> client, const weft_group_id& id, int other_host,
          std::shared_ptr<Presence> presence = nullptr);
  Channel(const Channel&) = delete;

  // Waits for the daemon to let go of the requests' memory.
  ~Channel() { leave(); }

  // Tells the other end, and does not wait.
  void leave();

  // Returns nothing if there are too many already.
  Message* post(void* data, size_t bytes);

  // Once it has returned the message's size, the message is no more.
  std::optional<size_t> test(Message& message);

 private:
  struct Envelope {
    uint64_t bytes;
    std::array<std::byte, 2040> contents;
  };

  // What one message in flight uses.
  struct Lane {
    Buffer<std::byte> parcel;
    size_t parcel_room = 0;
    Request envelope_request;
    Request parcel_request;
  };

  void advance();
  bool has_met_other_end();
  void launch(uint64_t number);
  void finish_opened();
  void open_envelope(uint64_t number);
  void deliver(uint64_t number);
  std::byte* parcel_for(uint64_t number, size_t bytes);

  Message& message_at(uint64_t number) { return messages_[number % messages_.size()]; }
  Lane& lane_of(uint64_t number) { return lanes_[number % kLanes]; }
  Envelope& envelope_of(uint64_t number) { return envelopes_[number % kLanes]; }
  static bool needs_parcel(size_t bytes) { return bytes > sizeof(Envelope::contents); }

  std::shared_ptr<Client> client_;
  End end_;
  Buffer<Envelope> envelopes_;
  std::array<Lane, kLanes> lanes_;
  Request greeting_;
  std::shared_ptr<Presence> presence_;
  std::optional<ListenerWatch> listener_;
  std::optional<Group> envelope_group_;
  std::optional<Group> parcel_group_;
  std::optional<Failure> failure_;

  // Each stage is passed in order: posted_ >= launched_ >= opened_ >= finished_.
  std::array<Message, kRequestsPerConnection> messages_;
  uint64_t posted_ = 0;
  uint64_t launched_ = 0;
  uint64_t opened_ = 0;
  uint64_t finished_ = 0;
};

}  // namespace weft::nccl
