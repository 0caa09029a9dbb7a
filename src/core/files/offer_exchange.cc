#include "core/files/offer_exchange.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/transport/transport.h"

namespace weft {
namespace {

// A running receiver is taken for a silent one only if this many offers are lost in a row.
constexpr int kOffersInATimeout = 32;

}  // namespace

Duration longest_offer_gap(const Settings& settings) {
  return std::max<Duration>(100ms, 4 * settings.base_round_trip());
}

void send_datagram(FileContext& context, HostId peer, const files::Datagram& datagram,
                   bool is_repeat, Instant now) {
  const std::string bytes = datagram.SerializeAsString();
  context.transport.send_message(peer, std::as_bytes(std::span(bytes)), is_repeat, now);
}

Status check_file_name(const std::string& name) {
  if (name.size() <= kLongestFileName && is_contained_name(name)) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("a file's name must be a relative path of 1 to {} bytes, without "
                           "\".\", \"..\" or control characters",
                           kLongestFileName)};
}

Error error_in(const files::Answer& answer) {
  const auto code = std::min(answer.error_code(), static_cast<uint32_t>(ErrorCode::kStorage));
  return {static_cast<ErrorCode>(code), answer.error_message()};
}

OfferExchange::OfferExchange(FileContext& context, TransferId id, HostId receiver, Duration timeout)
    : context_(context),
      id_(id),
      receiver_(receiver),
      timeout_(timeout),
      session_(context.random.next()) {}

void OfferExchange::offer_now(Instant now) {
  gap_ = shortest_gap();
  next_offer_ = now;
}

Status OfferExchange::offer(files::Offer content, Instant now) {
  // A receiver that has answered is a member, even if this host's path set came from an old disk
  // and lacks it.
  const Transport& transport = context_.transport;
  if (transport.is_ready() && !transport.is_member(receiver_) && last_answered_ == 0) {
    return transport.refusal_of(receiver_);
  }

  files::Datagram datagram;
  files::Offer& offer = *datagram.mutable_offer() = std::move(content);
  offer.set_id(id_);
  offer.mutable_nonce()->set_session(session_);
  offer.mutable_nonce()->set_serial(++last_offered_);
  offer.set_is_repeat(last_offered_ > last_answered_ + 2);
  offer.set_cookie(cookie_);
  offer.set_timeout_ticks(timeout_.count());
  if (transport.is_ready()) send_datagram(context_, receiver_, datagram, offer.is_repeat(), now);

  next_offer_ = now + gap_;
  const Duration longest =
      std::min(longest_offer_gap(context_.settings), timeout_ / kOffersInATimeout);
  gap_ = std::max(shortest_gap(), std::min(2 * gap_, longest));
  return {};
}

bool OfferExchange::accept(HostId from, const files::Answer& answer, Instant now) {
  const uint64_t serial = answer.nonce().serial();
  if (from != receiver_ || answer.nonce().session() != session_) return false;
  if (serial < last_answered_ || serial > last_offered_) return false;
  last_answered_ = serial;
  if (answer.state() != files::Answer::STALE_COOKIE) return true;
  if (cookie_ != answer.cookie()) {
    cookie_ = answer.cookie();
    offer_now(now);
  }
  return false;
}

Error OfferExchange::silence() const {
  return {ErrorCode::kTimedOut,
          fmt::format("host{} has not answered host{} for {:g} s; see that it runs, that the "
                      "links of both are up and that its disk responds, then try again",
                      receiver_, context_.self, to_seconds(timeout_)),
          receiver_};
}

}  // namespace weft
