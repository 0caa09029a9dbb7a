#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/sim/fabric.h"
#include "lab/soak/elastic/history.h"
#include "lab/soak/plan.h"

namespace weft::soak {

// Of forming a group, by founders and by an admission. The stages of a vote are its packets.
enum class Stage : uint8_t { kStarted, kJoined, kHasTicket, kHasAdmitted, kInvited, kAccepted };

// Aims faults at hosts while they vote. A vote takes a few milliseconds among seconds of waiting,
// so faults at drawn times would hardly ever meet one. Each waits for a drawn packet instead.
class AimedFaults final : public sim::Watcher {
 public:
  struct Hooks {
    std::function<void(HostId)> kill_a_rank;
    std::function<void(HostId)> kill_all_ranks;
    std::function<void(HostId, bool is_long, Instant until)> note_outage;
    std::function<void(const std::string&)> trace;
  };

  AimedFaults(const Plan& plan, History& history, Hooks hooks);

  void begin(Instant now, bool is_in_roll_call);
  void look(sim::Fabric& fabric);  // After every window.

  // Whether the rank that has just reached this stage dies there. At most one does.
  bool strikes_at(Stage stage, Instant now);

  bool kills_only_ranks() const { return style_ == Style::kDeaths; }
  Instant last_strike() const { return last_strike_; }
  bool is_over(Instant now) const { return faults_left_ == 0 && now > quiet_at_; }

  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant now) override;

 private:
  enum class Style : uint8_t {
    kMixed,
    kDeaths,
    kRivals,  // Cuts off each proposer at the worst moment, and lets the last one back.
  };

  // A packet of data if `kind` is empty. At `by` any hosts will do.
  struct Trigger {
    std::optional<membership::Message::Kind> kind;
    int packets_to_pass = 0;
    Instant by = kNever;
  };

  // Between hosts, whatever the path. Probes cannot see it.
  struct Partition {
    std::set<HostId> side;
    std::optional<HostId> only_from;
    Instant until;

    bool parts(HostId one, HostId other) const;
  };

  void aim(Instant now, bool expects_vote);
  bool strike(sim::Fabric& fabric, HostId victim);
  void strike_at_rivals(sim::Fabric& fabric, HostId proposer);
  std::set<HostId> draw_side_with(HostId host, int most);
  void part(Partition partition, Instant now, Duration length);
  void inject(sim::Fabric& fabric, Fault fault, HostId victim, Duration length);
  void note_outage(HostId host, Instant now, Duration length);
  Duration draw_length(bool is_long);

  const Plan& plan_;
  History& history_;
  Hooks hooks_;
  Random random_;
  Style style_;
  int faults_left_;
  std::optional<Stage> fatal_stage_;
  int injected_ = 0;
  std::optional<Trigger> trigger_;
  std::optional<HostId> victim_;  // The trigger has fired.
  std::vector<Partition> partitions_;
  Instant last_strike_;
  Instant quiet_at_;
};

}  // namespace weft::soak
