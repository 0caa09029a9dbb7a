#include "core/files/offer_exchange.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/transport/transport.h"

namespace weft {
namespace {

// A running receiver is taken for a silent one only if this many offers are lost in a row.
constexpr int kOffersInATimeout = 32;

// A host's transfers share one rate of repeated offers. Otherwise a few hosts with a thousand each
// would keep a receiver's processor busy with answering, and leave none for the bytes.
constexpr Duration kGapAmongAllOffers = 2ms;

// Offers may take one part in this many of a receiver's link, at about this size each. A sender
// obliges only as long as its timeout still holds a few.
constexpr int kLinkShareOfOffers = 20;
constexpr uint64_t kOfferBytes = 256;
constexpr int kFewestOffersInATimeout = 8;

// Fewer may be lost by chance, or only be late.
constexpr int kEchoesLostOnADeadLink = 3;

}  // namespace

Duration shortest_offer_gap(const Settings& settings) {
  return 4 * settings.base_round_trip();
}

Duration longest_offer_gap(const Settings& settings) {
  return std::max<Duration>(100ms, shortest_offer_gap(settings));
}

Duration offer_gap_among(int files, const Settings& settings) {
  return settings.link_rate.time_for(kOfferBytes * kLinkShareOfOffers * files);
}

void send_datagram(FileContext& context, HostId peer, const files::Datagram& datagram, UserId user,
                   bool is_repeat, Instant now) {
  const std::string bytes = datagram.SerializeAsString();
  // Only the latest offer of a request matters, its latest answer of each kind, and the latest
  // echo. A receiver that is behind would otherwise queue repeats without end, ahead of everybody
  // else.
  const files::Answer& answer = datagram.answer();
  const OperationId subject =
      datagram.has_answer()
          ? OperationId{answer.id(), mix(answer.nonce().session(), answer.state())}
          : OperationId{datagram.offer().id(), datagram.offer().nonce().session()};
  Packet packet;
  packet.kind = PacketKind::kMessage;
  packet.length = static_cast<uint16_t>(bytes.size());
  packet.payload = Payload::copy_of(std::as_bytes(std::span(bytes)));
  context.transport.send_datagram(
      std::move(packet), {peer, subject, context.share_of(user), is_repeat, datagram.has_answer()},
      now);
}

Status check_file_name(const std::string& name) {
  if (name.size() <= kLongestFileName && is_contained_name(name)) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("a file's name must be a relative path of 1 to {} bytes, without "
                           "\".\", \"..\" or control characters",
                           kLongestFileName)};
}

Error error_in(const files::Answer& answer, HostId receiver) {
  const auto code = std::min(answer.error_code(), static_cast<uint32_t>(ErrorCode::kStorage));
  return {static_cast<ErrorCode>(code), answer.error_message(), receiver};
}

OfferExchange::OfferExchange(FileContext& context, TransferId id, UserId user, HostId receiver,
                             Duration timeout, std::optional<HostKey> receiver_key)
    : context_(context),
      id_(id),
      user_(user),
      receiver_(receiver),
      receiver_key_(receiver_key),
      timeout_(timeout),
      session_(context.random.next()) {
  ++context_.offer_exchanges;
}

bool OfferExchange::join(const FileRequest& request) {
  if (receiver_key_ && request.receiver_key && receiver_key_ != request.receiver_key) return false;
  if (request.note_receiver_key) awaiting_key_.push_back(request.note_receiver_key);
  bind(receiver_key_ ? receiver_key_ : request.receiver_key);
  return true;
}

void OfferExchange::begin_new_session(Instant now) {
  session_ = context_.random.next();
  offer_now(now);
}

void OfferExchange::bind(std::optional<HostKey> key) {
  if (!key) return;
  receiver_key_ = key;
  for (const auto& note : std::exchange(awaiting_key_, {})) note(*key);
}

std::optional<HostKey> OfferExchange::intended_receiver() const {
  if (receiver_key_ || !context_.transport.is_ready()) return receiver_key_;
  return context_.transport.key_of(receiver_).value_or(receiver_);
}

void OfferExchange::offer_now(Instant now) {
  gap_ = shortest_offer_gap(context_.settings);
  next_offer_ = now;
}

// A plan that has differed all along may be an old one, so then a member's own answer decides.
bool OfferExchange::has_plan_moved_receiver() {
  const Transport& transport = context_.transport;
  const std::optional<HostKey> planned = transport.key_of(receiver_);
  if (planned && planned == receiver_key_.value_or(*planned)) {
    was_as_planned_ = true;
    return false;
  }
  return was_as_planned_ || (planned && transport.is_ready() && !transport.is_member(receiver_) &&
                             last_answered_ == 0);
}

Error OfferExchange::loss_of_number() const {
  return Error{ErrorCode::kRefused,
               fmt::format("the number {} no longer belongs to the host that {} meant, since the "
                           "cabling has changed, or the two differ in `salt` or `id`; see `weft "
                           "status`, name the receiver afresh, and try again",
                           receiver_, host_name(context_.self)),
               receiver_};
}

Status OfferExchange::offer(files::Offer content, Instant now) {
  if (has_met_other_host_ || has_plan_moved_receiver()) return loss_of_number();
  // A receiver that has answered is a member, even if this host's path set came from an old disk
  // and lacks it.
  const Transport& transport = context_.transport;
  if (transport.is_ready() && !transport.is_member(receiver_) && last_answered_ == 0) {
    return transport.refusal_of(receiver_);
  }
  if (!receiver_key_) bind(transport.key_of(receiver_));

  files::Datagram datagram;
  files::Offer& offer = *datagram.mutable_offer() = std::move(content);
  offer.set_id(id_);
  offer.set_user(user_);
  if (context_.key != context_.self) offer.set_sender(context_.key);
  offer.mutable_nonce()->set_session(session_);
  offer.mutable_nonce()->set_serial(++last_offered_);
  offer.set_is_repeat(last_offered_ > last_answered_ + 2);
  offer.set_cookie(cookie_);
  offer.set_timeout_ticks(std::max(offer.timeout_ticks(), timeout_.count()));
  if (transport.is_ready()) {
    send_datagram(context_, receiver_, datagram, user_, offer.is_repeat(), now);
  }
  test_own_link(offer.is_repeat(), now);

  absence_.note_timer(next_offer_, now);
  offered_at_ = now;
  next_offer_ = now + gap_;
  gap_ = std::max(shortest_offer_gap(context_.settings), std::min(2 * gap_, longest_gap()));
  return {};
}

Duration OfferExchange::longest_gap() const {
  const Duration in_turn = std::min(context_.offer_exchanges * kGapAmongAllOffers, kRarestOffers);
  const Duration own = std::min(std::max(longest_offer_gap(context_.settings), in_turn),
                                timeout_ / kOffersInATimeout);
  return std::max(own,
                  std::min({gap_asked_for_, kRarestOffers, timeout_ / kFewestOffersInATimeout}));
}

// To a host whose own link is out, every receiver seems silent. So while offers go unanswered, it
// also sends a datagram to itself, by way of its leaf.
void OfferExchange::test_own_link(bool is_unanswered, Instant now) {
  if (!is_unanswered || context_.echo_heard_at >= echo_sent_at_) echoes_lost_ = 0;
  const bool is_ready = context_.transport.is_ready();
  if (!is_ready || echoes_lost_ >= kEchoesLostOnADeadLink) {
    if (cut_off_at_ != offered_at_) cut_off_since_ = now;
    cut_off_at_ = now;
  }
  const bool may_not_have_left = context_.transport.sent_through(now) < echo_sent_at_;
  if (!is_ready || !is_unanswered || may_not_have_left) return;
  files::Datagram echo;
  echo.set_echo(context_.cookie);
  send_datagram(context_, context_.self, echo, kOperator, /*is_repeat=*/false, now);
  echo_sent_at_ = now;
  ++echoes_lost_;
}

bool OfferExchange::accept(HostId from, const files::Answer& answer, Instant now) {
  const uint64_t serial = answer.nonce().serial();
  if (from != receiver_ || answer.nonce().session() != session_) return false;
  if (serial < last_answered_ || serial > last_offered_) return false;
  // Another host's cookie is never taken, so that host acts on none of these offers.
  const HostKey answerer = answer.has_receiver() ? answer.receiver() : from;
  if (answerer != receiver_key_.value_or(answerer) ||
      answer.fabric_id() != context_.settings.fabric_id) {
    has_met_other_host_ = true;
    offer_now(now);
    return false;
  }
  bind(answerer);
  last_answered_ = serial;
  receiver_doubts_fabric_ = answer.doubts_fabric();
  absence_ = Absence(timeout_);
  gap_asked_for_ = Duration(answer.offer_gap_ticks());
  if (answer.state() != files::Answer::STALE_COOKIE) return true;
  if (cookie_ != answer.cookie()) {
    cookie_ = answer.cookie();
    offer_now(now);
  }
  return false;
}

// It counts back from the last offer, since a daemon that was paused has learnt nothing since.
bool OfferExchange::was_cut_off() const {
  if (!cut_off_at_) return false;
  const Duration length = *cut_off_at_ - std::max(cut_off_since_, offered_at_ - timeout_);
  return *cut_off_at_ > offered_at_ - timeout_ / 4 || length > timeout_ / 2;
}

std::optional<Error> OfferExchange::receivers_doubt() const {
  if (!receiver_doubts_fabric_) return std::nullopt;
  return Error{ErrorCode::kTimedOut,
               fmt::format("{} receives no file: it last ran with another `salt` or `id`, and "
                           "waits for every host to have its present two; see `weft status`",
                           host_name(receiver_)),
               receiver_};
}

Error OfferExchange::silence(Instant now) const {
  Absence absence = absence_;
  absence.note_timer(next_offer_, now);
  if (std::optional<Error> error = absence.explain(context_.self, now)) return *error;
  if (was_cut_off()) {
    const Shape& shape = context_.settings.shape;
    return {ErrorCode::kTimedOut,
            fmt::format(
                "{} could not reach {} in {:g} s, because it was itself cut off; "
                "check its link to {}, and that the controller runs, then try again",
                host_name(context_.self), host_name(receiver_), to_seconds(timeout_),
                shape.planes > 1 ? "each leaf" : NodeId::leaf(shape.rack_of(context_.self)).name()),
            context_.self};
  }
  return {ErrorCode::kTimedOut,
          fmt::format("{} has not answered {} for {:g} s; see that it runs, that the "
                      "links of both are up and that its disk responds, then try again",
                      host_name(receiver_), host_name(context_.self), to_seconds(timeout_)),
          receiver_};
}

}  // namespace weft
