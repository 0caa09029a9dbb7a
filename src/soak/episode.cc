#include "soak/episode.h"

#include <algorithm>
#include <map>

#include "sim/simulation.h"
#include "soak/audience.h"
#include "soak/draws.h"
#include "soak/files/script_runner.h"
#include "soak/meddler.h"

namespace weft::soak {
namespace {

// In round trips, for whatever no timeout bounds: the controller's catching up, and links' healing.
constexpr int kPatience = 3000;

class Episode final : private sim::Watcher {
 public:
  Episode(const Plan& plan, const Narration& narration)
      : plan_(plan),
        simulation_(plan.scenario,
                    {.payloads = sim::Payloads::kReal, .watcher = &audience_, .disks = plan.disks}),
        scene_{plan, simulation_.fabric()},
        meddler_(scene_),
        random_(mix(plan.scenario.seed, 2)) {
    if (narration.print) checkers_.push_back(narrate(scene_, narration.detail, narration.print));
    for (const auto make : {check_right_answers, check_files, check_resumption, check_completion,
                            check_nothing_hangs, check_reaction, check_blame, check_detection,
                            check_healing, check_epochs, check_shared_names}) {
      checkers_.push_back(make(scene_));
    }
    audience_.add(*this);
    audience_.add(meddler_);
    for (const auto& checker : checkers_) audience_.add(*checker);
  }

  Outcome run() {
    if (const Result<Record> up = simulation_.run(); !up) {
      return {.violation = Violation{"starting", up.error().message}};
    }
    play(plan_.storm, scene_.origin);
    // Some nodes run a little behind the fabric's clock.
    run_until([this] { return scene_.now() > plan_.calm_from + plan_.round_trip; });
    if (!run_patiently_until([this] { return has_controller_caught_up(); }) && !scene_.violation) {
      scene_.violation = {"catching up", "the controller never had all hosts in step"};
    }
    scene_.is_finale = true;
    play(plan_.finale, scene_.fabric.now());
    for (const auto& checker : checkers_) {
      if (run_patiently_until([&checker] { return !checker->awaited(); })) continue;
      if (!scene_.violation) checker->complain("{}", *checker->awaited());
    }

    Record counters;
    for (const sim::SimulatedNode* node : scene_.fabric.nodes()) node->add_counters(counters);
    outcome_.data_packets = counters.data_packets;
    outcome_.replays = meddler_.replays();
    outcome_.ended_at = scene_.now();
    outcome_.violation = scene_.violation;
    return outcome_;
  }

 private:
  void fabric_up(Instant origin) override { scene_.origin = origin; }

  // Returns when every host has come to the end of each session, or to its first failure there.
  void play(const std::vector<Session>& sessions, Instant origin) {
    for (const Session& session : sessions) {
      sessions_[session.tasks.front()->id.group] = &session;
      for (const HostId host : session.hosts()) {
        begin(session, 0, host, origin + session.start);
        if (session.is_file()) break;  // A receiver needs no application.
      }
    }
    scripts_.start(origin);
    run_until([this] { return tasks_open_ == 0 && scripts_.is_done(); });
  }

  void begin(const Session& session, size_t index, HostId id, Instant earliest) {
    ++tasks_open_;
    sim::SimulatedHost& host = scene_.fabric.host(id);
    const Instant time = std::max(earliest, scene_.fabric.now()) + up_to(random_, session.pause);
    host.at(time, [this, &host, id, task = session.tasks[index]] {
      for (const auto& checker : checkers_) checker->task_begun(id, *task, host.now());
      host.begin(task);
    });
  }

  void note(const sim::Ending& ending) {
    ++(ending.status ? outcome_.tasks_succeeded : outcome_.tasks_failed);
    if (scripts_.claim(ending)) return;
    --tasks_open_;
    for (const auto& checker : checkers_) checker->task_ended(ending);
    const Session& session = *sessions_.at(ending.task->id.group);
    const size_t next = ending.task->id.sequence + 1;
    if (ending.status && next < session.tasks.size()) {
      begin(session, next, ending.host, ending.time);
    }
  }

  // The condition is tested only as often as the checkers look.
  template <typename Condition>
  void run_until(const Condition& is_met) {
    while (!scene_.violation && !is_met()) {
      const Instant next_look = scene_.fabric.now() + plan_.round_trip / 2;
      scene_.fabric.controller().at(next_look, [] {});  // Lest an idle fabric leap past it.
      while (!scene_.violation && scene_.fabric.now() < next_look) {
        for (const sim::Ending& ending : scene_.fabric.run_window()) note(ending);
      }
      for (const auto& checker : checkers_) checker->look();
    }
  }

  template <typename Condition>
  bool run_patiently_until(const Condition& is_met) {
    const Duration limit = scene_.now() + kPatience * plan_.round_trip;
    run_until([&] { return scene_.now() > limit || is_met(); });
    return scene_.violation || is_met();
  }

  bool has_controller_caught_up() {
    const Controller* controller = scene_.fabric.controller().machine();
    return controller == nullptr || controller->census().is_up(plan_.shape().hosts());
  }

  const Plan& plan_;
  Audience audience_;
  sim::Simulation simulation_;
  Scene scene_;
  Meddler meddler_;
  Random random_;
  std::vector<std::unique_ptr<Checker>> checkers_;
  ScriptRunner scripts_{scene_, checkers_};
  std::map<GroupId, const Session*> sessions_;
  int tasks_open_ = 0;
  Outcome outcome_;
};

}  // namespace

Outcome run_episode(const Plan& plan, const Narration& narration) {
  return Episode(plan, narration).run();
}

}  // namespace weft::soak
