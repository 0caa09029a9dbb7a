#include "lab/sim/simulated_host.h"

namespace weft::sim {
namespace {

constexpr Date kFirstDate = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

// A smaller fabric stays in the cache, and a host with few arrivals uses little of its state.
constexpr int kFewestHostsToPrefetch = 128;
constexpr size_t kFewestArrivalsToPrefetch = 8;

}  // namespace

SimulatedHost::SimulatedHost(const Context& context, NodeId self, NodeGroup& group)
    : SimulatedNode(context, self, group),
      unhandled_(context.delays.host_jitter, mix(mix(context.seed, kJitterStream), self.bits())),
      disk_(context.disks),
      applications_(context, self.index(), clock_, disk_, group.endings) {
  clock_ = NodeClock(Random(mix(mix(context.seed, kClockStream), self.bits())));
  if (context.watcher == nullptr) return;
  disk_.watch_renames([this](const MemoryDisk::Renaming& renaming) {
    context_.watcher->file_renamed(self_.index(), renaming, now_);
  });
}

Instant SimulatedHost::advance(Arrivals arrivals, Instant end) {
  for (const ArrivalSorter::Entry& entry : arrivals) {
    const Packet& packet = entry.arrival->packet;
    if (packet.kind == PacketKind::kAck) fetch_ahead(packet.payload.data(), packet.length);
  }
  prefetch_for(arrivals);
  auto arrival = arrivals.begin();
  if (unhandled_.has_jitter()) {
    for (; arrival != arrivals.end(); ++arrival) unhandled_.push(std::move(*arrival->arrival));
  }
  while (true) {
    const Instant next_arrival = arrival == arrivals.end() ? unhandled_.next_time() : arrival->time;
    const Instant next = std::min({next_arrival, next_action(), next_work()});
    if (next >= end) return next;
    now_ = std::max(now_, next);
    while (next_action() <= now_) run_next_action();
    for (; arrival != arrivals.end() && arrival->time <= now_; ++arrival) handle(*arrival->arrival);
    while (unhandled_.next_time() <= now_) {
      Arrival late = unhandled_.pop();
      handle(late);
    }
    if (is_running()) work();
  }
}

// In a large fabric each stream has about one packet in a window, and it would meet dozens of cache
// misses, one after another. See journal/the-target-to-its-end.md.
void SimulatedHost::prefetch_for(Arrivals arrivals) {
  if (!host_ || context_.settings.shape.hosts() < kFewestHostsToPrefetch) return;
  if (arrivals.size() < kFewestArrivalsToPrefetch) return;
  thread_local Prefetcher prefetcher;
  thread_local std::vector<const Packet*> packets;
  packets.clear();
  for (const ArrivalSorter::Entry& entry : arrivals) packets.push_back(&entry.arrival->packet);
  host_->prefetch(prefetcher, packets);
  prefetcher.run();
}

void SimulatedHost::handle(Arrival& arrival) {
  if (takes_packets(ring_.is_used())) {
    receive(arrival);
  } else {
    hold(arrival);
  }
}

Instant SimulatedHost::next_send(Port port) const {
  return std::max(links_.port(port).free_at(), ring_.next_send());
}

Instant SimulatedHost::next_work() const {
  Instant next = deadline_;
  for (Port port = 0; port < context_.settings.shape.planes; ++port) {
    if (may_have_packet_[port]) next = std::min(next, next_send(port));
  }
  return next;
}

Instant SimulatedHost::next_light_change() const {
  const Instant change = links_.next_light_change();
  return change == kNever ? kNever : change + context_.delays.down_notice;
}

void SimulatedHost::offer(Port port) {
  Burst burst;
  const Instant now = own_now();
  may_have_packet_[port] = host_->transmit(port, now, now, burst);
  if (may_have_packet_[port]) {
    packets_sent_[static_cast<size_t>(burst.first().kind)] += burst.size();
    burst.give_each_packet([&](Packet&& packet) {
      if (context_.hashed) {
        if (packet.destination == self_) return loop_back(packet);
        context_.hashed->enter(packet);
      }
      if (ring_.is_used()) ring_.note_sent(port, packet, now_);
      send(port, std::move(packet), std::max(now_, links_.port(port).free_at()));
    });
  }
}

// As a kernel does with a packet for its own address, whatever the state of the cable.
void SimulatedHost::loop_back(const Packet& packet) {
  at(now_ + context_.delays.host_delay, [this, packet = packet.with_own_payload()] {
    if (!is_running()) return;
    const weft::Arrival arrival{own_now(), packet};
    host_->receive(kFirstPlane, {&arrival, 1}, arrival.time);
  });
}

void SimulatedHost::work() {
  if (ring_.next_poll() <= now_) poll_ring();
  if (ring_.is_catching_up()) {
    may_have_packet_.reset();
    deadline_ = ring_.next_poll();
    return;
  }
  while (next_light_change() <= now_) {
    const auto change = links_.take_light_change(now_ - context_.delays.down_notice);
    if (!change || change->lit) continue;
    host_->note_darkness(context_.settings.shape.plane_of(change->link), own_now());
  }
  if (late_lanes_.deadline() <= now_) late_lanes_.expire(own_now());
  if (deadline_ <= now_) expire(*host_);
  may_have_packet_.set();
  const int ports = context_.settings.shape.planes;
  for (int first = ring_.next_turn(), turn = first; turn < first + ports; ++turn) {
    const auto port = static_cast<Port>(turn % ports);
    if (next_send(port) <= now_) offer(port);
  }
  while (const auto completion = tell_others_of_death_ ? std::nullopt : host_->take_completion()) {
    WEFT_CHECK(!late_lanes_.has_slice_of(completion->id));  // Its memory is about to be used again.
    if (completion->superseded_by) {
      if (resends_) {
        resends_->forget(self_.index(), completion->id.group, folded(completion->id.sequence));
      }
      ++replans_;
      applications_.replan(completion->id, *completion->superseded_by, *host_, now_);
      may_have_packet_.set();
    } else {
      applications_.complete(*completion, now_);
      if (applications_.has_unsubmitted()) may_have_packet_.set();
      applications_.submit_to(*host_, now_);
    }
  }
  while (const auto completion = host_->files().take_completion()) {
    applications_.complete(*completion, now_);
  }
  if (!tell_others_of_death_) voters_.take_outcomes(*host_, now_);
  send_control_from(*host_);
  deadline_ = std::min(
      {deadline_of(*host_), ring_.next_poll(), late_lanes_.deadline(), next_light_change()});
}

void SimulatedHost::poll_ring() {
  tell_driver_state();
  ring_.poll(now_, [this](Port port, std::span<const weft::Arrival> batch) {
    host_->receive(port, batch, own_now());
  });
  processor().computing += ring_.take_time_spent();
}

void SimulatedHost::tell_driver_state() {
  const SimulatedDriver& driver = context_.delays.driver;
  host_->set_driver_state({.burst_length = driver.burst_length,
                           .run_length = driver.run_length,
                           .packets_per_message = driver.run_length,
                           .receive_capacity = ring_.is_used() ? driver.receive_ring : 0,
                           .has_overflowed = ring_.take_overflow()},
                          own_now());
}

void SimulatedHost::receive(Arrival& arrival) {
  if (!accept(arrival.packet)) return;
  const weft::Arrival& accepted = arrival;
  const Instant now = arrival.time = own_now();  // Its adapter has no clock of its own.
  if (ring_.is_used()) return ring_.push(std::move(arrival), now_);
  host_->receive(arrival.ingress, {&accepted, 1}, now);
}

void SimulatedHost::receive_control(const ControlMessage& message) {
  host_->receive_control(message, own_now());
}

void SimulatedHost::begin(std::shared_ptr<const Task> task) {
  applications_.add(std::move(task), now_);
  hand_in();
}

void SimulatedHost::hand_in() {
  if (is_running()) {
    runs_again();
  } else {
    wait_for_daemon();
  }
}

void SimulatedHost::wait_for_daemon() {
  if (is_running()) return;
  const Instant voters_again = voters_.give_up(away_since_, now_);
  const Instant again = std::min(applications_.give_up(away_since_, now_), voters_again);
  if (again != kNever) at(again, [this] { wait_for_daemon(); });
}

void SimulatedHost::will_stop_running() {
  may_have_packet_.reset();
  deadline_ = kNever;
  away_since_ = now_;
  was_stopped_ = true;
  at(now_, [this] { wait_for_daemon(); });
}

void SimulatedHost::runs_again() {
  if (std::exchange(was_stopped_, false)) processor().without_core += now_ - away_since_;
  voters_.submit_to(*host_, now_);
  applications_.submit_to(*host_, now_);
}

void SimulatedHost::create_machine(uint64_t seed) {
  wall_clock_error_ =
      scaled(context_.wall_clock_error, 2 * Random(mix(seed, kDateStream)).unit() - 1);
  const Calendar calendar(own_now(), Calendar({}, kFirstDate).date_of(now_ + wall_clock_error_));
  host_ = std::make_unique<Host>(context_.known_settings(), self_.index(), seed, *this, disk_,
                                 own_now(), calendar);
  host_->lane_meter().processor.emplace();
  was_stopped_ = false;
  late_lanes_.drive(*host_, context_.settings.lanes);
  links_.forget_light();
  host_->on_failure([this](GroupId group) { voters_.hear_of_failure(group, now_); });
  const auto grow = [this](size_t words) {
    record_words_.resize(std::max(words, record_words_.size()));
    return std::span(record_words_);
  };
  records_ = RecordTable(grow(RecordTable::kRowWords), self_.index(), grow);
  host_->keep_successes_in(records_);
  tell_driver_state();
}

void SimulatedHost::destroy_machine(const Fault& fault) {
  if (host_) {
    earlier_counters_.data_packets += host_->counters().data_packets;
    earlier_counters_.retransmitted_packets += host_->counters().retransmitted_packets;
    earlier_counters_.dropped_packets += host_->counters().dropped_packets;
  }
  if (tell_others_of_death_) tell_others_of_death_();
  host_.reset();
  late_lanes_.forget_host();
  ring_.clear();
  applications_.daemon_died();
  voters_.daemon_died();
  if (!fault.application) return;
  applications_.lose_memory(now_);
  voters_.lose_memory(now_);
  record_words_.clear();
  Random random(mix(self_.bits(), now_.time_since_epoch().count()));
  disk_.cut_power(random);
}

void SimulatedHost::replace_disk(DiskFate fate) {
  disks_replaced_ += fate != DiskFate::kKept;
  if (fate == DiskFate::kOld) disk_.restore(old_disk_);
  if (fate == DiskFate::kEmpty) disk_.wipe();
}

void SimulatedHost::add_counters(Record& record) const {
  for (const TransportCounters& counters :
       {earlier_counters_, host_ ? host_->counters() : TransportCounters{}}) {
    record.data_packets += counters.data_packets;
    record.retransmitted_packets += counters.retransmitted_packets;
    record.dropped_packets += counters.dropped_packets;
  }
  for (int kind = 0; kind < kPacketKinds; ++kind) record.packets_sent[kind] += packets_sent_[kind];
  record.replans = std::max(record.replans, replans_);
  if (resends_) record.resent_acked_bytes += resends_->resent_bytes();
}

void SimulatedHost::packet_admitted(const Packet& packet) {
  if (context_.watcher != nullptr) context_.watcher->packet_admitted(self_, packet, now_);
}

void SimulatedHost::stream_acknowledged(const OperationId& operation, int stream, uint64_t offset) {
  const HostId self = self_.index();
  if (resends_) {
    resends_->acknowledged({self, operation.group, folded(operation.sequence), stream}, offset);
  }
  if (context_.watcher != nullptr) {
    context_.watcher->stream_acknowledged(self, operation, stream, offset, now_);
  }
}

void SimulatedHost::stream_started(const OperationId& operation, int stream, uint64_t offset) {
  const HostId self = self_.index();
  if (resends_) {
    resends_->started({self, operation.group, folded(operation.sequence), stream}, offset);
  }
  if (context_.watcher != nullptr) {
    context_.watcher->stream_started(self, operation, stream, offset, now_);
  }
}

}  // namespace weft::sim
