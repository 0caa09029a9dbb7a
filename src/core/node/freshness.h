#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/base/calendar.h"
#include "core/base/record_table.h"
#include "core/base/sparse_table.h"
#include "core/settings/timing.h"
#include "core/wire/packet.h"

namespace weft {

// Keeps out packets that are genuine but old.
//
// The codec lets each packet through once, but forgets them all when this daemon restarts. Data,
// acknowledgements and probes are safe even then, since they carry a number that this run of the
// daemon has drawn. Every other packet is *dated*: it says what its sender's wall clock read, and
// for how long the sender had been running. It is fresh if it was sent lately, after this daemon
// started, and by the latest run of its sender. So hosts that have never talked need no handshake.
//
// A packet that fails may only be from a host whose clock disagrees with ours. So it is held while
// a *challenge* asks that host for the time, and then judged again by the answer.
class Freshness {
 public:
  // A challenge or a response. Once one has been lost, the next takes every path, since links may
  // have failed that nobody can yet be told of.
  struct Message {
    Packet packet;
    HostId to = 0;
    bool takes_every_path = false;
  };

  // `seed` must differ between the runs of one daemon.
  Freshness(const Timing& timing, Calendar calendar, uint64_t seed, Instant now);

  static bool is_dated(PacketKind kind) {
    return kind != PacketKind::kData && kind != PacketKind::kAck && kind != PacketKind::kScout &&
           kind != PacketKind::kReference && kind != PacketKind::kProbe &&
           kind != PacketKind::kForwardedData;
  }

  // If a sender's clock is ahead, or this one is set back, what the last run has accepted can bear
  // a date after this run's start. So each run keeps the latest date that it has accepted from each
  // host, and the next challenges a packet that is no later.
  void keep_dates_in(RecordTable& table);

  static Date date_of(const Packet& dated);

  // Writes the date into a packet that is about to leave.
  void stamp(Packet& packet, Instant now) const;

  // What must be done about a packet that has arrived.
  struct Ruling {
    bool is_fresh = false;
    std::optional<Message> reply;
    std::vector<Packet> released;  // Held packets that this one has shown to be fresh.
  };
  Ruling receive(const Packet& packet, Instant now);

  // No challenge can leave before the host has a path set, so none is a reason to hold back the
  // next.
  void end_pauses();

  // Those that were out of date when they came: replayed, very late, or dated by a wrong clock.
  uint64_t stale_packets() const { return stale_packets_; }

 private:
  // What a response has shown. The dates are on the peer's clock.
  struct Clock {
    Date::duration lead{};  // Over ours.
    Date its_start;
    Date our_start;
  };

  // A peer that has challenged this host, or been challenged by it.
  struct Peer {
    std::optional<Clock> clock;
    Date measured_at = Date::min();
    int unanswered_challenges = 0;
    Instant next_challenge_at = Instant::min();
    Instant next_response_at = Instant::min();  // By every path.
  };

  struct LatestDate {
    static constexpr auto kKind = RecordTable::Kind::kLatestDate;
    HostId host = 0;
    Date date = Date::min();
  };
  struct KeptDate {
    RecordTable::Row row = RecordTable::kNoRow;
    Date of_last_run = Date::min();
    Date latest = Date::min();
  };

  bool admit(const Packet& packet, Instant now);
  bool is_fresh(const Packet& packet, Instant now);
  void hold(const Packet& packet);
  std::optional<Message> challenge(HostId host, Instant now);
  std::optional<Message> respond(const Packet& challenge, Instant now);
  std::vector<Packet> receive_response(const Packet& response, Instant now);
  bool is_recent(Date date, Instant now, Date::duration clock_lead = {}) const;

  const Timing& timing_;
  const Calendar calendar_;
  const uint64_t run_id_;
  const Instant started_;

  SparseTable<Date> latest_starts_{Date::min()};  // By host.
  std::map<HostId, Peer> peers_;
  RecordTable* table_ = nullptr;
  std::map<HostId, KeptDate> kept_dates_;
  // Oldest first. To a daemon that has fallen behind every packet is stale, and if holding one cost
  // more than serving it, the daemon would never catch up.
  std::deque<Packet> held_;
  uint64_t stale_packets_ = 0;
};

}  // namespace weft
