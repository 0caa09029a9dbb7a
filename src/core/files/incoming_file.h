#pragma once

#include <optional>
#include <vector>

#include "core/files/file_stream.h"
#include "core/files/partial_file.h"

namespace weft {

inline HostKey key_of_sender(HostId sender, const files::Offer& offer) {
  return offer.has_sender() ? offer.sender() : sender;
}

// Sends `answer`, completed with what ties it to `offer`.
void answer_offer(FileContext& context, HostId sender, const files::Offer& offer,
                  files::Answer answer, Instant now);

// An answer that says how the disk gets on. Unless its state is changed, it says nothing else.
files::Answer report_of_work(uint64_t attempt, Instant disk_worked_at);

// The receiver's end of a transfer. It exists only while offers keep coming, and is rebuilt from
// the journal by the next one, so a restart needs no code of its own.
class IncomingFile {
 public:
  IncomingFile(FileContext& context, HostId sender, TransferKey key, UserId user, Instant now);
  IncomingFile(const IncomingFile&) = delete;
  ~IncomingFile() { --context_.incoming_files; }

  HostId sender() const { return sender_; }
  UserId user() const { return user_; }

  void receive(const files::Offer& offer, Instant now);
  void stream_ended(const Completion& completion);
  void advance(Instant now);
  Instant deadline() const;

  // A failure is repeated to the sender's session that met it. Any other session gets a fresh try.
  bool has_failed_other_than(const files::Offer& offer) const;

  // Whether the sender has stopped asking.
  bool is_over(Instant now) const { return now >= over_at(); }

  // For Admission. One that has only been asked about takes no place.
  bool has_place() const { return has_place_; }
  bool is_settled() const { return !status_ || file_.stage() == PartialFile::Stage::kConcluded; }
  bool is_idle() const;  // It has answered, and is kept only in case it is asked again.
  bool is_stalled_since(Instant time) const;  // For want of bytes, and not by its own disk.
  uint64_t bytes_arrived() const { return file_.bytes_arrived(); }

  // To stop between the rename and its record would leave the outcome in doubt.
  bool may_stop() const { return !status_ || !file_.is_settling(); }

 private:
  void defer(const files::Offer& offer, Instant now);
  bool is_about_to_know() const;
  void put_off(const files::Offer& offer, Instant now);
  void note_progress(Instant now);
  Status serve(Instant now);
  uint64_t attempt() const;
  files::Answer make_answer() const;
  Instant over_at() const;

  FileContext& context_;
  HostId sender_;
  UserId user_;
  PartialFile file_;
  Status status_;
  files::Offer offer_;                  // The latest.
  std::vector<files::Offer> deferred_;  // Until the journal has been read.
  Instant last_offer_;
  Instant last_change_;  // Of its stage, or of the bytes that are saved.
  Instant created_at_;
  Instant disk_worked_at_;
  Duration timeout_{};
  uint64_t arrived_ = 0;  // When it was last served.
  bool has_put_off_ = false;
  bool has_place_ = false;
  bool owes_answer_ = false;
  bool does_sender_disagree_ = false;  // Since bytes last arrived.
  FileStream stream_;
};

}  // namespace weft
