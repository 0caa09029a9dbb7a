#include "core/collective/rank_records.h"

#include <atomic>
#include <cstring>

#include "core/base/random.h"
#include "core/transport/request.h"

namespace weft {
namespace {

// The words are atomic because a host's lanes share them, and may each have a thread.
bool recognize_in(uint64_t& word, Incarnation incarnation) {
  uint64_t known = 0;
  if (std::atomic_ref(word).compare_exchange_strong(known, incarnation & ~kKnowsUs)) return true;
  return (known | kKnowsUs) == (incarnation | kKnowsUs);
}

// An outgoing stream's word holds its Delivery, and above that how many slots are acknowledged.
constexpr int kDeliveryBits = 8;
constexpr uint64_t kDeliveryMask = (uint64_t{1} << kDeliveryBits) - 1;

class RecordedParticipants final : public Participants {
 public:
  RecordedParticipants(const Roster& roster, Incarnation own, std::span<uint64_t> peers,
                       uint64_t* only_peer, std::span<uint64_t> deliveries)
      : roster_(roster), own_(own), peers_(peers), only_peer_(only_peer), deliveries_(deliveries) {}

  Incarnation own_incarnation() const override { return own_; }
  bool recognize(HostId peer, Incarnation incarnation) override {
    return recognize_in(word_of(peer), incarnation);
  }
  bool is_known_to(HostId peer) const override {
    return (std::atomic_ref(word_of(peer)) & kKnowsUs) != 0;
  }
  void record_known_to(HostId peer) override { std::atomic_ref(word_of(peer)) |= kKnowsUs; }

  Delivery delivery(int stream) const override {
    return static_cast<Delivery>(deliveries_[stream] & kDeliveryMask);
  }
  void record_delivery(int stream, Delivery delivery) override {
    deliveries_[stream] = (deliveries_[stream] & ~kDeliveryMask) | static_cast<uint64_t>(delivery);
  }
  bool record_acknowledged(int stream, uint64_t slots) override {
    const uint64_t word = deliveries_[stream];
    if (slots <= word >> kDeliveryBits) return false;
    deliveries_[stream] = slots << kDeliveryBits | (word & kDeliveryMask);
    return true;
  }

 private:
  uint64_t& word_of(HostId peer) const {
    return only_peer_ != nullptr ? *only_peer_ : peers_[roster_.member_at(peer)];
  }

  const Roster& roster_;
  Incarnation own_;
  std::span<uint64_t> peers_;
  uint64_t* only_peer_;  // For a send.
  std::span<uint64_t> deliveries_;
};

}  // namespace

bool recognize_one_another(const Roster& roster, std::span<const RankRecord> ranks) {
  for (const RankRecord& record : ranks) {
    if (std::atomic_ref(record.peers[0]) != 0) continue;
    for (const RankRecord& other : ranks) {
      if (!recognize_in(record.peers[roster.members() + other.rank], other.incarnation)) {
        return false;
      }
    }
  }
  return true;
}

Result<std::unique_ptr<Participants>> make_participants(const Collective& collective,
                                                        const Roster& roster,
                                                        std::span<const RankRecord> ranks,
                                                        std::span<uint64_t> deliveries) {
  const RankRecord& first = ranks.front();
  Incarnation own = first.incarnation;
  uint64_t* only_peer = nullptr;
  bool are_the_same = true;
  if (collective.kind == CollectiveKind::kSend) {
    const auto word_for_other = [&](const RankRecord& record) -> uint64_t& {
      const int other = record.rank == collective.root ? collective.peer : collective.root;
      return record.peers[roster.members() + other];
    };
    only_peer = &word_for_other(first);
    if (ranks.size() == 2) {
      are_the_same = recognize_in(word_for_other(ranks[0]), ranks[1].incarnation) &&
                     recognize_in(word_for_other(ranks[1]), ranks[0].incarnation);
    }
  } else {
    if (roster.members() == 1) are_the_same = recognize_one_another(roster, ranks);
    for (const RankRecord& record : ranks) own = mix(own, record.incarnation);
    for (const RankRecord& record : ranks) {
      are_the_same &= recognize_in(record.peers[roster.member_of(first.rank)], own);
    }
  }
  if (!are_the_same) return rejoined_with_old_id(roster.host_of(first.rank));
  return {std::make_unique<RecordedParticipants>(roster, own, first.peers, only_peer, deliveries)};
}

bool has_met(const RankRecord& reader, const Roster& roster, int rank) {
  return std::atomic_ref(reader.peers[roster.member_of(rank)]) != 0 ||
         (rank != reader.rank &&
          (std::atomic_ref(reader.peers[roster.members() + rank]) & kKnowsUs) != 0);
}

Status read_roll(const Roster& roster, const RankRecord& reader, std::span<const std::byte> roll) {
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    Incarnation called = 0;
    std::memcpy(&called, &roll[rank * sizeof called], sizeof called);
    if ((rank == reader.rank && called != reader.incarnation) ||
        !recognize_in(reader.peers[roster.members() + rank], called)) {
      return rejoined_with_old_id(roster.host_of(rank));
    }
  }
  return {};
}

}  // namespace weft
