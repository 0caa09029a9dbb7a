#include "controller/desk.h"

#include <fmt/core.h>

#include <algorithm>

#include "controller/metrics.h"
#include "controller/views.h"
#include "core/control/tenure.h"
#include "core/topology/names.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr Duration kAnswerPatience = 3s;

// Switches count because hosts that restart may ask them. A dead one has nothing to tell.
std::vector<std::string> nodes_behind(const Tenure& tenure, const Shape& shape, uint64_t version,
                                      Instant now) {
  std::vector<std::string> names;
  for (const NodeId node : shape.nodes()) {
    const Contact& contact = tenure.caller().contact(node);
    const bool counts =
        node.is_host() ? tenure.bulletin().has_member(node.index()) : !contact.is_silent(now);
    if (counts && (!contact.heard || contact.version < version)) names.push_back(node.name());
  }
  return names;
}

}  // namespace

Status Desk::with_tenure(const Task& task) {
  Status status;
  driver_.visit([&](Controller& controller, Instant now) {
    Tenure* tenure = controller.tenure(now);
    if (tenure != nullptr && (tenure->is_serving() || driver_.self() == kVisitor)) {
      status = task(*tenure, now);
    } else if (!controller.store_health()) {
      status = Error{ErrorCode::kUnavailable, controller.store_health().error().message};
    } else {
      status = Error{ErrorCode::kUnavailable,
                     driver_.self().name() + (tenure == nullptr
                                                  ? " is a standby. Ask the leader"
                                                  : " is catching up with the fabric. Try again")};
    }
  });
  return status;
}

bool Desk::wait_until(Duration patience, const std::function<bool(const Tenure&, Instant)>& done) {
  const Instant limit = clock_now() + patience;
  while (true) {
    bool is_done = false;
    const Status leads = with_tenure([&](Tenure& tenure, Instant now) {
      is_done = done(tenure, now);
      return Status();
    });
    if (is_done || !leads || clock_now() >= limit) return is_done;
    sleep_until(clock_now() + 5ms);
  }
}

void Desk::refresh() {
  static_cast<void>(with_tenure([](Tenure& tenure, Instant now) {
    tenure.refresh(now);
    return Status();
  }));
  const std::vector<NodeId> nodes = settings().shape.nodes();
  wait_until(kAnswerPatience, [&](const Tenure& tenure, Instant now) {
    return std::ranges::all_of(nodes, [&](NodeId node) {
      const Contact& contact = tenure.caller().contact(node);
      return !contact.wants_telemetry || contact.is_silent(now);
    });
  });
}

json Desk::census() {
  json view;
  driver_.visit([&](Controller& controller, Instant now) {
    view = census_view(controller, driver_.self(), now);
  });
  return view;
}

std::string Desk::metrics() {
  std::string text;
  driver_.visit([&](Controller& controller, Instant now) {
    text = write_metrics(controller, settings(), now);
  });
  return text;
}

Result<json> Desk::status(bool fresh) {
  const bool is_watching =
      driver_.self() != kVisitor && driver_.cluster().plan().telemetry_period > 0s;
  // A load is the difference between two reports, and it takes three to call a link slow.
  for (int earlier = 0; earlier < 2 && fresh && !is_watching; ++earlier) {
    refresh();
    sleep_until(clock_now() + 200ms);
  }
  if (fresh) refresh();
  json view;
  const Status leads = with_tenure([&](Tenure& tenure, Instant now) {
    view = status_view(tenure, settings(), now);
    return Status();
  });
  if (!leads) return leads.error();
  view["controller"] = census();
  view["controller"]["telemetry"] = is_watching;
  return view;
}

Result<json> Desk::trace(const std::string& from, const std::string& to) {
  const Shape& shape = settings().shape;
  const Result<HostId> source = parse_host(from, shape);
  const Result<HostId> destination = parse_host(to, shape);
  if (!source) return source.error();
  if (!destination) return destination.error();
  if (*source == *destination) {
    return Error{ErrorCode::kInvalid, "a host has no path to itself. Name two different hosts"};
  }

  // The question is put again if another operator's has taken its place.
  const NodeId host = NodeId::host(*source);
  const LeafId leaf = shape.leaf_of(*destination);
  const Instant asked = clock_now();
  std::optional<json> view;
  while (!view && clock_now() < asked + kAnswerPatience) {
    const Status leads = with_tenure([&](Tenure& tenure, Instant now) {
      const NodeView& seen = tenure.survey().node(host);
      if (seen.traced > asked && seen.trace.leaf() == leaf) {
        view = trace_view(tenure, shape, *source, *destination);
      } else if (!tenure.caller().contact(host).trace_to_leaf) {
        tenure.ask_for_trace(*source, leaf, now);
      }
      return Status();
    });
    if (!leads) return leads.error();
    sleep_until(clock_now() + 5ms);
  }
  if (view) return *view;
  return Error{ErrorCode::kTimedOut, from + " does not answer. Check that its daemon is running"};
}

Result<json> Desk::drain(const DrainOrder& order) {
  const Shape& shape = settings().shape;
  const Result<std::vector<Drain>> drains = Drain::parse(order.target, shape);
  if (!drains) return drains.error();
  if (order.drained && !order.force) refresh();  // Which paths remain depends on what has failed.

  uint64_t version = 0;
  json view = {{"target", order.target}, {"drained", order.drained}};
  const Status ordered = with_tenure([&](Tenure& tenure, Instant now) {
    const Status status = tenure.set_drained(*drains, order.drained, order.force, now);
    version = tenure.bulletin().version;
    view["drains"] = drains_view(tenure.bulletin());
    return status;
  });
  if (!ordered) return ordered.error();

  view["unconfirmed"] = json::array();
  view["confirmed"] = wait_until(order.patience, [&](const Tenure& tenure, Instant now) {
    view["unconfirmed"] = nodes_behind(tenure, shape, version, now);
    return view["unconfirmed"].empty();
  });
  if (order.drained) {
    // The last packets may still be in two switches' queues.
    const Duration queues = settings().link_rate.time_for(2 * settings().buffer_bytes);
    sleep_until(clock_now() + std::min<Duration>(queues + settings().stall_allowance, 5s));
  }
  return view;
}

}  // namespace weft
