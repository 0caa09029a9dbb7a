#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>

#include "client/buffer_index.h"
#include "client/call.h"

namespace weft::clients {

// The output of a call that has failed is spoilt until the application has been given that call's
// error, and no call may read it meanwhile. Within one membership that needs no record, since its
// calls fail together. This keeps it so in the membership's successors, and in other groups.
//
// The error is given by the call's request. If that has been released unseen, it is given by the
// first call that is refused for it. A group fails as a whole, so for readers in other groups any
// of its errors will do. Not so in its own lineage, which the application sees as one sound group.
//
// Any thread may call this, with or without the client's lock.
class SpoiltOutputs {
 public:
  using Id = uint64_t;  // Of a failure, or 0.

  // Beyond so many failures without a request, they are merged, with the bytes between them.
  static constexpr size_t kMostUnseen = 4096;

  Id add(const std::shared_ptr<Membership>& membership, const Buffers& outputs,
         const Error& error) noexcept;

  // How the failed call's request is released.
  enum class Release {
    kSeen,       // The application has its error.
    kDiscarded,  // The application has done without. That is as good if it knows the group's.
    kUnseen,     // A wrapper has, which says nothing of the application.
  };
  void release(Id id, Release how) noexcept;

  // The application has been given the group's error, or has failed the group itself.
  void note_failure_known(Membership& membership);
  void note_destroyed(Membership& membership);  // With its whole lineage.

  // These bytes are freed or written anew. Of strided ones only what is plainly covered counts.
  void forget(const Buffers& buffers) noexcept;
  void forget(std::span<std::byte> row) noexcept;

  // An error must go to the application.
  Status check(const Buffers& inputs, const Membership& reader);

  // The inputs of a step, which reads them again in each successor. They stay spoilt for it even
  // if another thread is given the error meanwhile.
  class Watch {
   public:
    Watch(SpoiltOutputs& outputs, std::span<const Call> calls, const Membership& reader);
    Watch(const Watch&) = delete;
    ~Watch();

    const BufferIndex& inputs() const { return inputs_; }
    Status check() const;
    void note_refusal();  // The application is being given that error.

   private:
    friend class SpoiltOutputs;

    SpoiltOutputs& outputs_;
    BufferIndex inputs_;
    std::set<Id> failures_;
    std::optional<Error> cause_;
    bool has_lost_track_ = false;
  };

 private:
  struct Failure {
    std::shared_ptr<Membership> membership;
    Error error;
    std::set<uint64_t> pieces;
    bool has_request = true;
    bool is_refused = false;  // A call has been, for its sake.
  };
  struct Piece {
    Buffers bytes;  // One region.
    Id failure = 0;
  };

  // All of these need the lock.
  void add_pieces(Id id, std::vector<Buffers> regions);
  void remove_piece(uint64_t place);
  void erase(Id id);
  void find(const Buffers& inputs, const Membership& reader, std::set<Id>& found) const;
  void note_refusal_for(const std::set<Id>& ids);
  void merge_with_another(Id id);

  mutable std::mutex mutex_;
  std::map<Id, Failure> failures_;
  std::map<uint64_t, Piece> pieces_;  // By their places in the index.
  BufferIndex index_;
  std::list<Watch*> watches_;
  uint64_t last_number_ = 0;
  size_t unseen_ = 0;            // Failures without a request.
  bool has_lost_track_ = false;  // For want of memory. The next call that reads anything fails.
};

}  // namespace weft::clients
