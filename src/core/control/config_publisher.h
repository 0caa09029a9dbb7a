#pragma once

#include <map>
#include <span>

#include "core/base/protocol.h"
#include "core/control/drain_merge.h"
#include "core/control/encoding.h"
#include "core/control/fabric_config.h"
#include "core/control/store.h"
#include "core/settings/settings.h"
#include "core/topology/path_plan.h"

namespace weft {

// Owns the fabric's config for one leader term. It gathers changes in a draft, and publishes a
// version only after the store has saved it. The store refuses a leader that has been replaced, so
// such a leader can publish nothing.
class ConfigPublisher {
 public:
  // `planned` is what the controller's own files say. It may be out of date, or an operator may not
  // have applied it yet, so the cabling of any copy takes its place.
  ConfigPublisher(const Settings& settings, const Topology& planned, uint64_t seed,
                  ControlStore& store);

  // Takes in a copy from the disk or from a node. The cabling that changed last wins, the drains
  // are merged, and all members that the cabling has are kept. It may come at any time: a node may
  // have been cut off. False, with nothing learnt, if `plan` is not the copy's plan and that is
  // needed: because its cabling wins or is a rival, or to tell which switches its drains mean.
  bool learn(const FabricConfig& copy, const std::string& plan);

  // The same for the store's record, which comes first.
  void restore(SavedRecord record);

  // Whether a copy with this cabling would replace the draft's, or be a rival to it.
  bool lacks_cabling(CablingVersion version, uint64_t plan_digest) const;

  // Says that no host has ever joined, so that all who will are known.
  void start_new_fabric() { draft_.may_lack_members = false; }

  // Says that the store's list of members may be an old one, or takes that back.
  void set_members_in_doubt(bool in_doubt);

  void admit(HostId host);

  // Says whether every member has shown its copy. Changes to the drains are tentative until then.
  void set_heard_everyone(bool has_heard);
  bool has_tentative_orders() const { return draft_.drains_base || !drain_requests_.empty(); }

  // A host that holds this version or a later one has all that has been learnt. Other terms may
  // have used the numbers below it. It is out of reach until what was learnt last is published.
  uint64_t first_complete_version() const { return first_complete_version_; }

  // Nothing yet shows that the draft's topology was ever in force.
  bool is_only_planned() const { return is_only_planned_; }

  // Where the losers are kept, if copies have shown cablings that were applied without knowledge of
  // each other. Only one can be in force. This holds until an operator applies another.
  const std::set<std::string>& displaced_cablings() const { return cablings_.displaced; }

  // Those that this controller speaks. Until it is raised, a new fabric speaks the oldest.
  ProtocolRange protocols() const { return protocols_; }
  void raise_protocol(uint8_t version);

  bool has_losers_to_keep() const { return !losers_.empty(); }

  // Whether there is something to publish.
  bool has_changes() const { return has_changes_; }
  Status publish();

  // Both publish at once. On failure nothing has changed.
  Status set_topology(const Topology& topology);
  Status set_drained(std::span<const Drain> drains, bool drained);

  // What the drains become under that cabling: each stays with its switches, whatever their
  // numbers.
  std::set<Drain> drains_in(const Topology& next) const;

  // The draft's. The reference to the topology stays valid when that changes.
  const Topology& topology() const { return topology_; }
  const PathPlan& plan() const { return plan_; }
  const std::string& plan_bytes() const { return plan_bytes_; }

  const FabricConfig& draft() const { return draft_; }
  const FabricConfig& published() const { return published_; }

 private:
  struct OtherPlan {
    uint64_t digest = 0;
    std::string bytes;
    PathPlan plan;
    Topology topology;
  };

  const OtherPlan* plan_of(const FabricConfig& copy, const std::string& bytes);
  void use_plan(PathPlan plan, std::string bytes);
  void use_topology(const Topology& topology);
  bool yields_to(const FabricConfig& copy) const;
  bool has_rival_cabling(const FabricConfig& copy) const;
  Status keep_losers();
  void learn_members(const FabricConfig& copy);
  std::optional<std::set<Drain>> find_drains_to_rescue(const FabricConfig& copy,
                                                       const std::string& plan);
  void learn_drains(const FabricConfig& copy, const Topology* theirs, const Topology* ours);
  void keep_drains(const StampedDrains& drains, const Topology* numbered_by);
  void order(Drain drain, bool drained);
  uint32_t count_order();
  void take_back_orders(const FabricConfig& before);
  void apply_drain_requests();
  void stamp_drains();

  static constexpr uint64_t kUnpublished = UINT64_MAX;

  const Shape shape_;
  const uint64_t fabric_id_;
  const DrainHistory::TermId term_id_;
  ControlStore& store_;
  const ProtocolRange protocols_;
  PathPlan plan_;
  std::string plan_bytes_;
  Topology topology_;
  std::optional<OtherPlan> other_plan_;  // That of the last copy whose plan was needed.
  bool is_only_planned_ = true;
  CablingHistory cablings_;
  bool has_applied_cabling_ = false;  // The draft's, in this term.

  // By digest. They are kept before any host is told to replace its copy.
  struct Loser {
    Topology topology;
    bool is_rival = false;  // If not, the winner has probably been updated from it.
  };
  std::map<uint64_t, Loser> losers_;

  FabricConfig draft_;  // Its version is the greatest ever seen or tried.
  FabricConfig published_;
  bool has_changes_ = true;
  bool needs_epoch_ = true;
  bool drains_changed_ = false;
  uint32_t orders_given_ = 0;
  bool has_heard_everyone_ = false;
  bool are_members_in_doubt_ = false;
  uint64_t first_complete_version_ = kUnpublished;

  // What operators have asked for before every member was heard, which holds whatever those show.
  // Any copy that comes after that may hold a later order, of a second leader.
  std::map<Drain, bool> drain_requests_;
};

}  // namespace weft
