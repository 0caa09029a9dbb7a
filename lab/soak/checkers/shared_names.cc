#include <algorithm>
#include <map>
#include <optional>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// In round trips, beyond a request's timeout and the last fault, or beyond the last delivery of
// another file that it may have queued behind. Scripts' files are small.
constexpr int kLongestTransfer = 2000;

// What applications have asked and been told about one version, and what the disk has shown of it.
struct Version {
  Instant first_sent = kNever;
  Instant failed_at = kNever;  // If its latest send was reported as failed.
  int first_call = 0;          // Both count the sends to the name, from 1.
  int last_call = 0;
  bool may_be_cancelled = false;
  bool has_appeared = false;  // On any of the disks that the receiver has had.

  // These are about the receiver's present disk.
  int deliveries = 0;  // That a power cut can no longer undo.
  bool has_lost_record = false;
  bool is_cancelled = false;
};

struct NameHistory {
  std::vector<Version> versions;
  std::optional<int> durable;  // The version that a power cut would leave under the name.
  int calls = 0;
  uint64_t disks_replaced = 0;
  bool was_disturbed = false;  // By an operator.
  bool was_receiver_killed = false;
  bool has_lost_notes = false;  // Of turns, which alone tell of a file that has been moved away.
};

// The promises about files, where applications and operators misbehave:
//
// - Only the bytes of a file that was sent to a name ever stand under it.
// - "Saved" is said only of a version that has stood there, whole and synced. It stays until an
//   operator or another transfer takes its place.
// - No version is delivered twice, unless its record or the disk was taken away.
// - A send that was reported as failed never replaces a version that was first sent after that,
//   unless its application sends it again. Nor does it follow one that has been moved away.
// - One client's sends take effect in the order of their calls: none appears after one that was
// called later, and the last is not refused for an earlier one's sake.
// - "Cancelled" is said only of a version that has not been delivered, and never will be.
// - Once the faults are over, the name can be used again.
class SharedNames final : public Checker {
 public:
  explicit SharedNames(RunState& state) : Checker("shared names", state) {
    for (const SharedName& name : state.plan.shared_names) {
      histories_[&name].versions.resize(name.versions.size());
    }
  }

  void file_step(const SharedName& name, const FileStep& step, Instant now) override {
    NameHistory& history = history_of(name);
    if (step.is_request()) {
      const Instant from = std::max(now, state_.origin + state_.plan.faults_end);
      waiting_[&step] = {&name, from + step.timeout + kLongestTransfer * state_.plan.round_trip,
                         history.disks_replaced};
    } else if (step.kind != FileStep::kUnblock && step.kind != FileStep::kAge) {
      note_disturbance(name);
    }
    if (step.kind == FileStep::kSend) {
      Version& version = history.versions[step.version];
      version.first_sent = std::min(version.first_sent, now);
      version.failed_at = kNever;
      version.last_call = ++history.calls;
      if (version.first_call == 0) version.first_call = version.last_call;
    } else if (step.kind == FileStep::kCancel) {
      for_identity(name, step.version, [](Version& version) { version.may_be_cancelled = true; });
    } else if (step.kind == FileStep::kMoveAway || step.kind == FileStep::kBlock) {
      history.durable.reset();
    } else if (step.target == FileStep::kRecord || step.target == FileStep::kArchive) {
      note_lost_records(name, step);
    }
    if (step.is_tampering() && step.kind != FileStep::kCopy &&
        step.target >= FileStep::kTurnNotes) {
      for (auto& [other, each] : histories_) {
        each.has_lost_notes |= other->receiver == name.receiver;
      }
    }
  }

  void file_request_ended(const SharedName& name, const FileStep& step,
                          const sim::Ending& ending) override {
    const Wait wait = waiting_.extract(&step).mapped();
    if (ending.status && (step.kind == FileStep::kSend || ending.phase == FilePhase::kSaved)) {
      check_saved(name, step);
    } else if (ending.status && ending.phase == FilePhase::kCancelled) {
      if (wait.disks_replaced == history_of(name).disks_replaced) note_cancelled(name, step);
    } else if (step.kind == FileStep::kSend) {
      history_of(name).versions[step.version].failed_at = ending.time;
      const bool is_refused = ending.status.error().code == ErrorCode::kAborted;
      if ((state_.is_recovery_phase && must_succeed(name, step)) ||
          (is_refused && is_surely_newest(name, step.version))) {
        report_violation("{} failed for no good reason: {}", label(name, step.version),
                         ending.status.error().message);
      }
    }
    check_stays(name);
  }

  void file_renamed(HostId host, const MemoryDisk::Renaming& renaming, Instant now) override {
    for (const SharedName& name : state_.plan.shared_names) {
      if (name.receiver != host || name.path() != renaming.to) continue;
      const std::optional<int> version = version_with(name, &renaming.contents);
      if (!version) {
        report_violation("{} is under its name with {}", name.name,
                         renaming.is_durable ? "bytes that are not synced" : "the wrong bytes");
      } else if (renaming.is_durable) {
        note_delivery(name, *version);
        extend_waits_behind(name, *version, now);
      } else {
        note_appearance(name, *version, version_with(name, renaming.replaced));
      }
    }
  }

  void node_killed(NodeId node, Instant) override {
    for (auto& [name, history] : histories_) {
      history.was_receiver_killed |= node == NodeId::host(name->receiver);
    }
  }

  void look() override {
    for (const auto& [step, wait] : waiting_) {
      if (state_.fabric.now() > wait.limit) {
        report_violation("{} hangs", describe(*wait.name, *step));
      }
    }
  }

 private:
  struct Wait {
    const SharedName* name;
    Instant limit;
    uint64_t disks_replaced;
  };

  void note_appearance(const SharedName& name, int index, std::optional<int> replaced) {
    NameHistory& history = history_of(name);
    Version& version = history.versions[index];
    version.has_appeared = true;
    if (version.is_cancelled && !version.has_lost_record) {
      report_violation("{} was called cancelled, and has now been delivered", label(name, index));
    }
    if (!replaced && !history.has_lost_notes) check_none_was_later(name, index);
    check_order_of_calls(name, index, replaced);
    if (!replaced || history.versions[*replaced].first_sent < version.failed_at) return;
    report_violation(
        "{}, which was reported as failed at {:.1f}, has replaced the newer version {}",
        label(name, index), state_.in_round_trips(version.failed_at), *replaced);
  }

  void check_none_was_later(const SharedName& name, int index) {
    const NameHistory& history = history_of(name);
    const Instant failed_at = history.versions[index].failed_at;
    for (const Version& other : history.versions) {
      if (other.deliveries == 0 || other.first_sent < failed_at) continue;
      report_violation("{}, which was reported as failed at {:.1f}, has followed a newer version",
                       label(name, index), state_.in_round_trips(failed_at));
    }
  }

  void check_order_of_calls(const SharedName& name, int index, std::optional<int> replaced) {
    const NameHistory& history = history_of(name);
    for (int other = 0; other < std::ssize(name.versions); ++other) {
      const bool was_moved_away =
          !replaced && !history.has_lost_notes && history.versions[other].deliveries > 0;
      if ((other == replaced || was_moved_away) && was_called_before(name, index, other)) {
        report_violation("{} has appeared after version {}, which its client sent later",
                         label(name, index), other);
      }
    }
  }

  // By one client. An application that loses power comes back as another, and calls again.
  bool was_called_before(const SharedName& name, int one, int other) {
    const auto cuts_power = [sender = NodeId::host(name.sender_of(one))](const Fault& fault) {
      return fault.node == sender && fault.application;
    };
    const std::vector<Version>& versions = history_of(name).versions;
    return name.sender_of(one) == name.sender_of(other) &&
           versions[one].last_call < versions[other].first_call &&
           std::ranges::none_of(state_.plan.scenario.faults, cuts_power);
  }

  static bool was_overtaken(const NameHistory& history, int index) {
    const Version& version = history.versions[index];
    return version.deliveries == 0 &&
           std::ranges::any_of(history.versions, [&](const Version& each) {
             return each.has_appeared && each.last_call > version.first_call;
           });
  }

  // Whether no receiver has a reason to say that a newer file has the name.
  bool is_surely_newest(const SharedName& name, int index) {
    const NameHistory& history = history_of(name);
    if (history.was_disturbed || history.disks_replaced > 0) return false;
    for (int other = 0; other < std::ssize(name.versions); ++other) {
      if (other == index || history.versions[other].first_call == 0) continue;
      if (!was_called_before(name, other, index)) return false;
      // An identity that a later file has overtaken stays refused, whatever bytes it is given.
      if (name.share_identity(other, index) && was_overtaken(history, other)) return false;
    }
    return !history.versions[index].may_be_cancelled;
  }

  void note_delivery(const SharedName& name, int index) {
    NameHistory& history = history_of(name);
    history.durable = index;
    ++history.versions[index].deliveries;
    int deliveries = 0;
    for_identity(name, index, [&](const Version& version) { deliveries += version.deliveries; });
    if (deliveries > 1 && !history.versions[index].has_lost_record) {
      report_violation("the identity of {} was delivered twice", label(name, index));
    }
  }

  // Files take a name one at a time. This hides no hang, since each is delivered only once.
  void extend_waits_behind(const SharedName& name, int delivered, Instant now) {
    for (auto& [step, wait] : waiting_) {
      const bool is_other_send = step->kind == FileStep::kSend && step->version != delivered;
      if (wait.name != &name || !is_other_send) continue;
      wait.limit = std::max(wait.limit, now + kLongestTransfer * state_.plan.round_trip);
    }
  }

  void check_saved(const SharedName& name, const FileStep& step) {
    const NameHistory& history = history_of(name);
    // The answer may have come from a disk that is gone, or from an old one with its record.
    const auto is_saved = [&](const Version& version) {
      return version.deliveries > 0 || (history.disks_replaced > 0 && version.has_appeared);
    };
    bool is_true = is_saved(history.versions[step.version]);
    if (step.kind != FileStep::kSend) {  // A question gives only an identity.
      for_identity(name, step.version, [&](const Version& twin) { is_true |= is_saved(twin); });
    }
    if (!is_true) {
      report_violation("{} was called saved, but was never safe under its name",
                       label(name, step.version));
    } else if (&step == &name.recovery_phase.back() && history.durable != step.version) {
      report_violation("{} is the newest and was called saved, but is not there",
                       label(name, step.version));
    }
  }

  void note_cancelled(const SharedName& name, const FileStep& step) {
    for_identity(name, step.version, [&](Version& version) {
      version.is_cancelled = true;
      if (version.deliveries == 0 || version.has_lost_record) return;
      report_violation("{} was called cancelled, but had been delivered",
                       label(name, step.version));
    });
  }

  void check_stays(const SharedName& name) {
    const std::optional<int> durable = history_of(name).durable;
    const MemoryDisk& disk = state_.fabric.host(name.receiver).disk();
    if (durable && version_with(name, disk.find_durable(name.path())) != durable) {
      report_violation("{} was delivered, and has since been lost or changed",
                       label(name, *durable));
    }
  }

  // A retry may be refused because another version has been sent to the name, or has its identity,
  // or because it was cancelled. And if the receiver was killed and an operator has been at work,
  // it may be impossible to tell whether the file was delivered.
  bool must_succeed(const SharedName& name, const FileStep& step) {
    if (&step == &name.recovery_phase.back()) return true;
    const NameHistory& history = history_of(name);
    if (history.versions[step.version].may_be_cancelled) return false;
    if (history.was_receiver_killed && history.was_disturbed) return false;
    const auto was_sent = [](const Version& version) { return version.first_sent != kNever; };
    return std::ranges::count_if(history.versions, was_sent) == 1;
  }

  void note_disturbance(const SharedName& name) {
    for (auto& [other, history] : histories_) {
      history.was_disturbed |= other->receiver == name.receiver;
    }
  }

  void note_lost_records(const SharedName& name, const FileStep& step) {
    if (step.kind == FileStep::kCopy) return;
    const OperationId id = name.versions[step.version].id;
    for (const SharedName& other : state_.plan.shared_names) {
      if (other.receiver != name.receiver) continue;
      for (size_t index = 0; index < other.versions.size(); ++index) {
        if (!step.hits_whole_folder() && other.versions[index].id != id) continue;
        history_of(other).versions[index].has_lost_record = true;
      }
    }
  }

  // A receiver that has had its disk replaced starts with a clean slate.
  NameHistory& history_of(const SharedName& name) {
    NameHistory& history = histories_.at(&name);
    const uint64_t disks = state_.fabric.host(name.receiver).disks_replaced();
    if (std::exchange(history.disks_replaced, disks) == disks) return history;
    history.durable.reset();
    for (Version& version : history.versions) {
      version.deliveries = 0;
      version.is_cancelled = false;
    }
    return history;
  }

  template <typename Visit>
  void for_identity(const SharedName& name, int index, const Visit& visit) {
    for (int other = 0; other < std::ssize(name.versions); ++other) {
      if (name.share_identity(index, other)) visit(history_of(name).versions[other]);
    }
  }

  static std::optional<int> version_with(const SharedName& name, const Contents* contents) {
    for (int index = 0; contents != nullptr && index < std::ssize(name.versions); ++index) {
      if (*contents == sim::file_contents(name.versions[index])) return index;
    }
    return std::nullopt;
  }

  static std::string label(const SharedName& name, int version) {
    return fmt::format("version {} of {}", version, name.name);
  }

  std::map<const SharedName*, NameHistory> histories_;
  std::map<const FileStep*, Wait> waiting_;
};

}  // namespace

std::unique_ptr<Checker> check_shared_names(RunState& state) {
  return std::make_unique<SharedNames>(state);
}

}  // namespace weft::soak
