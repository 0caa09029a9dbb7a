#include "controller/operator_api.h"

#include <fmt/core.h>

#include <algorithm>

#include "controller/cable_view.h"
#include "controller/metrics.h"
#include "controller/views.h"
#include "core/base/invalid.h"
#include "core/control/last_paths.h"
#include "core/control/leader_term.h"
#include "core/topology/names.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kBetweenLooks = 5ms;
constexpr Duration kLifeOfTurn = 1min;

// A cable fails its test only after this long and this many tries, since a stall of the controller
// or of a host passes the time without any.
constexpr Duration kShortestFailedTest = 2s;
constexpr int kFewestTriesOfACable = 8;
constexpr Duration kBetweenTries = 50ms;

using Ends = std::pair<HostId, HostId>;

Error command_has_gone() {
  return {ErrorCode::kRefused, "the command has gone. Nothing was changed"};
}

Duration time_in_two_queues(const Settings& settings) {
  const Duration queues = settings.link_rate.time_for(2 * settings.buffer_bytes);
  return std::min<Duration>(queues + settings.longest_stall(), 5s);
}

// Names may come to mean other numbers whenever the controller's lock is free.
Result<std::vector<Drain>> parse_target(const DrainRequest& request, const Shape& shape) {
  return (request.drained ? Drain::parse : Drain::parse_in_any_plane)(request.target, shape);
}

Result<Ends> parse_ends(const std::string& from, const std::string& to, const Shape& shape) {
  const Result<HostId> source = parse_host(from, shape);
  const Result<HostId> destination = parse_host(to, shape);
  if (!source) return source.error();
  if (!destination) return destination.error();
  if (*source == *destination) {
    return Error{ErrorCode::kInvalid, "a host has no path to itself. Name two different hosts"};
  }
  return Ends(*source, *destination);
}

// This process still knows the names of switches that have left the plan.
Status check_is_planned(Drain drain, const Topology& topology) {
  constexpr std::string_view kLacks = "the cabling that is in force has no {}";
  for (const NodeId node : {drain.from, drain.to}) {
    if (node.is_none() || node.is_plane() || topology.contains(node)) continue;
    return invalid(kLacks, node.name());
  }
  if (drain.to.is_none() || topology.has_cable(drain.from, drain.to)) return {};
  return invalid(kLacks,
                 fmt::format("cable between {} and {}", drain.from.name(), drain.to.name()));
}

Error failure_of_order(Error error) {
  if (error.code == ControlStore::kInDoubt) {
    error.message += ". The change may take effect all the same: run this command again";
  }
  return error;
}

}  // namespace

Status OperatorApi::with_term(const Task& task) {
  Status status;
  driver_.visit([&](Controller& controller, Instant now) {
    LeaderTerm* term = controller.term(now);
    if (term != nullptr && (term->is_serving() || driver_.self() == kReadOnlyController)) {
      status = task(*term, now);
    } else if (!controller.store_health()) {
      status = Error{ErrorCode::kUnavailable, controller.store_health().error().message};
    } else {
      status = Error{
          ErrorCode::kUnavailable,
          driver_.self().name() + (term == nullptr ? " is a standby. Ask the leader"
                                                   : " is catching up with the fabric. Try again")};
    }
  });
  return status;
}

bool OperatorApi::wait_until(Duration timeout,
                             const std::function<bool(const LeaderTerm&, Instant)>& done) {
  const Instant limit = clock_now() + timeout;
  while (true) {
    bool is_done = false;
    const Status leads = with_term([&](LeaderTerm& term, Instant now) {
      is_done = done(term, now);
      return Status();
    });
    if (is_done || !leads || clock_now() >= limit) return is_done;
    sleep_until(clock_now() + kBetweenLooks);
  }
}

std::vector<NodeId> OperatorApi::ask_for_reports() {
  std::vector<NodeId> nodes;
  static_cast<void>(with_term([&](LeaderTerm& term, Instant now) {
    term.refresh(now);
    nodes = term.expected_nodes();
    return Status();
  }));
  return nodes;
}

void OperatorApi::await_reports(const std::vector<NodeId>& nodes) {
  await_answers(nodes, &LeaderTerm::awaits_telemetry_from);
}

// However many nodes there are, it gives up only once the round has stopped advancing.
void OperatorApi::await_answers(const std::vector<NodeId>& nodes,
                                const std::function<bool(const LeaderTerm&, NodeId)>& is_owed_by) {
  auto next = nodes.begin();
  const auto has_advanced = [&](const LeaderTerm& term, Instant now) {
    const auto is_awaited = [&](NodeId node) {
      return term.topology().contains(node) && is_owed_by(term, node) &&
             !term.liveness(node).is_silent(now);
    };
    const auto before = std::exchange(next, std::find_if(next, nodes.end(), is_awaited));
    return next != before || next == nodes.end();
  };
  while (wait_until(kAnswerTimeout, has_advanced) && next != nodes.end()) {
    sleep_until(clock_now() + kBetweenLooks);
  }
}

Status OperatorApi::decide_untested(const Trial& trial) {
  return with_term([&](LeaderTerm& term, Instant now) { return trial.decide(term, {}, now); });
}

// The first round also renews the reports, since which paths remain depends on what has failed.
Status OperatorApi::test_what_remains(const Trial& trial, const IsAbandoned& is_abandoned) {
  const auto owed_in = [&](const LeaderTerm& term, Instant now) {
    return term.cable_tests().owed(term, trial.cabling ? *trial.cabling : term.topology(),
                                   trial.drains(term), now);
  };
  std::vector<NodeId> asked;
  const auto ask = [&](LeaderTerm& term, const std::vector<CableTests::Owed>& owed, Instant now) {
    term.ask_for_tests(owed, now);
    asked = term.expected_nodes();
  };
  std::pair<uint64_t, int> tries;  // Under that id: another order may begin the test again.
  Instant limit;
  std::optional<std::set<Link>> refused_with;
  Status status = with_term([&](LeaderTerm& term, Instant now) {
    term.begin_cable_test(now);
    term.refresh(now);
    ask(term, owed_in(term, now), now);
    return Status();
  });
  for (bool goes_on = status.ok(); goes_on;) {
    await_reports(asked);
    sleep_until(clock_now() + kBetweenTries);
    if (is_abandoned && is_abandoned()) return command_has_gone();
    goes_on = false;
    status = with_term([&](LeaderTerm& term, Instant now) {
      if (tries.first != term.cable_tests().id()) {
        tries = {term.cable_tests().id(), 0};
        limit = now + kShortestFailedTest + 2 * time_in_two_queues(settings());
      }
      const std::vector<CableTests::Owed> owed = owed_in(term, now);
      std::set<Link> unproved;
      for (const CableTests::Owed& each : owed) unproved.insert(each.cable);
      const bool is_last = owed.empty() || (++tries.second > kFewestTriesOfACable && now >= limit);
      // Deciding is dear in a large fabric, and no cable can have passed in the first round.
      if (is_last || (tries.second > 1 && refused_with != unproved)) {
        Status decided = trial.decide(term, unproved, now);
        if (is_last || decided || decided.error().code != ErrorCode::kRefused) return decided;
        refused_with = std::move(unproved);
      }
      ask(term, owed, now);
      goes_on = true;
      return Status();
    });
  }
  return status;
}

json OperatorApi::state() {
  return driver_.summary();
}

std::string OperatorApi::metrics(std::optional<size_t> part) {
  std::string text;
  driver_.visit([&](Controller& controller, Instant now) {
    text = part ? write_metrics_part(controller, *part, now)
                : write_metrics(controller, settings(), standbys_.problems().size(), now);
  });
  return text;
}

bool OperatorApi::is_watching() const {
  return driver_.self() != kReadOnlyController && driver_.cluster().plan().telemetry_period > 0s;
}

void OperatorApi::refresh_for_status() {
  standbys_.refresh();
  // A load is the difference between two reports, and it takes three to call a link slow.
  for (int earlier = 0; earlier < 2 && !is_watching(); ++earlier) {
    refresh();
    sleep_until(clock_now() + 200ms);
  }
  refresh();
}

Result<json> OperatorApi::status(bool fresh, Asker asker, std::optional<LeafRange> only) {
  if (fresh && asker == Asker::kOperator) refresh_for_status();
  if (fresh && asker == Asker::kStranger) {
    strangers_refreshes_.share([this] { refresh_for_status(); });
  }
  json view;
  const Status leads = with_term([&](LeaderTerm& term, Instant now) {
    view = status_view(term, settings(), only, now);
    return Status();
  });
  if (!leads) return leads.error();
  for (const json& problem : standbys_.problems()) view["problems"].push_back(problem);
  if (asker == Asker::kStranger) hide_file_names(view);
  view["controller"] = state();
  view["controller"]["telemetry"] = is_watching();
  return view;
}

Result<json> OperatorApi::cable(const std::string& name) {
  const Shape& shape = settings().shape;
  json view;
  const Status found = with_term([&](LeaderTerm& term, Instant now) -> Status {
    Link link;
    if (const Result<HostId> host = parse_host(name, shape); host) {
      link.from = NodeId::host(*host);
      if (term.topology().contains(link.from)) link.to = term.topology().leaf_of(*host);
    } else if (const Result<std::vector<Link>> links = parse_link(name, shape); links) {
      link = links->front();
    }
    if (!term.topology().has_cable(link.from, link.to)) {
      return Error{ErrorCode::kInvalid,
                   "name a host of this fabric, or a link such as leaf3>spine7"};
    }
    view = cable_view(term, shape, link, now);
    return {};
  });
  if (!found) return found.error();
  return view;
}

Result<json> OperatorApi::trace(const std::string& from, const std::string& to, Asker asker) {
  const auto parse = [&] { return parse_ends(from, to, settings().shape); };
  if (const Result<Ends> ends = parse(); !ends) return ends.error();

  if (asker == Asker::kStranger) strangers_traces_.wait_for_turn();
  // The states of the links, the hosts' own cables among them, come only with telemetry.
  if (!is_watching() && asker == Asker::kOperator) refresh();
  if (!is_watching() && asker == Asker::kStranger) {
    strangers_refreshes_.share([this] { refresh_for_status(); });
  }

  // The question is put again if another operator's has taken its place.
  const Instant asked = clock_now();
  std::optional<json> view;
  while (!view && clock_now() < asked + kAnswerTimeout) {
    const Status leads = with_term([&](LeaderTerm& term, Instant now) {
      // The hosts may meanwhile have told of a later cabling, in which the names have moved.
      const Result<Ends> ends = parse();
      if (!ends) return Status(ends.error());
      const auto [source, destination] = *ends;
      const NodeId host = NodeId::host(source);
      const Topology& topology = term.topology();
      if (!topology.contains(host) || !topology.contains(NodeId::host(destination))) {
        return Status(Error{ErrorCode::kInvalid, "one of those hosts has no cable in this fabric"});
      }
      const auto rack = static_cast<LeafId>(term.shape().rack_under(topology.leaf_of(destination)));
      const NodeView& seen = term.telemetry().node(host);
      if (seen.traced > asked && seen.trace.leaf() == rack) {
        view = trace_view(term, source, destination);
      } else if (!term.poller().state_of(host).trace_to_leaf) {
        term.ask_for_trace(source, rack, now);
      }
      return Status();
    });
    if (!leads) return leads.error();
    sleep_until(clock_now() + kBetweenLooks);
  }
  if (view) return *view;
  return Error{ErrorCode::kTimedOut, from + " does not answer. Check that its daemon is running"};
}

Result<CallReports> OperatorApi::ask_about_calls(const pb::CallQuery& query,
                                                 std::vector<NodeId> hosts) {
  const std::scoped_lock lock(call_round_mutex_);
  Status leads = with_term([&](LeaderTerm& term, Instant now) {
    if (hosts.empty()) hosts = term.poller().hosts();
    term.ask_about_calls(query, hosts, now);
    return Status();
  });
  if (!leads) return leads.error();
  await_answers(hosts, [](const LeaderTerm& term, NodeId host) {
    return term.poller().call_round().awaits(host.index());
  });
  std::optional<CallReports> reports;
  leads = with_term([&](LeaderTerm& term, Instant) {
    reports = term.take_call_reports();
    return Status();
  });
  if (leads && reports) return std::move(*reports);
  return Error{ErrorCode::kUnavailable, "the controller lost its lead meanwhile. Try again"};
}

Result<json> OperatorApi::explain(const ExplainRequest& request, Asker asker) {
  if (const Status sound = request.check(); !sound) return sound.error();
  Result<json> view = json();
  const auto work = [&] {
    view = explain_calls(request, settings().shape,
                         std::bind_front(&OperatorApi::ask_about_calls, this));
  };
  asker == Asker::kStranger ? strangers_explanations_.in_turn(work) : work();
  return view;
}

Status OperatorApi::order_drain(const DrainRequest& request, Order& order, json& view) {
  const auto decide = [&](LeaderTerm& term, const std::set<Link>& unproved, Instant now) -> Status {
    const Result<std::vector<Drain>> drains = parse_target(request, settings().shape);
    if (!drains) return drains.error();
    const auto is_known = [&](Drain one) {
      return one.fits(settings().shape) || term.config().drains.contains(one);
    };
    if (std::ranges::none_of(*drains, is_known)) {
      return Drain::parse(request.target, settings().shape).error();
    }
    if (request.drained) {
      if (Status planned = check_is_planned(drains->front(), term.topology()); !planned) {
        return planned;
      }
    }
    const Status status = term.set_drained(*drains, request.drained, request.force, now, unproved);
    order.version = term.config().version;
    view["drains"] = drains_view(term.config());
    return status;
  };
  const auto drains_after = [&](const LeaderTerm& term) {
    std::set<Drain> all = term.config().drains;
    if (const auto drains = parse_target(request, settings().shape)) {
      all.insert(drains->begin(), drains->end());
    }
    return all;
  };
  const Trial trial{.drains = drains_after, .decide = decide};
  const bool needs_test = request.drained && !request.force;
  return needs_test ? test_what_remains(trial, request.is_abandoned) : decide_untested(trial);
}

Result<json> OperatorApi::drain(const DrainRequest& request) {
  const auto parse = [&] { return parse_target(request, settings().shape); };
  if (const Result<std::vector<Drain>> drains = parse(); !drains) return drains.error();
  if (const Status alone = standbys_.check_leads_alone(); !alone) return alone.error();

  Order order{.frees_links = request.drained};
  json view = {{"target", request.target}, {"drained", request.drained}};
  if (const Status ordered = order_drain(request, order, view); !ordered) {
    return failure_of_order(ordered.error());
  }

  order.check_holds = [&](const LeaderTerm& term) -> Status {
    const FabricConfig& config = term.config();
    view["drains"] = drains_view(config);
    const auto holds = [&](Drain one) { return config.drains.contains(one) == request.drained; };
    const Result<std::vector<Drain>> drains = parse();
    if (drains && std::ranges::all_of(*drains, holds)) return {};
    return Error{ErrorCode::kRefused,
                 fmt::format("{} is {}: another order overtook this one while the hosts were "
                             "confirming it. See `weft status`, and who else is at work",
                             request.target, request.drained ? "NOT drained" : "drained again")};
  };
  Status held = await_confirmation(order, request.timeout, request.is_abandoned, view);
  if (held && request.drained && view["confirmed"]) held = check_is_unused(request, order, view);
  if (!held) return held.error();
  return view;
}

// While the hosts were confirming, another path may have failed, or a host that answered late may
// have shown other drains.
Status OperatorApi::check_is_unused(const DrainRequest& request, const Order& order, json& view) {
  std::optional<std::string> path;
  bool has_later_orders = false;
  const auto decide = [&](LeaderTerm& term, const std::set<Link>& unproved, Instant now) -> Status {
    path.reset();
    if (const Result<std::vector<Drain>> drains = Drain::parse(request.target, term.shape())) {
      path = LastPaths(term, now, unproved).find_through({drains->begin(), drains->end()});
    }
    has_later_orders = term.config().drains_version > order.version;
    if (Status held = order.check_holds(term); !held || !path) {
      path.reset();
      return held;
    }
    return Error{
        ErrorCode::kRefused,
        fmt::format("{} is drained, but NOT safe to work on: it has become {}, and carries "
                    "data. {}Undrain or repair another, and run this again",
                    request.target, *path, describe_unproved(unproved, term.topology()))};
  };
  const auto in_force = [](const LeaderTerm& term) { return term.config().drains; };
  Status status = test_what_remains({.drains = in_force, .decide = decide}, request.is_abandoned);
  if (!status && status.error().code == ErrorCode::kUnavailable) {
    return failure_of_order({ControlStore::kInDoubt, status.error().message});
  }
  if (path) view["needed_as"] = *path;
  if (!status && !(path && request.force)) return status;
  // It may have been lifted and given again meanwhile.
  return has_later_orders ? await_confirmation(order, 0s, request.is_abandoned, view) : Status();
}

// However short the timeout, a controller that has just started gets its time to listen.
Status OperatorApi::await_hosts(const CablingRequest& request, const Topology& next,
                                Instant limit) {
  if (request.force) return {};
  const Duration listening = ControlTiming(settings()).time_to_listen() + kAnswerTimeout;
  bool is_abandoned = false;
  wait_until(std::max(limit - clock_now(), listening), [&](const LeaderTerm& term, Instant now) {
    if (!term.is_searching_for_cablings(now) &&
        (request.ignores_silent || now >= limit || term.hosts_awaited_by(next, now).empty())) {
      return true;
    }
    return is_abandoned = request.is_abandoned && request.is_abandoned();
  });
  if (is_abandoned) return command_has_gone();
  return {};
}

Result<json> OperatorApi::apply_cabling(const CablingRequest& request) {
  if (const Status alone = standbys_.check_leads_alone(); !alone) return alone.error();
  // Which hosts are running, and which paths remain, must be known afresh. They answer while the
  // file is being read.
  const std::vector<NodeId> asked = request.force ? std::vector<NodeId>() : ask_for_reports();
  const Result<Cabling> cabling = driver_.cluster().read_cabling();
  if (!cabling) return cabling.error();
  if (cabling->digest() != request.digest) {
    return Error{ErrorCode::kRefused,
                 fmt::format("{} has another cabling.toml than yours. Copy yours to {} on its "
                             "machine, and try again",
                             driver_.self().name(), driver_.cluster().directory().string())};
  }
  const Instant limit = clock_now() + request.timeout;
  await_reports(asked);
  if (Status waited = await_hosts(request, cabling->topology, limit); !waited) {
    return waited.error();
  }

  Order order{.frees_links = true};
  uint64_t plan_digest = 0;
  json view = {{"version", cabling->topology.version().number}};
  const auto decide = [&](LeaderTerm& term, const std::set<Link>& unproved, Instant now) {
    view["changes"] = describe_changes(term.topology(), cabling->topology);
    Status status = cabling->check_descends_from(term.topology());
    if (status && !request.force && term.is_searching_for_cablings(now)) {
      status = Error{ErrorCode::kRefused,
                     "the controller is still finding out whether any host holds a later cabling. "
                     "Nothing was changed. Try again"};
    }
    if (status) {
      status = term.set_topology(cabling->topology, request.force, now, request.ignores_silent,
                                 unproved);
    }
    order.version = term.config().version;
    plan_digest = term.plan_digest();
    return status;
  };
  const auto drains = [&](const LeaderTerm& term) { return term.drains_in(cabling->topology); };
  const Trial trial{drains, &cabling->topology, decide};
  const Status ordered =
      request.force ? decide_untested(trial) : test_what_remains(trial, request.is_abandoned);
  if (!ordered) return failure_of_order(ordered.error());

  order.check_holds = [&](const LeaderTerm& term) -> Status {
    if (term.plan_digest() == plan_digest) return {};
    return Error{ErrorCode::kRefused,
                 fmt::format("another cabling, version {}, overtook this one while the hosts were "
                             "confirming it. What this one removes may be in use: unplug nothing",
                             term.topology().version().number)};
  };
  // A host that answered at the last moment still gets time to confirm.
  const Duration left = std::max(limit - clock_now(), std::min(request.timeout, kAnswerTimeout));
  const Status held = await_confirmation(order, left, request.is_abandoned, view);
  if (!held) return held.error();
  return view;
}

json OperatorApi::take_turn(const TurnRequest& request) {
  const std::scoped_lock lock(turn_mutex_);
  if (clock_now() >= turn_ends_ || turn_holder_ == request.holder) {
    turn_holder_ = request.holder;
    turn_ends_ = request.is_done ? Instant::min() : clock_now() + kLifeOfTurn;
  }
  return {{"holder", turn_holder_}};
}

Status OperatorApi::await_confirmation(const Order& order, Duration timeout,
                                       const IsAbandoned& is_abandoned, json& view) {
  Status held;
  const auto is_overtaken = [&](const LeaderTerm& term, Instant) {
    // A cabling that has just been learnt gives the names, and the drains follow once it is
    // published.
    if (held && term.config().plan_digest == term.plan_digest()) held = order.check_holds(term);
    return !held;
  };
  std::vector<NodeId> behind;
  view["confirmed"] = false;
  wait_until(timeout, [&](const LeaderTerm& term, Instant now) {
    // The order may have been lifted and given again between two looks.
    behind = term.hosts_behind(std::max(order.version, term.config().drains_version));
    view["confirmed"] = behind.empty();
    return is_overtaken(term, now) || behind.empty() || (is_abandoned && is_abandoned());
  });
  json& unconfirmed = view["unconfirmed"] = json::array();
  for (const NodeId host : behind) unconfirmed.push_back(host.name());
  if (!held || !order.frees_links) return held;

  // The last packets on a link that has gone out of use may still be in two switches' queues.
  const Duration pause = time_in_two_queues(settings());
  const Instant empty_at = clock_now() + pause;
  if (!wait_until(pause, is_overtaken)) sleep_until(empty_at);
  return held;
}

}  // namespace weft
