#include "core/account/causes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/account/quantile.h"
#include "core/base/rounded.h"

namespace weft {
namespace {

// A sound call takes up to this times its limit, and so many round trips. Anything slower needs an
// explanation, which is sought among lasting conditions too. Events are named whatever they cost.
constexpr double kSoundSlowdown = 1.12;
constexpr int kSoundRoundTrips = 8;

// With nothing to name, a call is called slow only beyond this, since rounds of latency add up.
constexpr double kPromisedSlowdown = 1.3;
constexpr int kRoundTripsOfAnyPlan = 40;

// The least part of a call's time that a cause must account for.
constexpr double kNotable = 0.1;

// A processor that is busy or withheld for more of the time than this is the limit.
constexpr double kSaturated = 0.85;

constexpr size_t kMostCauses = 4;

std::string in_words(Duration time) {
  return rounded_seconds(to_seconds(time));
}

Duration time_lost_beyond(const CallTable& table, Duration limit, double slowdown,
                          int round_trips) {
  const Duration overlap = scaled(table.took, table.shares[Activity::kOtherCalls]);
  return std::min(table.took, table.longest_stay) - scaled(limit + overlap, slowdown) -
         round_trips * table.round_trip;
}

class Inquiry {
 public:
  Inquiry(std::span<const CallAccount> accounts, const CallTable& table, const Shape& shape)
      : accounts_(accounts), table_(table), shape_(shape) {
    for (const CallAccount& account : accounts) {
      Times& shares = shares_.emplace_back();
      if (account.took > 0s) {
        shares.add(account.times_until(), static_cast<float>(1 / to_seconds(account.took)));
      }
    }
  }

  std::vector<Cause> find() {
    look_for_restarts();
    look_for_late_rank();
    look_for_bad_links();
    if (lost_ > 0s) {
      look_for_starvation();
      look_for_competition();
    }
    if (found_.empty() && lost_ > 0s) look_for_slow_sender();
    if (found_.empty() && lost_ > 0s) look_for_slow_receiver();
    if (found_.empty()) admit_ignorance();
    std::ranges::stable_sort(found_, std::greater(), &Found::cost);
    std::vector<Cause> causes;
    for (Found& each : std::span(found_).first(std::min(found_.size(), kMostCauses))) {
      causes.push_back(std::move(each.cause));
    }
    return causes;
  }

 private:
  struct Found {
    Duration cost;  // A rough guess, which only orders the causes.
    Cause cause;
  };

  // What the hosts say of one link.
  struct LinkFinding {
    CallAccount::BadLink state;
    bool is_new = false;  // They heard of it during the call.
  };

  void look_for_restarts();
  void look_for_late_rank();
  bool look_for_late_stranger();
  void look_for_bad_links();
  void name_links(std::vector<LinkFinding> links, Duration cost);
  std::optional<int> straggling_rack() const;
  void look_for_starvation();
  void name_starved(const std::vector<size_t>& starved, double usual_loss);
  void look_for_competition();
  void look_for_slow_sender();
  void look_for_slow_receiver();
  void admit_ignorance();

  void add(Duration cost, Cause::Kind kind, std::string culprit, std::string text,
           std::optional<int> rank = {}) {
    found_.push_back({cost, {kind, std::move(culprit), rank, std::move(text)}});
  }
  Duration part_of_call(double part) const { return scaled(table_.took, std::min(part, 1.0)); }
  bool is_notable(Duration time) const {
    return time > std::max(part_of_call(kNotable), kSoundRoundTrips / 2 * table_.round_trip);
  }
  int rack_of(size_t index) const { return shape_.rack_of(accounts_[index].host); }

  // The hypervisor's part is known only for the whole machine, and overlaps with the thread's
  // waits.
  static double loss_of(const Times& shares) {
    return std::max(shares[Activity::kCore] + shares[Activity::kPaused], shares[Activity::kStolen]);
  }
  static double load_of(const Times& shares) {
    return loss_of(shares) + shares[Activity::kComputing];
  }

  std::span<const CallAccount> accounts_;
  const CallTable& table_;
  const Shape& shape_;
  std::vector<Times> shares_;  // Of each account's own time.
  Duration full_rate_limit_ = std::ranges::max_element(accounts_, {}, &CallAccount::limit)->limit;

  // Beyond a sound call's time, and not yet put down to a late rank.
  Duration lost_ = time_lost_beyond(table_, full_rate_limit_, kSoundSlowdown, kSoundRoundTrips);
  std::vector<Found> found_;
};

void Inquiry::look_for_restarts() {
  const auto resumed = std::ranges::find_if(accounts_, &CallAccount::is_resumed);
  if (resumed == accounts_.end()) return;
  const std::string host = host_name(resumed->host);
  add(table_.took, Cause::Kind::kFault, host,
      fmt::format("the daemon of {} restarted, and took the call over after {}", host,
                  in_words(table_.starts[resumed - accounts_.begin()])));
}

// A host that gave no account can still be named by those who waited for it.
bool Inquiry::look_for_late_stranger() {
  std::map<HostId, Duration> longest;
  for (const CallAccount& account : accounts_) {
    for (const auto& [peer, activity, time] : account.waits) {
      if (activity == Activity::kPeer) longest[peer] = std::max(longest[peer], time);
    }
  }
  for (const CallAccount& account : accounts_) longest.erase(account.host);
  if (longest.empty()) return false;
  const auto [peer, time] =
      *std::ranges::max_element(longest, {}, &std::pair<const HostId, Duration>::second);
  if (!is_notable(time)) return false;
  add(time, Cause::Kind::kLateRank, host_name(peer),
      fmt::format("{} was late or away: others waited {} for it, and it gave no account",
                  host_name(peer), in_words(time)));
  lost_ -= time;
  return true;
}

void Inquiry::look_for_late_rank() {
  if (table_.hosts_heard < table_.hosts && look_for_late_stranger()) return;
  std::optional<size_t> last;
  for (size_t index = 0; index < accounts_.size(); ++index) {
    if (accounts_[index].is_resumed) continue;
    if (!last || table_.starts[index] > table_.starts[*last]) last = index;
  }
  if (!last || !is_notable(table_.starts[*last])) return;
  const CallAccount& late = accounts_[*last];
  const Duration lateness = table_.starts[*last];

  // A clock that is ahead looks the same, but nobody's own clock then shows a wait.
  const Duration half = lateness / 2;
  const auto waited_for_it = [&](const CallAccount& other) {
    const bool was_ended_by_it =
        !other.phases.empty() && other.phases.back().last_peer == late.host;
    return (was_ended_by_it && other.took > late.took + half) ||
           std::ranges::any_of(other.waits, [&](const CallAccount::Wait& wait) {
             return wait.peer == late.host && wait.activity == Activity::kPeer && wait.time > half;
           });
  };
  const bool is_shown = late.gathering > half ||
                        quantile_of(accounts_, 50, &CallAccount::took) > late.took + half ||
                        std::ranges::any_of(accounts_, waited_for_it);
  if (!is_shown || table_.longest_stay < scaled(full_rate_limit_, kSoundSlowdown) + half) return;

  const std::string host = host_name(late.host);
  const auto others =
      std::ranges::count_if(table_.starts, [&](Duration start) { return start > half; }) - 1;
  add(lateness, Cause::Kind::kLateRank, host,
      fmt::format(
          "{} entered the call {} late{}",
          late.last_rank ? fmt::format("rank {} on {}", *late.last_rank, host) : host,
          in_words(lateness),
          others > 0 ? fmt::format(", and {} more hosts at least half as late", others) : ""),
      late.last_rank);
  lost_ -= lateness;
}

void Inquiry::look_for_bad_links() {
  std::map<Link, LinkFinding> links;
  for (const CallAccount& account : accounts_) {
    for (const CallAccount::BadLink& bad : account.bad_links) {
      // To a daemon that has just started, all news is new.
      const bool is_new = bad.since >= 0s && !account.is_resumed;
      LinkFinding& finding = links.try_emplace(bad.link, LinkFinding{bad, is_new}).first->second;
      finding.is_new &= is_new;
      if (bad.condition > finding.state.condition) finding.state = bad;
    }
  }
  std::vector<LinkFinding> of_hosts;
  std::vector<LinkFinding> news;
  std::vector<LinkFinding> old;
  for (const auto& [link, finding] : links) {
    (link.touches_host() ? of_hosts : finding.is_new ? news : old).push_back(finding);
  }
  // A host's cable has no other beside it, so its state outweighs all but a longer stall.
  if (lost_ > 0s || std::ranges::any_of(of_hosts, &LinkFinding::is_new)) {
    name_links(std::move(of_hosts), std::max(lost_, Duration()));
  }
  name_links(std::move(news), std::clamp(lost_, Duration(), part_of_call(kNotable)));
  if (lost_ > 0s) name_links(std::move(old), 0s);
}

// The worst of them, or the switch that most of them share.
void Inquiry::name_links(std::vector<LinkFinding> links, Duration cost) {
  if (links.empty()) return;
  const auto badness = [](const LinkFinding& each) {
    return std::tuple(each.is_new, each.state.condition, -each.state.rate_in_percent);
  };
  const LinkFinding& worst = *std::ranges::max_element(links, {}, badness);
  const auto& [link, condition, rate_in_percent, since] = worst.state;
  const std::string when = worst.is_new ? "during the call" : "before the call";
  for (const NodeId node : {link.from, link.to}) {
    std::set<NodeId> neighbours;
    for (const LinkFinding& each : links) {
      const auto [from, to] = each.state.link;
      if (!is_failure(each.state.condition)) continue;
      if (from == node || to == node) neighbours.insert(from == node ? to : from);
    }
    if (!node.is_switch() || neighbours.size() < 2) continue;
    return add(cost, Cause::Kind::kFault, node.name(),
               fmt::format("{} cables of {} were found to have failed {}", neighbours.size(),
                           node.name(), when));
  }
  const bool is_slow = condition == Condition::kSlow || condition == Condition::kTooSlow;
  const std::string state = is_slow ? fmt::format("to run at {}% of its rate", rate_in_percent)
                            : condition == Condition::kBlackholed ? "to deliver nothing"
                                                                  : "to lose packets";
  const bool is_both_ways = std::ranges::any_of(links, [&](const LinkFinding& each) {
    return each.state.link == worst.state.link.reversed();
  });
  const auto [lower, upper] = link.from.is_host() || link.to.is_spine() ? link : link.reversed();
  const std::string name = is_both_ways ? lower.name() + "-" + upper.name() : link.name();
  const size_t more = links.size() - (is_both_ways ? 2 : 1);
  add(cost, is_slow ? Cause::Kind::kSlowCable : Cause::Kind::kFault, name,
      fmt::format("{} was found {} {}{}", name, state, when,
                  more > 0 ? fmt::format("; unsound links besides: {}", more) : ""));
}

// That of the last host in the phase whose tail is longest, if that tail matters.
std::optional<int> Inquiry::straggling_rack() const {
  const auto tail_of = [](const CallTable::Phase& phase) {
    return phase.ended.last - phase.ended.half;
  };
  const CallTable::Phase& phase = *std::ranges::max_element(table_.phases, {}, tail_of);
  return is_notable(tail_of(phase)) ? std::optional(shape_.rack_of(phase.last_host)) : std::nullopt;
}

void Inquiry::look_for_starvation() {
  using enum Activity;
  const double usual_loss = quantile_of(shares_, 50, loss_of);
  const double usual_load = quantile_of(shares_, 50, load_of);
  constexpr Activity kLosses[] = {kCore, kPaused, kStolen};
  Times usual{};
  for (const Activity loss : kLosses) {
    usual[loss] = quantile_of(shares_, 50, [loss](const Times& each) { return each[loss]; });
  }
  const std::optional<int> straggler = straggling_rack();
  std::vector<size_t> starved;
  for (size_t index = 0; index < shares_.size(); ++index) {
    const Times& shares = shares_[index];
    const double load = load_of(shares);
    // Where all are short of cores their shares scatter, and less will do only for one that lagged.
    const double margin = rack_of(index) == straggler ? 1 : 1.5;
    const auto is_unusual = [&](Activity loss) {
      return shares[loss] > margin * usual[loss] + kNotable;
    };
    const bool stands_out = std::ranges::any_of(kLosses, is_unusual) ||
                            (load > kSaturated && load > usual_load + 2 * kNotable);
    if (stands_out && is_notable(scaled(accounts_[index].took, load))) starved.push_back(index);
  }
  if (!starved.empty()) name_starved(starved, usual_loss);
  if (usual_loss < 2 * kNotable && usual_load < kSaturated) return;
  add(part_of_call(usual_loss), Cause::Kind::kOverload, "",
      fmt::format(
          "most hosts were short of processor time: the median one computed for {:.0f}% "
          "of the call, and lacked a core for {:.0f}%",
          100 * quantile_of(shares_, 50, [](auto& each) { return each[Activity::kComputing]; }),
          100 * usual_loss));
}

void Inquiry::name_starved(const std::vector<size_t>& starved, double usual_loss) {
  const std::optional<int> straggler = straggling_rack();
  const size_t worst = std::ranges::max(starved, {}, [&](size_t index) {
    return load_of(shares_[index]) + (rack_of(index) == straggler ? kNotable : 0);
  });
  const auto is_in_rack = [&](size_t index) { return rack_of(index) == rack_of(worst); };
  const auto starved_in_rack = std::ranges::count_if(starved, is_in_rack);
  int in_rack = 0;
  for (size_t index = 0; index < accounts_.size(); ++index) in_rack += is_in_rack(index);
  const bool is_rack = starved_in_rack > 1 && 2 * starved_in_rack > in_rack;
  const auto others = std::ssize(starved) - (is_rack ? starved_in_rack : 1);

  const Times& shares = shares_[worst];
  const std::string host = host_name(accounts_[worst].host);
  const std::string leaf = NodeId::leaf(shape_.leaf_at(kFirstPlane, rack_of(worst))).name();
  std::string text = fmt::format(
      "{} lacked a core for {:.0f}% of the call, against the median host's {:.0f}%, and computed "
      "for {:.0f}%",
      host, 100 * loss_of(shares), 100 * usual_loss, 100 * shares[Activity::kComputing]);
  if (is_rack) {
    text = fmt::format("{} hosts under {} were starved: {}", starved_in_rack, leaf, text);
  }
  if (shares[Activity::kPaused] > kNotable) {
    text += fmt::format("; it was paused for {:.0f}%", 100 * shares[Activity::kPaused]);
  }
  if (shares[Activity::kStolen] > kNotable) {
    text += fmt::format("; the hypervisor withheld {:.0f}% of its machine",
                        100 * shares[Activity::kStolen]);
  }
  if (others > 0) text += fmt::format("; {} other hosts were starved less", others);
  // Hosts that stall also make sound links look bad, so this comes before what is said of those.
  add(std::max(lost_, scaled(accounts_[worst].took, loss_of(shares))) + Duration(1),
      is_rack ? Cause::Kind::kStarvedRack : Cause::Kind::kStarvedHost, is_rack ? leaf : host, text);
}

void Inquiry::look_for_competition() {
  const CallAccount* most_shared = nullptr;
  Duration longest{};
  int hosts = 0;
  for (size_t index = 0; index < accounts_.size(); ++index) {
    const CallAccount& account = accounts_[index];
    const Duration time = std::max(scaled(account.took, shares_[index][Activity::kOtherJobs]),
                                   account.receiving_for_others);
    if (!account.rival_group || !is_notable(time)) continue;
    ++hosts;
    if (time > longest) std::tie(most_shared, longest) = std::pair(&account, time);
  }
  if (most_shared == nullptr) return;
  // A job's groups overlap by design, as its calls do.
  if (!table_.job.empty() && most_shared->rival_job == table_.job) {
    lost_ -= scaled(longest, kSoundSlowdown);
    return;
  }
  const std::string rival = most_shared->rival_job.empty()
                                ? fmt::format("group {:016x}", most_shared->rival_group.value_or(0))
                                : most_shared->rival_job;
  add(longest, Cause::Kind::kCompetingJob, rival,
      fmt::format("{} competed for the ports of {} hosts, and filled those of {} for {}", rival,
                  hosts, host_name(most_shared->host), in_words(longest)));
}

// A call may be over before probes have timed the cable.
void Inquiry::look_for_slow_sender() {
  const auto held_up = [](const Times& shares) {
    return shares[Activity::kHost] - load_of(shares);
  };
  const auto worst = std::ranges::max_element(shares_, {}, held_up);
  if (held_up(*worst) < std::max(quantile_of(shares_, 50, held_up), 0.0) + 2 * kNotable) return;
  const CallAccount& account = accounts_[worst - shares_.begin()];
  if (!is_notable(scaled(account.took, held_up(*worst)))) return;
  const std::string host = host_name(account.host);
  const double sending = (*worst)[Activity::kSending];
  add(lost_, Cause::Kind::kSlowCable, host,
      fmt::format("{} sent at {:.0f}% of its ports' rate, though it had data and a free processor",
                  host, 100 * sending / (sending + (*worst)[Activity::kHost])));
}

// One sender's full window may be due to any link on its way. Those of several share only the last.
void Inquiry::look_for_slow_receiver() {
  std::map<HostId, Duration> by_peer;
  std::map<HostId, std::set<HostId>> senders;
  Duration all{};
  for (const CallAccount& account : accounts_) {
    for (const auto& [peer, activity, time] : account.waits) {
      if (activity != Activity::kWindow && activity != Activity::kPacer) continue;
      all += time;
      by_peer[peer] += time;
      senders[peer].insert(account.host);
    }
  }
  if (by_peer.empty()) return;
  const auto [peer, time] =
      *std::ranges::max_element(by_peer, {}, &std::pair<const HostId, Duration>::second);
  if (senders[peer].size() < 2 || time < all * 2 / 3 || !is_notable(time)) return;
  // Senders also wait for a host whose ports are full.
  const auto own = std::ranges::find(accounts_, peer, &CallAccount::host);
  if (own == accounts_.end() || scaled(own->limit, kPromisedSlowdown) > own->took) return;
  add(lost_, Cause::Kind::kSlowCable, host_name(peer),
      fmt::format("data reached {} slowly: {} hosts waited for their windows to it, which is "
                  "{:.0f}% of all such waits",
                  host_name(peer), senders[peer].size(), 100 * ratio(time, all)));
}

void Inquiry::admit_ignorance() {
  if (!table_.error.empty()) return add(0s, Cause::Kind::kFault, "", table_.error);
  if (lost_ <= 0s || !is_slow(table_)) return;
  const auto waits = std::span(table_.shares)
                         .first(static_cast<size_t>(Activity::kComputing))
                         .subspan(static_cast<size_t>(Activity::kHost));
  const auto most = std::ranges::max_element(waits);
  add(0s, Cause::Kind::kUnknown, "",
      fmt::format("no host or link stands out; ports spent {:.0f}% of the time {}", 100 * *most,
                  describe(static_cast<Activity>(&*most - table_.shares.data()))));
}

}  // namespace

std::string_view name_of(Cause::Kind kind) {
  constexpr std::string_view kNames[] = {"late_rank", "starved_host",  "starved_rack", "slow_cable",
                                         "fault",     "competing_job", "overload",     "unknown"};
  return kNames[static_cast<size_t>(kind)];
}

bool is_slow(const CallTable& table) {
  return time_lost_beyond(table, table.limit, kPromisedSlowdown, kRoundTripsOfAnyPlan) > 0s;
}

std::vector<Cause> find_causes(std::span<const CallAccount> accounts, const CallTable& table,
                               const Shape& shape) {
  return Inquiry(accounts, table, shape).find();
}

}  // namespace weft
