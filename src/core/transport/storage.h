#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "core/base/check.h"
#include "core/base/prefetcher.h"
#include "core/transport/schedule.h"
#include "core/wire/payload.h"

namespace weft {

// The bytes of one operation and the record of its progress, both of which outlive the daemon:
// an application's shared memory, or a file and its journal.
//
// `at` counts from the start of the range, and `length` is at most one slot. A storage that fails
// says so by having its owner abort the operation, and saves nothing further.
class Storage {
 public:
  virtual ~Storage() = default;

  virtual Payload read(const Range& range, uint64_t at, int length) = 0;

  // In place of read(), for a range that has terms.
  virtual Payload combine(const Range& /*range*/, const Terms& /*terms*/, uint64_t /*at*/,
                          int /*length*/) {
    WEFT_CHECK(false);
    return {};
  }

  // Called once for each slot, in any order; again only after a restart, and then only beyond
  // saved(). Local work is a read and then a write.
  virtual void write(const Range& range, uint64_t at, int length, const Payload& payload) = 0;

  // Follows each batch of writes, before anything is saved or acknowledged, and while their
  // payloads still last. Afterwards other threads and processes must see the bytes.
  virtual void finish_writes() {}

  // Incoming stream number `stream` is now written up to `offset` with no gaps.
  virtual void save(int stream, uint64_t offset) = 0;

  // How much of it would survive a crash: the offset that is acknowledged, that opens gates, and
  // that a restart goes on from. Memory saves at once. A file lags until it has been synced, and
  // its owner then calls Transport::storage_advanced.
  virtual uint64_t saved(int stream) const = 0;

  // The part of scratch that a Growth reads and writes itself. It never holds stand-ins.
  virtual std::span<std::byte> records() { return {}; }

  // An incoming stream with Stream::grows has changed its length, and its ranges may have moved.
  virtual void follow_growth(int /*index*/, const Stream& /*stream*/) {}

  // Whether its payloads only stand for bytes, and so cannot be copied as bytes.
  virtual bool has_stand_ins() const { return false; }

  // Whether a rank is still copying its input in. Until that is over, the operation polls, and
  // ranges are held back as by a gate. Once it is false it stays so.
  virtual bool awaits_input() const { return false; }

  // How many of these bytes of an input can be read.
  virtual uint64_t input_present(Place /*place*/, uint64_t bytes) const { return bytes; }

  // Outgoing stream number `stream` is saved at its receiver up to `offset`, and so is never read
  // again before that.
  virtual void saved_by_receiver(int /*stream*/, uint64_t /*offset*/) {}

  // Names its own records, not the bytes.
  virtual void prefetch(Prefetcher& /*prefetcher*/) const {}
  virtual void prefetch_stream(Prefetcher& /*prefetcher*/, int /*incoming*/) const {}

  // The rest is for a storage that is slower than the link, and holds only a stretch in memory.

  // Whether read() can give these bytes without waiting. If not, the storage fetches them, and the
  // sender asks again whenever the link is offered.
  virtual bool prepare_read(const Range& /*range*/, uint64_t /*at*/, int /*length*/) {
    return true;
  }

  // Outgoing stream number `stream` has arrived up to `offset`, so nothing before that will be read
  // again, unless the receiver restarts.
  virtual void delivered(int /*stream*/, uint64_t /*offset*/) {}

  // The offset up to which an incoming stream has room. Its sender is granted no more. When this
  // grows, the owner calls Transport::storage_advanced.
  virtual uint64_t writable(int /*stream*/) const { return UINT64_MAX; }
};

}  // namespace weft
