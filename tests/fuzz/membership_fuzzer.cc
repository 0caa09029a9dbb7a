// Votes on a group's successor. The parsers get any bytes. Then a host gets well-formed messages
// that say anything, while its ranks come, call, go and overwrite their memory.
#include "core/base/check.h"
#include "core/membership/group_vote.h"
#include "core/membership/succession.h"
#include "input.h"

namespace weft {
namespace {

using namespace membership;

constexpr int kMembers = 5;
constexpr HostId kSelf = 1;

void check_parsers(std::string_view bytes) {
  if (const std::optional<Successor> successor = decode_successor(bytes)) {
    WEFT_CHECK(decode_successor(encode(*successor)) == successor);
  }
  Packet packet{.length = static_cast<uint16_t>(bytes.size())};
  if (!bytes.empty()) packet.payload = Payload::copy_of(std::as_bytes(std::span(bytes)));
  if (const std::optional<Piece> piece = Piece::from(packet)) Decoder().add(*piece);
}

Ballot some_ballot(Input& input) {
  return {input.below(8) == 1 ? input.number<uint32_t>() : static_cast<uint32_t>(input.below(4)),
          static_cast<Member>(input.below(kMembers + 1))};
}

Message some_message(Input& input) {
  Message message{.kind = static_cast<Message::Kind>(input.below(16)),
                  .ballot = some_ballot(input),
                  .proposal = {some_ballot(input)},
                  .held = input.below(3),
                  .suspect = static_cast<Member>(input.below(kMembers + 2) - 1),
                  .has_quorum = input.below(2) == 1,
                  .full_size = input.below(2) == 1};
  const size_t lost = input.below(2 << kMembers);
  for (Member member = 0; member <= kMembers; ++member) {
    if ((lost >> member & 1) != 0) message.proposal.successor.lost.push_back(member);
  }
  const bool is_promise = message.kind == Message::Kind::kPromise;
  if (is_promise) message.ranks_staying = static_cast<uint16_t>(input.below(3));
  if (!message.proposal.exists() && (is_promise || message.is_check())) {
    message.proposal.successor = {};
    return message;
  }
  if (!message.proposal.exists()) {
    std::swap(message.absence.members, message.proposal.successor.lost);
    if (lost != 0) message.absence.rounds = std::max(input.number<uint32_t>(), 1U);
    return message;
  }
  message.proposal.successor.newcomers.resize(input.below(4) == 1 ? input.below(40) : 0);
  if (input.below(4) == 1) {
    message.proposal.successor.trims = {
        {static_cast<Member>(input.below(kMembers + 1)), static_cast<uint16_t>(input.below(3))}};
  }
  return message;
}

class FuzzedHost {
 public:
  void move(Input& input) {
    const int rank = input.below(2) == 0 ? kSelf : kMembers;
    std::vector<uint64_t>& votes = votes_[rank];
    votes.resize(VoteRecord::words_for(*roster_));
    const LocalRank local{{rank, peers_[kMembers + rank], peers_}, votes};
    switch (input.below(8)) {
      case 0:
        vote_.attach(local);
        break;
      case 1:
        vote_.detach(rank);
        break;
      case 2:
        if (vote_.has(rank)) {
          vote_.call(rank, {.held = input.below(3)}, {kMembers, kSelf, 1ms}, now_);
        }
        break;
      case 3: {
        const size_t at = input.below(sizeof(uint64_t) * votes.size());
        std::as_writable_bytes(std::span(votes))[at] = input.number<std::byte>();
        break;
      }
      case 4:
        vote_.expire(now_ += 10ms);
        break;
      default:
        receive(input);
    }
    while (vote_.transmit()) continue;
    WEFT_CHECK(vote_.successor() == nullptr || can_follow(*vote_.successor(), *roster_));
  }

 private:
  void receive(Input& input) {
    const Message sent = some_message(input);
    for (const Packet& packet : encoder_.packets_of(vote_.heading(), sent)) {
      const std::optional<Piece> piece = Piece::from(packet);
      const auto message = piece && input.below(8) != 1 ? decoder_.add(*piece) : std::nullopt;
      if (!piece || !message) continue;
      WEFT_CHECK(*message == sent);
      if (!can_follow(sent.proposal.successor, *roster_)) continue;
      vote_.receive(static_cast<Member>(input.below(kMembers)), piece->heading.roll, sent, now_);
    }
  }

  std::shared_ptr<const Roster> roster_ = std::make_shared<const Roster>(
      *Roster::make(std::vector<HostId>{0, 1, 2, 3, 4, kSelf}, {1, 1, kMembers}));
  std::vector<uint64_t> peers_{0, 0, 0, 0, 0, 2, 4, 6, 8, 10, 12};
  std::map<int, std::vector<uint64_t>> votes_;
  Ring<Outcome> outcomes_;
  GroupVote vote_{{1, 2, roster_}, kSelf, outcomes_};
  Encoder encoder_{256};
  Decoder decoder_;
  Instant now_;
};

}  // namespace

void fuzz(Input input) {
  check_parsers(Input(input).text());
  FuzzedHost host;
  while (!input.empty()) host.move(input);
}

}  // namespace weft
