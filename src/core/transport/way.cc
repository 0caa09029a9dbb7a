#include "core/transport/way.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace weft {
namespace {

// A stream's first references come this many times as often, to give it a base in one round trip.
constexpr int kExtraReferencesAtFirst = 4;

// However slow the stream. Clocks drift apart by a thousandth of a round trip in this time.
constexpr int kRoundTripsBetweenReferences = 64;

constexpr int kMostReferenceStretch = 4;
constexpr int kReferenceStretchInTurns = 16;

// Lasting congestion would hide a lossy link for good, so one drop in this many is reported as a
// possible fault all the same. Probes pass the queues, and cannot mistake one for the other.
constexpr int kDropsPerLongShot = 32;

constexpr int kBurstsInWindow = 4;

// Runs are shortened so that even a small block is spread over this many paths.
constexpr uint64_t kFewestRunsInRange = 4;

// So many senders meet at a receiver when the rounds of a collective overlap. That is soon over,
// and says nothing of the receiver's neighbours.
constexpr int kMostStragglers = 4;

// So many may wait there before one is taken for lost.
constexpr int kPacketsAtASlowCable = 4;

// A plane is silent after so many losses with no arrival between them.
constexpr int kLossesForSilence = 8;

// It is scouted after this part of the time for which it has been silent, if that is the longer
// wait.
constexpr int kScoutsPerSilence = 8;

// A link that takes longer over a packet than this many times the usual is failed as too slow.
constexpr int kSlowestUsableLink = 10;

// Those of a hashed path are rare. With so many slots behind it, a scout's stream will hardly end
// before its receipt, so its loss counts for as much as a repeated one's.
constexpr uint64_t kSlotsThatOutlastAScout = 16;

constexpr int kHopsOfAHashedPath = 6;  // As in three tiers.

// Long waits for scouts take no more than one part in so many of the time.
constexpr int kPausesPerLongWait = 16;

}  // namespace

Way::Way(Context& context, const Request& request, HostId peer, Port port, Instant now)
    : context_(context),
      request_(request),
      peer_(peer),
      port_(port),
      steering_(context.steering.in(port)),
      table_(context.steering.paths(port)),
      paths_(table_.to_host(peer)),
      destination_(context.congestion.destination(peer, port, paths_ != nullptr)),
      share_(destination_.shares.try_emplace(Claim::of(request), 1).first->second),
      echoed_at_(now) {}

void Way::start_by_ticket(Instant now) {
  if (destination_.window.is_idle() && is_reference_stale(now)) {
    context_.congestion.start_measuring(destination_);
  }
}

void Way::restart() {
  charge_windows(0);
  scouted_since_.clear();
  has_scouted_plane_ = false;
  missed_on_.clear();
  // Where messages are dear, a new base would be a fifth of what a small operation costs.
  const bool are_dear =
      context_.driver.packets_per_message > 1 || context_.spares_packets(request_);
  const bool keeps_base = are_dear && !is_reference_stale(context_.arrived_at);
  if (destination_.window.is_idle() && !keeps_base) {
    context_.congestion.start_measuring(destination_);
  }
}

int Way::admit(Instant now, Instant& paced_until) {
  if (!std::exchange(is_sending_, true) && destination_.window.is_idle()) {
    destination_.window.start_among(contenders(), context_.random, now);
  }
  if (const Instant opens_at = std::max({windows_open_at(), share_opens_at(), held_until_});
      opens_at > now) {
    paced_until = std::min(paced_until, opens_at);
    return 0;
  }
  if (const Instant opens_at = context_.congestion.pacer(port_).opens_at();
      paths_ != nullptr && opens_at > context_.start) {
    paced_until = std::min(paced_until, opens_at);
    return 0;
  }
  return context_.driver.burst_length > 1 ? burst_length() : 1;
}

// A burst stays a small part of the windows and of a round trip, so that they work as they do
// packet by packet.
int Way::burst_length() const {
  const double paced = paths_ != nullptr ? context_.congestion.pacer(port_).rate() : 1;
  const double in_round_trip =
      std::min<double>(paced, share_) * ratio(context_.timing.feedback, context_.timing.packet);
  const Congestion::Room room = context_.congestion.room(destination_);
  const int longest =
      std::clamp(std::min(room.window, static_cast<int>(in_round_trip)) / kBurstsInWindow, 1,
                 context_.driver.burst_length);
  // Part of a run costs the processor as much as a whole one, and acknowledgements are on the way.
  const int run = std::min(longest, context_.driver.run_length);
  if (room.at_last_hop < run) return 0;
  return std::min(std::min(longest, room.at_last_hop) / run * run, room.on_the_way);
}

// The receiver counts the senders to its own link. But its neighbours may have as many, and all of
// them share the links into its leaf, which may be fewer than its hosts.
int Way::contenders() const {
  const int at_last_hop = destination_.contenders;
  if (paths_ == nullptr || at_last_hop <= kMostStragglers) return at_last_hop;
  // In whole links, since every change of the count starts the window afresh.
  const double links = std::max(std::round(paths_->open_links()), 1.0);
  const double receivers =
      context_.timing.census.hosts_on_leaf * request_.schedule.part_between_racks;
  return static_cast<int>(at_last_hop * std::max(receivers / links, 1.0));
}

// Worked out afresh each time, since a wait of seconds must not outlast the share that caused it.
Instant Way::share_opens_at() const {
  if (share_ >= 1 || share_used_at_ == Instant::min()) return Instant::min();
  return share_used_at_ + scaled(context_.timing.packet, 1.0 / share_);
}

void Way::send(Burst& burst, const Slots& slots, Instant now) {
  const int packets = burst.size();
  burst.first().wants_ack =
      slots.are_repeats || destination_.window.is_small() || asks_for_room(packets);
  table_.address(burst.first(), peer_, paths_ != nullptr ? choose_path(slots, now) : kNoPath);
  if (paths_ != nullptr && packets > 1) {
    const int length = run_length(slots);
    for (int first = length; first < packets; first += length) {
      const PathId path = choose_path(slots, now);
      burst.begin_run({first, path, paths_->segments_to(peer_, path)});
    }
  }

  destination_.uses_every_path = paths_ != nullptr && !paths_->has_spares();
  context_.congestion.add_in_flight(destination_, packets - 1);
  context_.congestion.packet_sent(destination_, context_.random, now);
  if (paths_ != nullptr) pace(burst.payload_bytes());
  destination_.packets_until_reference -= packets;
  charged_ += packets;
  if (share_ >= 1) return;
  // A sender that wakes late may make up for a little of it.
  share_used_at_ = std::max(share_opens_at(), now - context_.timing.ack_delay) +
                   scaled(context_.timing.packet, (packets - 1.0) / share_);
}

// Whether so many more packets leave the sender unable to wait for its receiver's own time.
bool Way::asks_for_room(int packets) {
  const int in_flight = destination_.window.in_flight() + packets;
  if (paths_ != nullptr || !context_.spares_packets(request_)) {
    return in_flight >= destination_.receive_window;
  }
  // See AckNeed::kLater. Were every remnant of a window to ask, remnants would never join again.
  const int window = std::min(destination_.window.packets(), destination_.receive_window);
  int& unasked = destination_.packets_unasked;
  unasked = std::min(unasked + packets, in_flight);
  if (in_flight < window || 2 * unasked < window) return false;
  unasked = 0;
  return true;
}

int Way::run_length(const Slots& slots) const {
  const uint64_t fitting = slots.range_bytes / context_.slot_bytes / kFewestRunsInRange;
  // A short range that has the uplinks to itself waits for nothing but the cost of its messages.
  const int in_message = context_.driver.packets_per_message;
  if (std::cmp_less(fitting, in_message) && context_.congestion.in_fabric(port_) == charged_ &&
      charged_ < static_cast<int>(kFewestRunsInRange) * in_message) {
    return in_message;
  }
  return static_cast<int>(std::clamp<uint64_t>(fitting, 1, context_.driver.run_length));
}

PathId Way::choose_path(const Slots& slots, Instant now) {
  // The paths in use may be dead and not yet labelled, if their prober is slow or cut off.
  if (slots.are_repeats && now - slots.moved_at > request_.timeout / kWaitsPerTimeout) {
    if (const std::optional<PathId> spare = paths_->choose_spare()) return *spare;
  }
  // Hashed paths are not probed, so any number of those in use may be dead. A stream waits for its
  // repeats, which therefore take the path that has delivered last.
  const PathId last = destination_.delivered_by;
  if (slots.are_repeats && context_.settings.shape.is_hashed() && paths_->contains(last)) {
    return last;
  }
  return paths_->choose_for_data(peer_, context_.start);
}

void Way::pace(int bytes) {
  if (context_.settings.rate_is_nominal) return;  // There is no rate to take a share of.
  Pacer& pacer = context_.congestion.pacer(port_);
  PathRoom room = paths_->room();
  // Runs wait for one another in their own host, which makes equal paths look unequal.
  if (context_.driver.run_length > 1) room.evenness = 1;
  room.last_hop = context_.timing.last_hop_share;
  if (room.share < std::exchange(destination_.fair_share, room.share)) pacer.forget();
  const double length = static_cast<double>(bytes) / static_cast<double>(context_.slot_bytes);
  pacer.packet_sent(length, room, context_.start);
}

void Way::address_urgent(Packet& packet) {
  const PathId path = paths_ != nullptr ? paths_->choose_for_reference() : kNoPath;
  table_.address(packet, peer_, path);
}

// A crawling path is suspended or failed for its long queue, so all paths in use may be ones that
// pass only small packets. That queue does not hold up the priority class. A path that has failed
// since it last delivered, or that delivered with no queue, is more likely dead or lossy. It gets
// no data while another has not failed.
void Way::address_urgent_by(Packet& packet, std::optional<PathId> wanted) {
  const PathId path = wanted.value_or(destination_.delivered_by);
  if (paths_ == nullptr || !paths_->contains(path) || paths_->is_drained(path)) {
    return address_urgent(packet);
  }
  // A drained path outranks a failed one, and a search will find whether it delivers.
  const auto is_in_reserve = [this](PathId id) {
    return paths_->is_drained(id) && !paths_->is_failed(id);
  };
  const bool may_have_failed =
      paths_->uses_failed_paths() ||
      (path == destination_.delivered_by && destination_.crawls_though_failed &&
       std::ranges::none_of(paths_->ids(), is_in_reserve));
  if (paths_->is_failed(path) && !may_have_failed) return address_urgent(packet);
  table_.address(packet, peer_, path);
}

bool Way::is_reference_stale(Instant now) const {
  return now - kRoundTripsBetweenReferences * context_.timing.feedback >
         destination_.reference_sent_at;
}

// A reference costs a processor as much as a whole burst of data. Within a rack it has no lengths
// of paths to teach, and follows only the clocks' drift.
int Way::reference_stretch() const {
  const DriverState& driver = context_.driver;
  if (paths_ == nullptr && driver.receive_capacity > 0) {
    return context_.spares_packets(request_) ? kReferenceStretchInTurns : kMostReferenceStretch;
  }
  return std::min(driver.burst_length, kMostReferenceStretch);
}

bool Way::take_measuring_packet(Packet& packet, uint64_t slots_unsent, Instant now) {
  // On a slow link a scout is due at every turn, so data must follow each.
  if (std::exchange(has_just_scouted_, false)) return false;
  if (destination_.packets_until_reference <= 0 || is_reference_stale(now)) {
    const int spacing =
        static_cast<int>(context_.settings.tuning.reference_every) * reference_stretch();
    destination_.packets_until_reference =
        destination_.delays.is_settled() ? spacing : spacing / kExtraReferencesAtFirst;
    destination_.reference_sent_at = now;
    packet.kind = PacketKind::kReference;
    address_urgent(packet);
    return true;
  }
  if (paths_ == nullptr) return false;
  if (const std::optional<PathId> path = paths_->take_scout(now)) {
    if (paths_->is_suspended(*path)) scouted_since_.try_emplace(*path, now);
    packet.kind = PacketKind::kScout;
    // No probe will find a hashed path's wrong MTU.
    if (paths_->path(*path).is_hashed()) {
      packet.pad_to(static_cast<uint16_t>(context_.slot_bytes));
      wait_for_scout(*path, slots_unsent, now);
      if (slots_unsent >= kSlotsThatOutlastAScout) missed_on_.insert(*path);
    }
    table_.address(packet, peer_, *path);
  } else if (const std::optional<PathId> again = paths_->take_retry()) {
    scouted_since_.try_emplace(*again, now);
    packet = make_search_scout(*again, PathSearch::kFull, context_.start);
    wait_for_scout(*again, slots_unsent, now);
  } else {
    return false;
  }
  return has_just_scouted_ = true;
}

std::vector<Packet> Way::take_round_of_search(Duration pause, Instant now) {
  if (paths_ == nullptr || paths_->ids().size() < 2 || now - pause < destination_.searched_at) {
    return {};
  }
  destination_.searched_at = now;
  if (!search_) search_.emplace();
  std::vector<Packet> scouts;
  for (const PathId path : paths_->ids()) {
    scouts.push_back(make_search_scout(path, search_->size_for(path), now));
  }
  return scouts;
}

Packet Way::make_search_scout(PathId path, PathSearch::Size size, Instant now) const {
  Packet scout{.kind = PacketKind::kScout, .attempt = size, .sent_at = Timestamp::of(now)};
  if (size == PathSearch::kFull) scout.pad_to(static_cast<uint16_t>(context_.slot_bytes));
  table_.address(scout, peer_, path);
  return scout;
}

// Each hop stores a full-size scout whole. A small packet would pass it, and end the stream that it
// needs. While data has only failed paths, it is worth waiting for a path that is slow, and now and
// then for one that delays packets.
void Way::wait_for_scout(PathId path, uint64_t slots_unsent, Instant now) {
  const Timing& timing = context_.timing;
  const bool is_urgent = paths_->uses_failed_paths();
  const Path& route = paths_->path(path);
  const int hops = route.is_hashed() ? kHopsOfAHashedPath : static_cast<int>(route.length()) + 1;
  Duration wait = (hops + (is_urgent ? kSlowestUsableLink : 0)) * timing.packet;
  const Duration delay = PathSearch::least_patience(timing);
  const bool allows_delay =
      is_urgent && now - kPausesPerLongWait * delay > destination_.waited_for_scout_at;
  if (allows_delay) wait += delay;
  if (std::cmp_greater_equal(slots_unsent, wait / timing.packet)) return;
  held_until_ = context_.start + wait;
  if (allows_delay) destination_.waited_for_scout_at = now;
}

void Way::learn(const Ack& ack, const Outcome& outcome, Instant now) {
  // An acknowledgement speaks for all of its host's ports, so gossip tells which of several is
  // slow.
  const double cable_share = context_.steering.size() > 1 ? table_.cable_share(peer_) : 1;
  destination_.contenders = static_cast<int>(std::max<int>(ack.contenders, 1) / cable_share);
  destination_.is_crowded = (ack.busy_ports >> port_ & 1) != 0 && ack.contenders > 1;
  destination_.receive_window = ack.window > 0 ? ack.window : INT_MAX;
  destination_.receive_wait =
      context_.timing.configured_round_trip() * ack.wait / Ack::kWaitsInRoundTrip;
  destination_.has_overflowed = ack.has_overflowed;
  share_ = ack.share * static_cast<float>(cable_share);
  if (Planes& planes = context_.steering; planes.size() > 1) {
    destination_.part_of_planes =
        static_cast<float>(planes.rank(peer_).best.count()) / static_cast<float>(planes.size());
  }
  if (is_sending_ && !ack.receipts.empty()) destination_.window.follow_contenders(contenders());
  if (outcome.has_data_arrived) note_missing_scouts(now);
  if (outcome.delivered > 0) {
    context_.congestion.learn_delivered(destination_, outcome.delivered, context_.arrived_at);
  }
  for (const Receipt& receipt : ack.receipts) {
    if (!is_of_wrapped_reference(receipt, ack, now)) {
      learn_receipt(receipt, outcome.stalled_since, now);
    }
  }
  if (ack.echo) learn_round_trip(ack, now);
}

// Data has arrived, which shows that the receiver would have answered.
void Way::note_missing_scouts(Instant now) {
  // If no path of this plane reaches the peer, that is reported once, and not of each path.
  if (silent_since() != kNever) scouted_since_.clear();
  for (const auto& [path, since] : scouted_since_) {
    if (!paths_->contains(path)) continue;
    paths_->note_missing_scout(path, !missed_on_.insert(path).second, since);
    context_.silence_checks.watch(port_, peer_, path, now);
  }
  scouted_since_.clear();
  if (!missed_on_.empty()) {
    std::erase_if(missed_on_, [&](PathId each) {
      return each != kNoPath && !paths_->extend_silence(each, now);
    });
  }
  if (std::exchange(has_scouted_plane_, false) && silent_since() != kNever) {
    table_.note_missing_scout(peer_, !missed_on_.insert(kNoPath).second, now);
    context_.silence_checks.watch(port_, peer_, kNoPath, now);
  }
}

void Way::learn_receipt(const Receipt& receipt, Instant stalled_since, Instant now) {
  if (receipt.of == Receipt::Of::kTailProbe) return;
  if (paths_ != nullptr && !paths_->contains(receipt.path)) return;
  if (receipt.of == Receipt::Of::kData ||
      (receipt.of == Receipt::Of::kScout && receipt.attempt == PathSearch::kFull)) {
    destination_.lost_in_a_row = 0;
    if (std::exchange(destination_.silent_since, kNever) != kNever) {
      table_.end_silence(peer_, kNoPath);
    }
  }
  if (receipt.of == Receipt::Of::kData && paths_ != nullptr) {
    destination_.delivered_by = receipt.path;
  }
  if (receipt.of == Receipt::Of::kScout) {
    if (paths_ != nullptr) paths_->end_silence(receipt.path);
    if (receipt.attempt > 0) return learn_search_scout(receipt, now - stalled_since);
  }
  const Duration extra_length = paths_ != nullptr ? paths_->extra_length(receipt.path) : Duration();
  if (receipt.of == Receipt::Of::kReference) return learn_reference(receipt, extra_length);
  DelayMeter& delays = destination_.delays;
  if (!delays.has_base()) return;

  const Duration delay = delays.queueing_delay(receipt.one_way_delay, extra_length);
  const Duration jump = delay - delays.latest_delay();
  // A copy may be a replay of any age, and must not pass for a queue that all paths share.
  if (receipt.of == Receipt::Of::kData) {
    destination_.crawls_though_failed =
        delay > context_.timing.round_trip && paths_ != nullptr && paths_->is_failed(receipt.path);
    context_.congestion.learn_delay(destination_, std::max(delay, Duration()), receipt.count, now);
  }
  const PathSample sample{receipt.path,
                          delay,
                          delay - delays.mean_delay(),
                          receipt.of == Receipt::Of::kScout,
                          context_.timing.round_trip + delays.mean_delay(),
                          jump,
                          receipt.count};
  if (paths_ != nullptr && paths_->learn(sample, now)) {
    steering_.report_delay(peer_, sample.path, now);
  }
}

void Way::learn_search_scout(const Receipt& receipt, Duration stalled_for) {
  if (paths_ == nullptr) return;
  const auto size = receipt.attempt == PathSearch::kFull ? PathSearch::kFull : PathSearch::kSmall;
  if (!search_) {
    if (size == PathSearch::kFull) paths_->take_back(receipt.path);
    return;
  }
  search_->scout_arrived(receipt.path, size);
  // Probes have the whole link. A lane's round trip grows with the number of lanes.
  const Duration round_trip = Timing(context_.settings).configured_round_trip();
  const bool may_take_failed = stalled_for > kRoundTripsForVerdicts * round_trip;
  const std::vector<PathId> best = search_->best_paths(*paths_, may_take_failed);
  if (!best.empty()) paths_->keep_to(best);
}

void Way::learn_reference(const Receipt& receipt, Duration extra_length) {
  if (context_.settings.shape.is_hashed()) return;  // It may have queued: see learn_round_trip().
  const bool was_settled = destination_.delays.is_settled();
  const Duration error = destination_.delays.add_reference(receipt.one_way_delay, extra_length);
  if (was_settled) context_.congestion.learn_noise(error);
  if (paths_ != nullptr && was_settled) paths_->correct_length(receipt.path, error);
}

// Only an echo of a later reference than the last counts. Any other is of a repeated or replayed
// packet, and would say that the round trip is as long as that packet is old.
void Way::learn_round_trip(const Ack& ack, Instant now) {
  Duration sample = Timestamp::of(now).since(*ack.echo);
  if (now - sample <= echoed_at_ + Timestamp::kUnit || sample <= 0s) return;
  echoed_at_ = now - sample;
  if (context_.settings.shape.is_hashed()) {
    const std::optional<Timestamp> one_way_delay = delay_of_last_reference(ack);
    if (!one_way_delay) return;
    sample = destination_.delays.add_queued_reference(*one_way_delay, sample, now);
  }
  context_.congestion.learn_round_trip(destination_, sample);
}

// Delays are measured only while data arrives, so one that was long stays long once all that is in
// flight has been lost. Waiting for such a queue must not use up much of the timeout, nor of that
// of another stream in the same windows: beyond two buffers' worth, asking again is the quicker
// way.
Duration Way::allowance_for(Duration queueing_delay) const {
  return std::clamp(2 * queueing_delay, Duration(),
                    std::min(request_.timeout / kWaitsPerTimeout, 2 * context_.timing.full_queue));
}

Duration Way::allowance_on(PathId path) const {
  const Timing& timing = context_.timing;
  // Another path may be empty. Beyond one buffer's worth, sending again is the quicker way.
  Duration queue = paths_ != nullptr ? allowance_for(paths_->queueing_delay(path)) : Duration();
  if (context_.steering.size() == 1) return timing.reordering + std::min(queue, timing.full_queue);

  // Packets in other planes share neither the last hop's queue nor a slow cable at either end.
  queue = std::max(queue, queueing_allowance());
  const double slowness = 1 / steering_.own_cable_share() + 1 / table_.cable_share(peer_) - 2;
  return timing.reordering + std::min(queue, timing.full_queue) +
         scaled(timing.packet, kPacketsAtASlowCable * slowness);
}

void Way::count_towards_silence(int packets, Instant now) {
  if (destination_.silent_since != kNever) return;
  if (destination_.lost_in_a_row == 0) destination_.losing_since = now;
  destination_.lost_in_a_row += packets;
  // A small window could take a whole timeout to lose that many.
  const bool has_lasted = now - destination_.losing_since > request_.timeout / kWaitsPerTimeout;
  if (!has_lasted && destination_.lost_in_a_row < kLossesForSilence * context_.driver.run_length) {
    return;
  }
  destination_.silent_since = now;
  destination_.scouted_at = Instant::min();
  // The packets may only be queued for a slow cable, which as many again would swamp again.
  destination_.window.halve();
}

Instant Way::scout_due_at() const {
  const Instant last = destination_.scouted_at;
  if (last == Instant::min()) return last;
  const Duration pause =
      std::min((last - silent_since()) / kScoutsPerSilence, context_.timing.idle_check);
  return last + std::max(pause, context_.timing.probe_return);
}

// Without data, only these keep the probers looking for the fault.
Packet Way::take_scout(Instant now) {
  const PathId path = paths_ != nullptr ? paths_->choose_for_reference() : path_within_rack(port_);
  if (std::exchange(destination_.scouted_at, now) != Instant::min()) {
    steering_.report_delay(peer_, path_within_rack(port_), now);
    steering_.report_delay(peer_, path, now);
  }
  has_scouted_plane_ = true;
  return make_search_scout(path, PathSearch::kFull, context_.start);
}

// A loss among long delays is congestion, and one among short delays is a fault.
void Way::learn_loss(const Scoreboard::Loss& loss, Instant now) {
  context_.lost_at = now;
  if (context_.settings.shape.is_hashed() && destination_.delivered_by == loss.path) {
    destination_.delivered_by = kNoPath;
  }
  if (context_.steering.size() > 1 && loss.overdue > Duration()) {
    count_towards_silence(loss.packets, now);
  }
  if (destination_.has_overflowed) {
    context_.counters.dropped_packets += loss.packets;
    return destination_.window.shrink_for_drop(loss.packets);
  }
  const PathId path = loss.path;
  const bool is_overdue = loss.overdue > Duration();
  const bool all_are_long = context_.congestion.is_congested(destination_);
  if (paths_ != nullptr && is_overdue && !all_are_long) paths_->suspend(path, now);
  if (all_are_long ||
      (paths_ != nullptr && paths_->queueing_delay(path) > context_.timing.full_queue / 2)) {
    context_.counters.dropped_packets += loss.packets;
    ++context_.dropped_runs;
    context_.congestion.learn_drop(destination_, loss.packets);
    if (paths_ != nullptr &&
        paths_->learn_drop(path, destination_.delays.mean_delay(), all_are_long, now)) {
      // A packet that is only overdue may still be in a slow link's queue.
      if (!is_overdue) steering_.report_overflow(peer_, path, now);
    }
    if (destination_.is_crowded || context_.dropped_runs % kDropsPerLongShot != 0) {
      return steering_.report_delay(peer_, path, now);
    }
    steering_.report_drop(peer_, path, now);
  } else if (is_overdue && paths_ != nullptr && paths_->is_slow(path)) {
    // It is most likely still on its way, and probes would only make the link slower.
    steering_.report_delay(peer_, path, now);
  } else {
    context_.counters.lost_packets += loss.packets;
    if (paths_ != nullptr) paths_->replace(path, now);
    steering_.report_loss(peer_, path, now);
  }
}

void Way::charge_windows(int packets) {
  context_.congestion.add_in_flight(destination_, packets - std::exchange(charged_, packets));
}

// A path that loses most packets is often labelled blackholed.
bool Way::may_lose_open(PathId path, Instant sent_at) const {
  return sent_at - request_.timeout < destination_.lost_open_at ||
         (paths_ != nullptr && paths_->loses_packets(path));
}

}  // namespace weft
