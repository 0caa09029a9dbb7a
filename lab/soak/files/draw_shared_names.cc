#include <fmt/core.h>

#include <algorithm>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

// Shorter files of different seeds might be equal, and the checker tells versions by their bytes.
constexpr uint64_t kFewestBytes = 8;

// Draws one or two sequences that are known to be dangerous, and then steps and faults at random.
class SharedNameDrawer {
 public:
  SharedNameDrawer(Plan& plan, Random& random)
      : plan_(plan),
        random_(random),
        transfer_time_(8 * plan.disks.sync + 12 * plan.round_trip),
        start_(up_to(random, plan.fault_phase_ends / 2)) {}

  // As in add_overtaking(), but either the newer file or its note is taken away, and the receiver
  // restarts twice, before the first sender is back.
  SharedName draw_consumed(HostId receiver) {
    name_.receiver = receiver;
    name_.name = "consumed";
    const int older = add_version();
    FileStep send = first_send(older);
    send.timeout = short_timeout();
    const FileStep newer = request(FileStep::kSend, add_version(/*may_reuse_identity=*/false));
    const FileStep loss{.kind = one_of(random_, {FileStep::kMoveAway, FileStep::kMoveAway,
                                                 FileStep::kRemoveFolder}),
                        .target = FileStep::kTurnNotes};
    name_.fault_phase.push_back({send, newer, loss});
    const Duration absence = send.timeout + 6 * transfer_time_;
    add_stop(name_.sender_of(older),
             {.length = absence, .at = start_ + up_to(random_, transfer_time_ / 2)});
    add_stop(receiver, {.length = pause(), .at = start_ + up_to(random_, send.timeout)});
    add_stop(receiver,
             {.length = pause(), .at = start_ + absence - up_to(random_, 2 * transfer_time_)});
    if (random_.chance(0.3)) add_collection();
    add_recovery_phase();
    return std::move(name_);
  }

  // A rename is over so soon that it takes many cancellations for one to arrive during it.
  SharedName draw_cancelled(HostId receiver) {
    name_.receiver = receiver;
    name_.name = "cancelled";
    for (int count = 0; count < 8; ++count) {
      add_cancellation();
      start_ += transfer_time_;
    }
    add_recovery_phase();
    return std::move(name_);
  }

  // One client does not wait between its sends, while either daemon stops again and again.
  SharedName draw_overlapping(HostId receiver) {
    name_.receiver = receiver;
    name_.name = "overlapping";
    only_sender_ = any_sender();
    Duration called_at = start_;
    for (int count = between(random_, 2, 6); count > 0; --count) {
      name_.fault_phase.push_back(
          {request(FileStep::kSend, add_version(/*may_reuse_identity=*/false))});
      name_.fault_phase.back().front().pause = called_at;
      if (random_.chance(0.5)) called_at += pause() / 2;
    }
    for (const HostId host : {receiver, *only_sender_}) {
      Duration at = start_ - up_to(random_, std::min(start_, transfer_time_ / 4));
      for (int count = between(random_, 0, 3); count > 0; --count) {
        at += up_to(random_, transfer_time_ / 2);
        const Duration length = pause();
        add_stop(host, {.length = length, .at = at});
        at += length;
      }
    }
    if (random_.chance(0.3)) {
      name_.fault_phase.push_back(
          {{.kind = FileStep::kMoveAway, .pause = start_ + up_to(random_, 2 * transfer_time_)}});
    }
    add_recovery_phase();
    return std::move(name_);
  }

  SharedName draw(HostId receiver, int number) {
    name_.receiver = receiver;
    name_.name = fmt::format("{}latest{}", random_.chance(0.3) ? "run/" : "", number);
    for (int count = one_of(random_, {1, 1, 2}); count > 0; --count) {
      (this->*one_of(random_,
                     {&SharedNameDrawer::add_blocked_rename, &SharedNameDrawer::add_tampering,
                      &SharedNameDrawer::add_overtaking, &SharedNameDrawer::add_overtaking,
                      &SharedNameDrawer::add_consumer, &SharedNameDrawer::add_cancellation,
                      &SharedNameDrawer::add_interrupted_rename}))();
    }
    if (random_.chance(0.3)) add_collection();
    for (int count = one_of(random_, {0, 0, 1, 2}); count > 0; --count) add_random_script();
    for (int count = one_of(random_, {0, 0, 1, 2}); count > 0; --count) {
      const HostId host = random_.chance(0.6) ? receiver : name_.sender_of(any_version());
      add_stop(host, {.length = pause(), .at = start_ + up_to(random_, 2 * transfer_time_)});
    }
    add_recovery_phase();
    return std::move(name_);
  }

 private:
  // The last step of a transfer fails, and its files are changed before it is tried again.
  void add_blocked_rename() {
    const int version = add_version();
    FileScript script = {{.kind = FileStep::kBlock, .pause = start_},
                         request(FileStep::kSend, version)};
    if (random_.chance(0.7)) script.push_back(tampering(version));
    script.push_back({.kind = FileStep::kUnblock, .pause = pause()});
    if (random_.chance(0.3)) script.push_back(request(FileStep::kSend, add_version()));
    if (random_.chance(0.4)) script.push_back(request(FileStep::kAsk, version));
    if (random_.chance(0.7)) script.push_back(request(FileStep::kSend, version));
    name_.fault_phase.push_back(std::move(script));
  }

  // The receiver stops near the end of a transfer, and loses the partial file meanwhile. An
  // earlier file has the name, and may be mistaken for the new one.
  void add_interrupted_rename() {
    FileStep earlier = request(FileStep::kSend, add_version());
    earlier.pause = {};
    name_.fault_phase.push_back({earlier});
    const int version = add_version();
    name_.fault_phase.push_back({first_send(version)});
    const Duration at = start_ + transfer_time_ / 4 + up_to(random_, transfer_time_ / 2);
    const Duration length = pause();
    add_stop(name_.receiver, {.length = length, .at = at});
    name_.fault_phase.push_back({tampering(version)});
    name_.fault_phase.back().front().pause = at + length / 2;
  }

  // Files are disturbed at some moment of a running transfer.
  void add_tampering() {
    const int version = add_version();
    name_.fault_phase.push_back({first_send(version)});
    if (random_.chance(0.5)) name_.fault_phase.back().push_back(request(FileStep::kSend, version));
    FileScript script = {tampering(version)};
    script.front().pause = start_ + up_to(random_, transfer_time_);
    while (random_.chance(0.3)) script.push_back(tampering(version));
    name_.fault_phase.push_back(std::move(script));
  }

  // A send fails because a daemon is away, and a newer file takes the name before that is back.
  void add_overtaking() {
    const int older = add_version();
    FileStep send = first_send(older);
    send.timeout = short_timeout();
    name_.fault_phase.push_back({send, request(FileStep::kSend, add_version())});
    const HostId host = random_.chance(0.8) ? name_.sender_of(older) : name_.receiver;
    const Duration length = send.timeout + up_to(random_, 3 * transfer_time_);
    add_stop(host, {.length = length, .at = start_ + up_to(random_, transfer_time_)});
  }

  // A reader takes the file as soon as it is there, and its sender tries again regardless.
  void add_consumer() {
    const int version = add_version();
    name_.fault_phase.push_back({first_send(version), request(FileStep::kSend, version)});
    FileScript script = {{.kind = FileStep::kMoveAway, .pause = start_}};
    for (int count = 0; count < 4; ++count) {
      script.push_back({.kind = FileStep::kMoveAway, .pause = up_to(random_, transfer_time_ / 2)});
    }
    name_.fault_phase.push_back(std::move(script));
  }

  // A send is cancelled at some moment, perhaps before it has begun.
  void add_cancellation() {
    const int version = add_version();
    name_.fault_phase.push_back({first_send(version)});
    FileScript script = {request(FileStep::kCancel, version)};
    const Duration earliest = random_.chance(0.1) ? Duration{} : start_;
    script.front().pause = earliest + up_to(random_, transfer_time_);
    if (random_.chance(0.5)) script.push_back(request(FileStep::kSend, add_version()));
    if (random_.chance(0.5)) script.push_back(request(FileStep::kSend, version));
    name_.fault_phase.push_back(std::move(script));
  }

  // Days pass, in which the receiver collects what it thinks is left over. It spares transfers that
  // it has heard of lately, but a restart makes it forget those.
  void add_collection() {
    plan_.scenario.settings.sweep_period = transfer_time_ / 2;
    FileScript script = {{.kind = FileStep::kAge, .pause = start_}};
    for (int count = 0; count < 4; ++count) {
      script.push_back({.kind = FileStep::kAge, .pause = up_to(random_, transfer_time_)});
    }
    name_.fault_phase.push_back(std::move(script));
    add_stop(name_.receiver,
             {.length = pause(), .at = start_ + up_to(random_, 3 * transfer_time_)});
  }

  void add_random_script() {
    FileScript script;
    for (int count = between(random_, 1, 4); count > 0; --count) {
      const FileStep::Kind kind =
          one_of(random_, {FileStep::kSend, FileStep::kSend, FileStep::kSend, FileStep::kAsk,
                           FileStep::kCancel, FileStep::kBlock, FileStep::kUnblock,
                           FileStep::kMoveAway, FileStep::kRemove});
      const int version =
          kind == FileStep::kSend && random_.chance(0.5) ? add_version() : any_version();
      script.push_back(kind == FileStep::kRemove ? tampering(version) : request(kind, version));
    }
    script.front().pause = start_ + up_to(random_, 2 * transfer_time_);
    name_.fault_phase.push_back(std::move(script));
  }

  // It begins with a wait, in which daemons that have come back may finish what they had begun.
  void add_recovery_phase() {
    FileScript& script = name_.recovery_phase;
    script.push_back({.kind = FileStep::kUnblock});
    script.push_back(request(FileStep::kAsk, any_version()));
    script.back().pause = up_to(random_, 2 * transfer_time_);
    for (int version = 0; version < std::ssize(name_.versions); ++version) {
      if (random_.chance(0.2)) script.push_back({.kind = FileStep::kMoveAway});
      if (random_.chance(0.6)) script.push_back(request(FileStep::kSend, version));
    }
    script.push_back(request(FileStep::kSend, add_version(/*may_reuse_identity=*/false)));
    for (FileStep& step : script) step.timeout = 2000 * plan_.round_trip;
  }

  int add_version(bool may_reuse_identity = true) {
    HostId sender = only_sender_ ? *only_sender_ : any_sender();
    GroupId id = random_.next();
    const bool is_first = name_.versions.empty();
    if (!is_first && random_.chance(0.25)) sender = name_.sender_of(any_version());
    if (!is_first && may_reuse_identity && random_.chance(0.1)) {
      id = name_.versions[any_version()].id.group;
    }
    const uint64_t slots = one_of(random_, {1, 4, 16, 48});
    uint64_t bytes = kFewestBytes + random_.below(slots * plan_.scenario.settings.slot_bytes());
    if (!is_first && random_.chance(0.3)) {
      bytes = std::max(kFewestBytes, name_.versions.back().collective.count);
    }
    if (is_first && random_.chance(0.03)) bytes = 0;
    const std::vector<HostId> ends = {sender, name_.receiver};
    const Collective send{.kind = CollectiveKind::kSend, .element = Element::kByte, .count = bytes};
    name_.versions.push_back(
        {.id = {id, 0},
         .collective = send,
         .roster = std::make_shared<const Roster>(std::move(*Roster::make(ends, plan_.shape()))),
         .data_seed = random_.next(),
         .durable = true,
         .name = name_.name});
    return static_cast<int>(name_.versions.size()) - 1;
  }

  // Unlike arguments, fields are evaluated in order, so every compiler makes the same draws.
  struct Stop {
    Duration length;
    Duration at;
  };

  void add_stop(HostId host, Stop stop) {
    const auto [length, at] = stop;
    Fault fault{.kind = random_.chance(0.75) ? FaultKind::kKill : FaultKind::kPause,
                .node = NodeId::host(host),
                .at = at,
                .until = at + length};
    // With the controller gone for good, a power cut could take the last list of the members.
    const auto is_last_of_controller = [](const Fault& other) {
      return other.node == NodeId::controller() && other.until == kForever;
    };
    fault.application = fault.kind == FaultKind::kKill && random_.chance(0.4) &&
                        std::ranges::none_of(plan_.scenario.faults, is_last_of_controller);
    plan_.fault_phase_ends = std::max(plan_.fault_phase_ends, fault.until);
    plan_.faults_end = std::max(plan_.faults_end, fault.until);
    plan_.scenario.faults.push_back(fault);
  }

  FileStep first_send(int version) {
    FileStep step = request(FileStep::kSend, version);
    step.pause = start_;
    return step;
  }

  FileStep request(FileStep::Kind kind, int version) {
    return {.kind = kind,
            .version = version,
            .pause = pause(),
            .timeout = random_.chance(0.3) ? short_timeout() : plan_.timeout};
  }

  FileStep tampering(int version) {
    using enum FileStep::Target;
    return {.kind = one_of(random_, {FileStep::kRemove, FileStep::kRemove, FileStep::kRemoveFolder,
                                     FileStep::kTruncate, FileStep::kDamage, FileStep::kReplace,
                                     FileStep::kCopy}),
            .version = version,
            .pause = pause(),
            .target = one_of(random_,
                             {kPartialFile, kPartialFile, kPartialFile, kPartialFile, kPartialFile,
                              kRecord, kRecord, kSendersJournal, kTurnNotes, kArchive}),
            .share = random_.unit()};
  }

  HostId any_sender() {
    const int hosts = plan_.shape().hosts();
    return (name_.receiver + between(random_, 1, hosts - 1)) % hosts;
  }
  int any_version() { return static_cast<int>(random_.below(name_.versions.size())); }
  Duration pause() { return spread_up_to(random_, transfer_time_); }
  Duration short_timeout() { return transfer_time_ / 2 + up_to(random_, transfer_time_); }

  Plan& plan_;
  Random& random_;
  Duration transfer_time_;  // Roughly, for a small file on a sound fabric.
  Duration start_;
  std::optional<HostId> only_sender_;
  SharedName name_;
};

}  // namespace

void draw_shared_names(Plan& plan) {
  Random random(mix(plan.scenario.seed, 0xf11e5));
  if (!random.chance(0.35)) return;
  HostId receiver = random.below(plan.shape().hosts());
  const int names = one_of(random, {1, 1, 1, 2});
  for (int number = 0; number < names; ++number) {
    plan.shared_names.push_back(SharedNameDrawer(plan, random).draw(receiver, number));
    if (random.chance(0.5)) receiver = random.below(plan.shape().hosts());
  }
  if (random.chance(0.1)) {
    plan.shared_names.push_back(SharedNameDrawer(plan, random).draw_consumed(receiver));
  }
  // So few places that transfers wait for them, and take them from each other.
  if (random.chance(0.3)) plan.scenario.settings.incoming_files = between(random, 2, 4);
  if (plan.disks.access > plan.round_trip / 8 && random.chance(0.3)) {
    plan.shared_names.push_back(SharedNameDrawer(plan, random).draw_cancelled(receiver));
  }
}

Plan draw_plan_with_overlapping_sends(uint64_t seed) {
  Random random(mix(seed, 0x0e71a9));
  // On slow disks a large file is still being hashed when a later, small one has been saved.
  Plan plan = random.chance(0.25) ? draw_plan_with_slow_disks(seed) : draw_plan(seed);
  const HostId receiver = random.below(plan.shape().hosts());
  plan.shared_names.push_back(SharedNameDrawer(plan, random).draw_overlapping(receiver));
  if (random.chance(0.3)) plan.scenario.settings.incoming_files = between(random, 2, 4);
  return plan;
}

}  // namespace weft::soak
