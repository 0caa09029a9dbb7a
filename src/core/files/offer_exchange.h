#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "core/files/absence.h"
#include "core/files/file_context.h"
#include "core/files/file_request.h"
#include "core/files/messages.pb.h"

namespace weft {

// The times between two offers of one sender.
Duration shortest_offer_gap(const Settings& settings);
Duration longest_offer_gap(const Settings& settings);

// With very many transfers at either end the gap is longer still, but never longer than this.
inline constexpr Duration kRarestOffers = 4s;

// What a receiver of so many files asks of each sender, to keep its link free for their bytes.
Duration offer_gap_among(int files, const Settings& settings);

// It queues with those of `user`, so that one tenant's many files hold up nobody else's.
void send_datagram(FileContext& context, HostId peer, const files::Datagram& datagram, UserId user,
                   bool is_repeat, Instant now);

// A name must stay inside the folder for received files.
Status check_file_name(const std::string& name);

// The sender's side of the exchange: repeats an offer, ever more slowly, and tells the answers to
// it from late and replayed ones.
class OfferExchange {
 public:
  // It speaks to one host only, whoever has the number `receiver` later: the one with
  // `receiver_key`, or else the one that has that number in the path set, or the first to answer.
  OfferExchange(FileContext& context, TransferId id, UserId user, HostId receiver, Duration timeout,
                std::optional<HostKey> receiver_key = {});
  OfferExchange(const OfferExchange&) = delete;
  ~OfferExchange() { --context_.offer_exchanges; }

  // Speaks for `request` too, unless that is meant for another host. Returns whether it does.
  bool join(const FileRequest& request);

  // Takes no answer to an earlier offer from now on. A receiver repeats a failure to the session
  // that met it, and gives a new one a fresh try.
  void begin_new_session(Instant now);

  void set_timeout(Duration timeout) { timeout_ = timeout; }

  // Offers at once and resets the backoff, because the receiver's answer is about to change.
  void offer_now(Instant now);

  // Until the receiver next answers.
  void offer_rarely() { gap_asked_for_ = kRarestOffers; }

  // Makes no offer before then, unless offer_now() is called.
  void pause(Instant until = kNever) { next_offer_ = until; }

  // `content` is empty for a query. Fails if the receiver is not a member of the fabric, or if
  // its number is no longer its own.
  Status offer(files::Offer content, Instant now);
  Instant next_offer() const { return next_offer_; }

  // Whether the answer is fresh and says something about the transfer.
  bool accept(HostId from, const files::Answer& answer, Instant now);

  uint64_t last_answered() const { return last_answered_; }

  // Whether this host has been unable to reach anybody, lately or for most of a timeout, so that
  // the receiver is not to blame.
  bool was_cut_off() const;

  // The error for a timeout that has run out without answers.
  Error silence(Instant now) const;

  // The error for one that has run out with answers, if the receiver has said why it waits.
  std::optional<Error> receivers_doubt() const;

  Error loss_of_number() const;

  UserId user() const { return user_; }

  // Known once an answer has been accepted.
  std::optional<HostKey> receiver_key() const { return receiver_key_; }

  // The same, or before any answer the plan's. Nothing while this host has no plan.
  std::optional<HostKey> intended_receiver() const;

 private:
  Duration longest_gap() const;
  bool has_plan_moved_receiver();
  void bind(std::optional<HostKey> key);
  void test_own_link(bool is_unanswered, Instant now);

  FileContext& context_;
  TransferId id_;
  UserId user_;
  HostId receiver_;
  std::optional<HostKey> receiver_key_;
  std::vector<std::function<void(HostKey)>> awaiting_key_;
  bool has_met_other_host_ = false;
  bool receiver_doubts_fabric_ = false;
  bool was_as_planned_ = false;  // The path set has once given the receiver this number.
  Duration timeout_;
  uint64_t session_;
  uint64_t last_offered_ = 0;
  uint64_t last_answered_ = 0;
  uint64_t cookie_ = 0;
  Duration gap_{};
  Duration gap_asked_for_{};  // By the receiver.
  Instant offered_at_;
  Instant next_offer_ = kNever;
  Absence absence_{timeout_};  // Since the last answer.
  Instant echo_sent_at_;
  int echoes_lost_ = 0;  // In a row, counting the one that is on its way.
  // The first and the last offer of the latest run that were made while this host was cut off.
  Instant cut_off_since_;
  std::optional<Instant> cut_off_at_;
};

// The error in an answer whose state is FAILED or CANCELLED.
Error error_in(const files::Answer& answer, HostId receiver);

}  // namespace weft
