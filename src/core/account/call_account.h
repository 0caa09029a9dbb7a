#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/calendar.h"
#include "core/base/time.h"
#include "core/topology/link_state.h"
#include "core/wire/packet.h"

namespace weft {

// What a host's time goes to. Its ports and its processor work side by side, so each has its own
// activities. Those of the ports add up to the whole time; the processor is idle for the rest.
enum class Activity : uint8_t {
  // The ports, as the mean over planes and lanes.
  kSending,     // This call's bytes, at the link's nominal rate.
  kOtherCalls,  // Those of the same group's other calls, which overlap with it.
  kOtherJobs,   // Those of other groups, and of files.
  kControl,     // Packets that are not data.
  kHost,        // It had data to send, but the processor or the cable did not keep up.
  kInputs,      // What it is to send has not arrived, or its ranks have not copied it in.
  kWindow,      // The congestion window is full.
  kGrant,       // The receiver is not ready for more.
  kPacer,
  kPeer,         // A receiver has not entered the call, or does not answer.
  kNothingLeft,  // It has sent everything.

  // The processor, as the mean over the lanes' threads.
  kComputing,
  kCore,    // It was ready to run, and was given no core.
  kPaused,  // It was due to run, and the scheduler knew nothing of it: stopped, or its core stolen.

  // The whole machine, as the mean over its cores.
  kStolen,  // Withheld by the hypervisor.
  kDisk,    // Idle while a disk was awaited.
};
inline constexpr int kActivities = 16;

constexpr bool is_of_the_ports(Activity activity) {
  return activity < Activity::kComputing;
}

// As in JSON, such as "sending" and "other_jobs".
std::string_view name_of(Activity activity);
std::string_view name_of(PacketKind kind);

// To follow a share of the time, such as "waiting for a grant".
std::string_view describe(Activity activity);

// Seconds, by activity.
struct Times : std::array<float, kActivities> {
  using array::operator[];
  float& operator[](Activity activity) { return (*this)[static_cast<size_t>(activity)]; }
  float operator[](Activity activity) const { return (*this)[static_cast<size_t>(activity)]; }

  void add(const Times& other, float weight = 1) {
    for (size_t index = 0; index < size(); ++index) (*this)[index] += weight * other[index];
  }
};

struct PacketCount {
  uint64_t packets = 0;
  uint64_t bytes = 0;  // On the link.

  bool operator==(const PacketCount&) const = default;
};

// By PacketKind.
struct PacketCounts : std::array<PacketCount, kPacketKinds> {
  using array::operator[];
  PacketCount& operator[](PacketKind kind) { return (*this)[static_cast<size_t>(kind)]; }
  const PacketCount& operator[](PacketKind kind) const {
    return (*this)[static_cast<size_t>(kind)];
  }

  PacketCounts& operator+=(const PacketCounts& other);
  PacketCounts& operator-=(const PacketCounts& other);
  PacketCount total() const;
};

// One host's account of one call. Its durations count from `began`, on that host's clock.
struct CallAccount {
  static constexpr size_t kMostIntervals = 16;
  static constexpr size_t kMostPhases = 8;
  static constexpr size_t kMostPeers = 4;  // In each list of them.
  static constexpr size_t kMostLinks = 8;

  HostId host = 0;
  uint64_t group = 0;
  uint64_t sequence = 0;  // See folded().
  std::string job;        // Empty if it has no name.
  std::string description;
  int hosts = 0;  // That take part.

  Date began;                    // When the last of this host's ranks entered the call.
  Duration gathering{};          // How long before that the first of them did.
  std::optional<int> last_rank;  // In the group, if the driver has said.
  Duration took{};               // So far, if it is still running.
  bool is_running = false;
  bool is_resumed = false;  // An earlier daemon began it, and this one took it over at `began`.
  std::string error;        // Empty unless it failed.

  // The more of what it must send and receive, and how long that takes at its ports' nominal rate.
  uint64_t limit_bytes = 0;
  Duration limit{};
  Duration round_trip{};  // Of the fabric, with no queues.

  // A phase is the incoming streams that the schedule gives one name.
  struct Phase {
    std::string name;
    Duration ended{};
    HostId last_peer = 0;  // Whose stream ended it.
  };
  std::vector<Phase> phases;  // Those that have ended, in that order.

  // The call's time in equal intervals, of which the last may be cut short by its end.
  Duration interval{};
  std::vector<Times> intervals;

  // Whom its ports waited for longest, and with which activity.
  struct Wait {
    HostId peer = 0;
    Activity activity = Activity::kPeer;
    Duration time{};
  };
  std::vector<Wait> waits;

  int plans = 1;

  // All that crossed its ports meanwhile, whichever call it was for.
  PacketCounts sent{};
  PacketCounts received{};
  uint64_t repeated_packets = 0;

  // The other group for which it moved most meanwhile, and for how long all other groups' data
  // filled its ports on the way in.
  std::optional<uint64_t> rival_group;
  std::string rival_job;
  Duration receiving_for_others{};

  // Its own links and its leaves' that it held to be unsound. `since` is negative for older news.
  struct BadLink {
    Link link;
    Condition condition = Condition::kHealthy;
    int rate_in_percent = 100;
    Duration since{};
  };
  std::vector<BadLink> bad_links;

  // The least by which a peer's packets were dated before they arrived: their time on the way, plus
  // how far this host's clock is ahead.
  struct ClockReading {
    HostId peer = 0;
    std::chrono::nanoseconds lag{};
  };
  std::vector<ClockReading> clock_readings;

  // For how long another host had been waiting for this one by `began`. The host that holds up a
  // call spends little time in it, and knows only from this that it should keep the account. It is
  // not encoded.
  Duration lateness{};

  // For how long its ports were waiting on other hosts, and nothing was arriving either.
  Duration wait_for_peers() const;

  // Of the first so much of the call, or of all of it.
  Times times_until(Duration end = Duration::max()) const;
};

// About 600 bytes for a large call. Anything else decodes to nothing.
std::string encode(const CallAccount& account);
std::optional<CallAccount> decode_account(std::string_view bytes);

}  // namespace weft
