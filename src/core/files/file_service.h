#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <utility>

#include "core/base/ring.h"
#include "core/files/admission.h"
#include "core/files/failed_sends.h"
#include "core/files/file_context.h"
#include "core/files/file_request.h"
#include "core/files/garbage_collector.h"
#include "core/files/journal_loader.h"
#include "core/files/turn_issuer.h"

namespace weft {

class OutgoingFile;
class FileQuery;

namespace files {
class Answer;
class Offer;
}  // namespace files

// A host's durable transfers, in both directions. Receiving needs no application.
class FileService {
 public:
  static constexpr size_t kMostTransfers = 1024;  // That it sends at once.

  // Resumes the transfers that an earlier incarnation was sending. `seed` must differ between
  // incarnations.
  FileService(const Settings& settings, HostId self, uint64_t seed, Transport& transport,
              Disk& disk, Instant now);
  ~FileService();

  Disk& disk() const { return context_.disk; }
  void set_shares(ShareOf share_of) { context_.share_of = std::move(share_of); }

  // Unless it is refused here, a request leads to a completion. If the transfer is under way
  // already, the request joins it, and they share one, unless a caller's own time runs out
  // first. So an application that lost touch simply sends again; and after a restart a completion
  // may come that nobody waits for.
  Status send(FileRequest request, Instant now);
  std::optional<FileCompletion> take_completion();

  // The caller has gone. Its request goes on.
  void leave(TransferId id, FileAction action, CallerId caller);

  // Whether a send that was taken would leave no trace if this daemon were killed now.
  bool is_only_in_memory(TransferId id) const;

  // Whether the next daemon would fail a send, or list one, for want of a write that is due.
  bool is_storing() const;

  // Its application has sent a later file to the same name, so being overtaken is no failure.
  void note_replaced(TransferId id);

  // Of the sends that were taken. Whoever is refused by send() must add that failure.
  FailedSends& failures() { return failures_; }
  const FailedSends& failures() const { return failures_; }

  // Frees a place by ending a send that nobody waits for, and that has outlasted its timeout. That
  // is one of this user's share, or of a share with more places. Returns whether there was one.
  bool make_room_for(UserId user, Instant now);

  // Nothing unless the transfer is under way.
  std::optional<FileProgress> progress(TransferId id) const;
  std::optional<std::pair<HostId, std::string>> destination(TransferId id) const;  // And its name.

  // For those who keep sends waiting: the places in use, in all and by one user's share, and when a
  // send that has one last advanced.
  size_t places_used() const { return outgoing_.size() + loader_.waiting(); }
  size_t places_used_by(UserId user) const;
  Instant last_progress() const;

  // A host that this one is sending to or querying, if there is any.
  std::optional<HostId> any_receiver() const;

  // The rest is for the host, which calls advance() whenever the deadline has come.
  void receive(HostId from, std::span<const std::byte> message, Instant now);
  bool claim(const Completion& completion, Instant now);  // False if it is not a file's.
  void advance(Instant now);
  Instant deadline() const {
    if (context_.needs_advancing) return now_;
    const Instant background_job =
        context_.background_jobs.empty() ? kNever : context_.background_jobs.front()->deadline();
    return std::min({deadline_, background_job, turns_.deadline(), collector_.deadline(),
                     loader_.deadline(), failures_.deadline()});
  }

  // Fails a send under this identity that is still addressed to an earlier number of the receiver.
  void end_if_moved(const FileRequest& request, Instant now);

  std::optional<HostKey> key_of(HostId host) const;  // By the present plan.

  void note_disk_awaits_fabric() {
    context_.doubts_fabric = loader_.is_loading();
    loader_.note_disk_awaits_fabric();
  }

 private:
  // An identity may have been used for several receivers.
  using FileQueryKey = std::tuple<TransferId, FileAction, HostId>;

  void follow_loading(Instant now);
  void end_unbegun(const JournalLoader::EndedSend& send, Instant now);
  Status check(const FileRequest& request) const;
  void receive_offer(HostId from, const files::Offer& offer, Instant now);
  void receive_answer(HostId from, const files::Answer& answer, Instant now);

  // Both return whether it has ended, and its completion has been queued.
  bool advance_sender(OutgoingFile& file, Instant now);
  bool advance_query(FileQuery& query, Instant now);
  void follow_cancellation(const FileCompletion& answer, HostId receiver, Instant now);

  FileContext context_;
  std::map<TransferId, std::unique_ptr<OutgoingFile>> outgoing_;
  std::map<FileQueryKey, std::unique_ptr<FileQuery>> queries_;
  IncomingFiles incoming_;
  Admission admission_;
  TurnIssuer turns_;
  GarbageCollector collector_;
  JournalLoader loader_;
  FailedSends failures_{context_};
  Ring<FileCompletion> completions_;
  Instant now_;
  Instant deadline_ = kNever;
};

}  // namespace weft
