#include "tiny_fabric.h"

#include <fmt/core.h>

#include "core/collective/rank_records.h"
#include "core/files/file_service.h"
#include "single_packets.h"

namespace weft {
namespace {

constexpr Shape kShape{.leaves = 2, .spines = 2, .hosts_per_leaf = 2};
constexpr std::array<HostId, 4> kRing{0, 2, 1, 3};
const Collective kSum{.algorithm = Algorithm::kRing, .element = Element::kInt32, .count = 501};
constexpr GroupId kGroup = 77;
constexpr HostId kFileSender = 0;
constexpr HostId kFileReceiver = 3;
constexpr size_t kMostRemembered = 1 << 14;

constexpr std::array kNodes{NodeId::controller(), NodeId::leaf(0),  NodeId::leaf(1),
                            NodeId::spine(0),     NodeId::spine(1), NodeId::host(0),
                            NodeId::host(1),      NodeId::host(2),  NodeId::host(3)};

Contents the_file() {
  return Contents::patterned(3001, 5);
}

uint32_t element(HostId host, int round, uint64_t index) {
  return mix(mix(host, round), index) % 1'000'000;
}

template <typename Item>
void remember(std::vector<Item>& past, const std::vector<Item>& present) {
  if (past.size() < kMostRemembered) past.insert(past.end(), present.begin(), present.end());
}

}  // namespace

TinyFabric::TinyFabric()
    : settings_{.shape = kShape,
                .link_rate = Rate::from_bits_per_second(4e9),
                .payload_bytes = 256},
      roster_(*Roster::make(kRing, kShape)) {
  machines_[kFileSender].disk.put_source("source", the_file());
  for (NodeId node : kNodes) start(node);
}

void TinyFabric::start(NodeId node) {
  Observer& observer = *this;
  if (node.is_controller()) {
    controller_ = std::make_unique<Controller>(settings_, Topology::fully_cabled(kShape), node,
                                               ++lives_, store_, 200us, now_);
    return;
  }
  if (node.is_switch()) {
    switches_[node] = std::make_unique<Switch>(settings_, node, now_);
    return;
  }
  Machine& machine = machines_[node.index()];
  machine.daemon.reset();
  machine.daemon =
      std::make_unique<Host>(settings_, node.index(), ++lives_, observer, machine.disk, now_);
  machine.records = RecordTable(machine.successes, node.index());
  machine.daemon->keep_successes_in(machine.records);
  submit(node.index());
  if (node.index() != kFileSender || file_is_done_) return;
  note(machine.daemon->files().send(
      {.id = 1, .receiver = kFileReceiver, .source = "source", .name = "copy"}, now_));
}

void TinyFabric::restart_with(HostId host,
                              const std::function<void(MemoryDisk::Snapshot&)>& damage) {
  Machine& machine = machines_[host];
  machine.daemon.reset();
  MemoryDisk::Snapshot files = machine.disk.snapshot();
  damage(files);
  machine.disk.restore(files);
  start(NodeId::host(host));
}

void TinyFabric::submit(HostId host) {
  Machine& machine = machines_[host];
  if (machine.rounds_done == kRounds) return;
  Round& round = machine.rounds[machine.rounds_done];
  Schedule schedule = *plan(kSum, roster_, host, settings_);
  while (round.input.size() < kSum.count) {
    round.input.push_back(element(host, machine.rounds_done, round.input.size()));
  }
  round.output.resize(kSum.count);
  round.scratch.resize(schedule.scratch_bytes);
  round.progress.resize(schedule.incoming.size());
  const RankMemory rank{std::as_bytes(std::span(round.input)),
                        std::as_writable_bytes(std::span(round.output))};
  machine.storage =
      std::move(*MemoryStorage::make(kSum, roster_, host, schedule, settings_.slot_bytes(),
                                     {{rank}, round.scratch, round.progress}));
  round.deliveries.resize(schedule.outgoing.size());
  machine.peers.resize(peer_words(roster_));
  const RankRecord record{roster_.member_at(host), mix(host, 1), machine.peers};
  machine.participants =
      std::move(*make_participants(kSum, roster_, {&record, 1}, round.deliveries));
  machine.daemon->submit({.id = {kGroup, static_cast<uint64_t>(machine.rounds_done)},
                          .description = describe(kSum, roster_),
                          .hosts = roster_.hosts(),
                          .schedule = std::move(schedule),
                          .storage = machine.storage.get(),
                          .participants = machine.participants.get()},
                         now_);
}

void TinyFabric::step() {
  const Instant soonest = now_ + settings_.packet_time();
  const bool is_idle = packets.empty() && messages.empty();
  now_ = is_idle ? std::clamp(next_deadline(), soonest, now_ + 1ms) : soonest;
  for (Crossing& crossing : std::exchange(packets, {})) deliver(std::move(crossing));
  for (const ControlMessage& message : std::exchange(messages, {})) deliver(message);

  attend(*controller_);
  for (NodeId node : kNodes) {
    if (node.is_switch()) serve_switch(node);
    if (node.is_host()) serve(node.index());
  }
  remember(past_packets, packets);
  remember(past_messages, messages);
}

template <typename Node>
void TinyFabric::attend(Node& node) {
  if constexpr (!std::is_same_v<Node, Switch>) {
    if (node.deadline() <= now_) node.expire(now_);
  }
  while (std::optional message = node.take_control()) messages.push_back(std::move(*message));
}

void TinyFabric::serve(HostId host) {
  Machine& machine = machines_[host];
  attend(*machine.daemon);
  if (Burst burst; machine.daemon->transmit(kFirstPlane, now_, now_, burst)) {
    burst.for_each_packet(
        [&](const Packet& packet) { send(NodeId::host(host), kFirstPlane, packet); });
  }
  while (const std::optional completion = machine.daemon->take_completion()) {
    if (completion->id.group != kGroup) {
      on_other_completion(*completion);
      continue;
    }
    note(completion->status);
    ++machine.rounds_done;
    submit(host);
  }
  while (const std::optional completion = machine.daemon->files().take_completion()) {
    note(completion->status);
    file_is_done_ = true;
  }
}

void TinyFabric::serve_switch(NodeId node) {
  Switch& machine = *switches_[node];
  attend(machine);
  machine.woken_ports().clear();
  for (Port port = 0; port < kShape.ports(node); ++port) {
    if (machine.waiting_since(port) <= now_) send(node, port, machine.transmit(port, now_));
  }
}

// A copy of exactly the right size, so that a sanitizer sees any read beyond it.
void TinyFabric::send(NodeId node, Port port, Packet packet) {
  if (packet.length > 0) packet.payload = Payload::copy_of(packet.body());
  packets.push_back({{node, kShape.neighbour(node, port)}, std::move(packet)});
}

void TinyFabric::deliver(Crossing crossing) {
  const auto [from, to] = crossing.link;
  if (to.is_host()) return hand_in(*machines_[to.index()].daemon, crossing.packet, now_);
  switches_[to]->receive(std::move(crossing.packet), now_);
}

void TinyFabric::deliver(const ControlMessage& message) {
  if (message.to == NodeId::controller()) return controller_->receive_control(message, now_);
  if (!kShape.contains(message.to)) return;
  if (message.to.is_switch()) return switches_[message.to]->receive_control(message, now_);
  machines_[message.to.index()].daemon->receive_control(message, now_);
}

Instant TinyFabric::next_deadline() const {
  Instant deadline = controller_->deadline();
  for (const Machine& machine : machines_) {
    deadline = std::min(deadline, machine.daemon->deadline());
  }
  return deadline;
}

Link TinyFabric::any_link(Input& input) const {
  const NodeId node = kNodes[1 + input.below(kNodes.size() - 1)];
  return {kShape.neighbour(node, static_cast<Port>(input.below(kShape.ports(node)))), node};
}

void TinyFabric::meddle(Input& input) {
  enum Move { kWait, kDrop, kCutOff, kRestart, kReplay, kRedirect, kReplayControl, kMoves };
  switch (const size_t move = input.below(kMoves)) {
    case kWait:
      for (size_t steps = input.below(32); steps > 0; --steps) step();
      break;
    case kDrop:
      if (!packets.empty()) packets.erase(packets.begin() + input.below(packets.size()));
      break;
    case kCutOff: {
      const Link cut = any_link(input);
      for (size_t steps = input.below(128); steps > 0; --steps) {
        std::erase_if(packets, [&](const Crossing& crossing) { return crossing.link == cut; });
        step();
      }
      break;
    }
    case kRestart:
      start(kNodes[input.below(kNodes.size())]);
      break;
    case kReplay:
    case kRedirect:
      if (past_packets.empty()) break;
      packets.push_back(input.recent(past_packets));
      if (move == kRedirect) change_hints(packets.back(), input);
      break;
    default:
      if (!past_messages.empty()) messages.push_back(input.recent(past_messages));
  }
  step();
}

void TinyFabric::change_hints(Crossing& crossing, Input& input) const {
  Packet& packet = crossing.packet;
  const auto which = input.number<uint8_t>();
  if (which & 1) crossing.link = any_link(input);
  if (which & 2) packet.segments.nodes[0] = crossing.link.to;
  if (which & 4) packet.segments.nodes[input.below(6)] = kNodes[input.below(kNodes.size())];
  if (which & 8) packet.segments.nodes[input.below(6)] = input.number<NodeId>();
  if (which & 16) packet.traffic_class = input.number<uint8_t>();
  if (which & 32) packet.hop_limit = input.number<uint8_t>();
}

void TinyFabric::note(const Status& status) {
  if (!status && !first_error_) first_error_ = status.error();
}

bool TinyFabric::is_finished() const {
  return file_is_done_ && std::ranges::all_of(machines_, [](const Machine& machine) {
           return machine.rounds_done == kRounds;
         });
}

void TinyFabric::finish_and_check() {
  for (int steps = 0; steps < 200'000 && !is_finished(); ++steps) step();
  if (first_error_) fmt::print(stderr, "failed: {}\n", first_error_->message);
  WEFT_CHECK(!first_error_);
  WEFT_CHECK(is_finished());
  const Contents* copy = machines_[kFileReceiver].disk.find_durable("received/copy");
  WEFT_CHECK(copy != nullptr && *copy == the_file());
  for (int round = 0; round < kRounds; ++round) {
    std::vector<uint32_t> sum(kSum.count);
    for (uint64_t index = 0; index < kSum.count; ++index) {
      for (HostId host : kRing) sum[index] += element(host, round, index);
    }
    for (const Machine& machine : machines_) WEFT_CHECK(machine.rounds[round].output == sum);
  }
}

}  // namespace weft
