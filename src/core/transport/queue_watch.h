#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/transport/context.h"

namespace weft {

class Operation;

// What other hosts have said of one group's stalls.
struct StallNews {
  struct Warning {
    Suspect suspect;
    HostId witness = 0;
    Instant heard_at;
  };
  std::map<HostId, Warning> warnings;      // The latest against each host.
  std::map<HostId, Instant> kept_waiting;  // Who has asked after a call not made here, and when.
};

// A queue's one timeout, which its first operation holds.
//
// While that is idle, it queries the peers that it waits for. One that answers that it waits too is
// a link in a chain. Any other is the chain's end, and a suspect. The host that sees a suspect
// warns the group, so every host's error can name the end of the chain and not a neighbour.
class QueueWatch {
 public:
  static constexpr size_t kMostAskedAtOnce = 32;

  // `news` is that of the request's group, and must outlive this.
  QueueWatch(Context& context, StallNews& news, const Request& request, Instant now);

  Instant next_look() const { return next_look_; }
  void look_by(Instant at) { next_look_ = std::min(next_look_, at); }

  // An error if the queue has waited for too long.
  Status look(Operation& first, const QueueDeadline& deadline, Instant now);

  void note_answer(HostId peer, const ProgressReport& report);
  bool suspects(HostId peer) const;

  // A host that waits for this queue needs news within `timeout`. True if a look is due for that.
  bool keep_pace_with(Duration timeout, Instant now);

  // If this queue waits for a host that is unreachable, makes that the culprit of `timeout`.
  bool blame_unreachable_host(Error& timeout) const;

  // An idle operation asks and tries again this often.
  static Duration round_for(Duration timeout, uint64_t client, const Context& context);

  // Cuts a timeout to this part of it, but never by minutes because it is long.
  static Duration shortened(Duration timeout, double part);

  QueueDeadline calls_behind;  // Those that the transport has not been given yet.

 private:
  static constexpr int kRoundsOfAWarning = 4;

  // The spells of this stall in which a host showed a symptom that a passing outage can cause.
  struct Outages {
    Duration in_all{};
    Duration silent{};      // The part of that.
    uint32_t symptoms = 0;  // A bit for each.
    bool has_recurred = false;
    Instant seen_at = Instant::min();

    bool include(Symptom symptom) const { return (symptoms >> static_cast<int>(symptom) & 1) != 0; }
  };

  struct Evidence {
    Suspect suspect;
    HostId witness = 0;
    Duration in_all{};  // For how much of this stall, with any breaks.
    Duration age{};     // Of a warning.
    Outages outages;

    void add(std::optional<Symptom> symptom, Duration time);
    void limit_to(Instant idle_since, Instant now);
  };

  struct Peer {
    Evidence evidence;
    bool is_asked = false;  // Since the last progress here.
    std::optional<ProgressReport::Standing> standing;
    Instant answered = Instant::min();
  };

  enum class Certainty { kPossible, kOnAndOff, kLate, kUnreachable, kLost };

  Duration round() const;
  Duration between_queries() const;
  bool is_silent(const Operation& first, HostId host, Instant now) const;
  void observe(const Operation& first, const AwaitedPeers& awaited, Instant now);
  void inherit(Evidence& evidence);
  std::optional<HostId> cable_that_drops_data(HostId peer) const;
  std::optional<Symptom> symptom_in_answers(HostId host, const AwaitedPeer& streams) const;
  std::optional<Symptom> symptom_in_echoes(const AwaitedPeer& streams) const;
  void test_own_data(const Operation& first, const AwaitedPeers& awaited, Instant now);
  void ask(Operation& first, const AwaitedPeers& awaited, Instant now);
  Certainty certainty_of(const Evidence& evidence) const;
  bool was_out_once(HostId host) const;
  bool may_be_passing(const Evidence& evidence) const;
  std::optional<Evidence> find_culprit(bool believes_warnings) const;
  void warn(Operation& first, const Evidence& culprit, Instant now);

  // In queue_watch_errors.cc, with blame_unreachable_host().
  std::string describe(const Suspect& suspect, HostId awaited) const;
  Error explain(const Operation& first, const AwaitedPeers& awaited, Instant now) const;
  Error explain_why_unstarted(const Operation& first) const;

  Context* context_;
  StallNews* news_;
  uint64_t client_;
  Duration timeout_;
  Duration unreachable_timeout_;
  Duration askers_timeout_ = Duration::max();
  Instant idle_since_;
  Instant advanced_at_;  // Earlier than that, if this host has restarted since.

  // What an earlier daemon had seen of an unreachable host. It counts on if this one sees the same.
  std::optional<Suspect> inherited_;
  Instant resumed_at_;

  Evidence own_;
  std::map<HostId, Peer> peers_;
  size_t peers_asked_ = 0;

  Instant looked_at_;
  Instant in_touch_at_;  // The last look at which this host could have heard a warning.
  Instant round_at_;
  Instant ask_again_at_ = kNever;
  Instant echoing_since_ = kNever;  // See Operation::send_data_echoes.
  Instant next_look_;
};

}  // namespace weft
