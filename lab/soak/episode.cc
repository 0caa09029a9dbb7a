#include "lab/soak/episode.h"

#include <algorithm>
#include <map>

#include "lab/sim/simulation.h"
#include "lab/soak/audience.h"
#include "lab/soak/files/script_runner.h"
#include "lab/soak/meddler.h"
#include "lab/soak/session_player.h"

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
    for (const auto make :
         {check_right_answers, check_participation, check_files, check_resumption, check_patience,
          check_completion, check_nothing_hangs, check_reaction, check_blame, check_detection,
          check_healing, check_epochs, check_shared_names}) {
      checkers_.push_back(make(scene_));
    }
    audience_.add(*this);
    audience_.add(meddler_);
    audience_.add(scene_.partitions);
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
    players_.clear();
    for (const Session& session : sessions) {
      players_.try_emplace(session.tasks.front()->id.group, scene_, session, random_, checkers_)
          .first->second.start(origin);
    }
    scripts_.start(origin);
    run_until([this] {
      return scripts_.is_done() &&
             std::ranges::all_of(players_, [](const auto& each) { return each.second.is_done(); });
    });
  }

  void note(const sim::Ending& ending) {
    ++(ending.status ? outcome_.tasks_succeeded : outcome_.tasks_failed);
    if (scripts_.claim(ending)) return;
    for (const auto& checker : checkers_) checker->task_ended(ending);
    players_.at(ending.task->id.group).task_ended(ending);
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
      scene_.partitions.look();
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
    return controller == nullptr || controller->state().is_up(plan_.shape().hosts());
  }

  const Plan& plan_;
  Audience audience_;
  sim::Simulation simulation_;
  Scene scene_;
  Meddler meddler_;
  Random random_;
  std::vector<std::unique_ptr<Checker>> checkers_;
  ScriptRunner scripts_{scene_, checkers_};
  std::map<GroupId, SessionPlayer> players_;
  Outcome outcome_;
};

}  // namespace

Outcome run_episode(const Plan& plan, const Narration& narration) {
  return Episode(plan, narration).run();
}

}  // namespace weft::soak
