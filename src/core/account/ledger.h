#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "core/account/call_account.h"
#include "core/account/call_meter.h"
#include "core/settings/settings.h"

namespace weft {

// A host's accounts: of the calls under way, of the latest that have ended, and of the slowest.
class Ledger {
 public:
  static constexpr size_t kLatestKept = 128;
  static constexpr size_t kSlowestKept = 32;  // Of those that are no longer among the latest.
  static constexpr Duration kSlowestKeptFor = 10min;

  // Further calls that run beside these have an account of their times, and nothing else.
  static constexpr size_t kMostMetered = 1024;

  Ledger(const Settings& settings, HostId self, Calendar calendar);

  struct Call {
    uint64_t group = 0;
    uint64_t sequence = 0;
    std::string_view job;
    std::string_view description;
    int hosts = 0;
    int lanes = 1;
    uint64_t limit_bytes = 0;
    Instant first_entered;  // Of its ranks here.
    Instant last_entered;
    Instant awaited_since = kNever;  // By another host.
    std::optional<int> last_rank;
    bool is_resumed = false;
  };

  // Also for each further plan of a call. Returns a meter for each lane, or none. They last until
  // the next begin() or the end() of that call.
  std::span<CallMeter> begin(const Call& call, const LaneMeter& first_lane, Instant now);

  // Its plan has given way. Its ranks may have gone before it gets another, so of many such calls
  // the oldest is dropped.
  void note_between_plans(uint64_t group, uint64_t sequence);

  // Null if the call has not begun. The caller may add to the account until the next begin().
  CallAccount* end(uint64_t group, uint64_t sequence, std::string_view error, Instant now);

  // For CallAccount::clock_readings.
  void note_dated_packet(HostId peer, Date sent, Instant arrived);

  // Of a call that has ended, or null. It lasts until the next end().
  const CallAccount* find(uint64_t group, uint64_t sequence) const;

  // Of a call under way, as its first lane has measured it.
  std::optional<CallAccount> find_running(uint64_t group, uint64_t sequence, Instant now) const;

  // Visits those that have ended: the slowest, and then the latest in the order of their ends.
  void for_each(const std::function<void(const CallAccount&)>& visit) const;

  uint64_t calls_ended() const { return calls_ended_; }
  uint64_t calls_failed() const { return calls_failed_; }
  Date date_of(Instant time) const { return calendar_.date_of(time); }

 private:
  struct Running {
    std::unique_ptr<CallAccount> account;
    Instant began;
    std::vector<CallMeter> meters;
  };
  using RunningCalls = std::map<std::pair<uint64_t, uint64_t>, Running>;

  struct Reading {
    CallAccount::ClockReading reading;
    Instant at = Instant::min();
  };

  void open(Running& running, const Call& call) const;
  void close(Running& running, Instant now) const;
  void keep_if_slow(CallAccount& account, Instant now);
  std::string_view job_of(uint64_t group) const;

  Shape shape_;
  HostId self_;
  Rate rate_;  // Of all ports together.
  Duration round_trip_;
  Calendar calendar_;

  RunningCalls running_;
  std::vector<RunningCalls::key_type> between_plans_;
  RunningCalls::node_type spare_;                     // Its memory serves the next call.
  std::vector<std::unique_ptr<CallAccount>> latest_;  // A ring.
  std::vector<CallAccount> slowest_;
  Duration least_slow_{};  // Among those, beyond its limit.
  Date first_slow_to_expire_;
  uint64_t calls_ended_ = 0;
  uint64_t calls_failed_ = 0;
  Instant last_end_ = Instant::min();

  // Two of this rack and two of others, so that the readings of all hosts link all clocks.
  std::array<Reading, CallAccount::kMostPeers> readings_;
};

}  // namespace weft
