#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace weft::clients {

// Carries a client's messages to its daemon, in the client's memory. Unlike a socket it has room
// for all that a client may say to a frozen daemon, so one that exits need wait for nothing.
//
// It begins again at its first byte whenever it is empty, so it mostly takes one page.
class MessageRing {
 public:
  // A Submit for every slot, and an Abort and a Leave for every member, take three quarters.
  static constexpr size_t kBytes = 16 << 20;

  // By the library. False if there is no room until the daemon has read all.
  bool push(std::string_view message);
  void clear();  // Only while no daemon has the memory.

  // After a push. True once for each time that the daemon has stopped looking: it must be woken.
  bool take_duty_to_wake() { return is_watched_ == 0 && is_watched_.exchange(1) == 0; }

  // By the daemon, which believes nothing here. It copies the message, since the client could
  // change it after it was checked. One that cannot be a message comes out empty. `touched` gets
  // the part of the ring that was read.
  std::optional<std::string_view> pop(std::span<char> buffer,
                                      std::span<const char>* touched = nullptr);
  bool is_empty() const { return read_ == written_; }

  // The daemon must look once more after this.
  void stop_watching() { is_watched_ = 0; }

 private:
  using Length = uint32_t;  // Before each message.

  // These count all bytes that were ever pushed. `first_` is that of bytes_[0].
  std::atomic<uint64_t> first_;
  std::atomic<uint64_t> written_;
  std::atomic<uint64_t> read_;
  std::atomic<uint64_t> is_watched_;
  std::array<char, kBytes - 32> bytes_;
};
static_assert(sizeof(MessageRing) == MessageRing::kBytes);

}  // namespace weft::clients
