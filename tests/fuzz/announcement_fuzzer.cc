// A controller against a broken host that announces cablings, and answers the polls for them with
// anything at all. The other fuzzers' fabrics keep their first cabling, and so never announce one.
// Once the nonsense ends, the search must end too, or no operator could apply a cabling.
#include "core/base/check.h"
#include "core/base/hash.h"
#include "core/control/plan_encoding.h"
#include "core/topology/planner.h"
#include "input.h"
#include "unit/node/management_network.h"

namespace weft {
namespace {

constexpr Shape kShape{.leaves = 2, .spines = 2, .hosts_per_leaf = 2};

Topology cabling(uint32_t version, size_t hosts) {
  Topology topology = Topology::fully_cabled(kShape);
  for (const NodeId host : topology.hosts()) {
    if (static_cast<size_t>(host.index()) >= hosts) topology.remove_node(host);
  }
  topology.set_version({.origin = 7, .number = version});
  return topology;
}

class BrokenHost {
 public:
  BrokenHost(ManagementNetwork& network, Input& input) : network_(network), input_(input) {
    change_cabling();
  }

  void change_cabling() {
    self_ = NodeId::host(static_cast<int>(input_.below(kShape.hosts() + 1)));
    const auto version = static_cast<uint32_t>(1 + input_.below(4));
    const Topology topology = cabling(version, 1 + input_.below(kShape.hosts()));
    plan_ = write_plan(make_plan(topology, kShape), kShape);
    config_ = network_.term().config();
    config_.version += input_.below(3);
    config_.cabling = topology.version();
    config_.plan_digest = hash_of(plan_);
    const auto ancestor = static_cast<uint32_t>(input_.below(5));
    config_.cabling_ancestors[ancestor] = input_.number<uint8_t>();
  }

  void announce() {
    pb::Envelope envelope;
    pb::CablingAnnouncement& announcement = *envelope.mutable_cabling_announcement();
    announcement.set_incarnation(input_.below(3));
    announcement.set_cabling_version(config_.cabling.bits());
    announcement.set_plan_digest(config_.plan_digest);
    send(envelope);
  }

  void answer(const pb::Poll& poll) {
    pb::Envelope envelope;
    pb::Answer& answer = *envelope.mutable_answer();
    answer.set_serial(poll.serial());
    answer.set_incarnation(poll.incarnation());
    write_config(config_, *answer.mutable_config());
    send(envelope);
  }

  void send_plan(const pb::Poll& poll) {
    send(PlanPages(plan_).page(0, config_.version, poll.incarnation()));
  }

 private:
  void send(const pb::Envelope& envelope) {
    ControlMessage message = wrap(envelope, self_, NodeId::controller());
    for (size_t changes = input_.below(6) / 2; changes > 0; --changes) {
      const size_t place = input_.below(message.body.size());
      message.body[place] = input_.number<std::byte>();
    }
    if (input_.below(8) == 1) message.body.resize(input_.below(message.body.size()));
    network_.inject(message);
    network_.run_for(1ms);
  }

  ManagementNetwork& network_;
  Input& input_;
  NodeId self_;
  FabricConfig config_;
  std::string plan_;
};

}  // namespace

void fuzz(Input input) {
  MemoryControlStore store(ControlStore::kNewFabric);
  ManagementNetwork network(kShape);
  network.settings.management_stall = 100ms;
  network.topology = cabling(1, 1);
  network.start_controller(store);
  network.start(NodeId::host(0));
  network.run_for(2s);

  pb::Poll poll;
  network.tap = [&poll](const ControlMessage& message) {
    if (message.may_be_elsewhere) poll = unwrap(message)->poll();
  };
  BrokenHost host(network, input);
  for (int moves = 0; moves < 200 && !input.empty(); ++moves) {
    enum Move { kAnnounce, kAnswer, kSendPlan, kChangeCabling, kWait, kMoves };
    const size_t move = input.below(kMoves);
    if (move == kAnnounce) host.announce();
    if (move == kAnswer) host.answer(poll);
    if (move == kSendPlan) host.send_plan(poll);
    if (move == kChangeCabling) host.change_cabling();
    if (move == kWait) network.run_for(input.number<uint8_t>() * 10ms);
  }
  network.run_for(2s);
  WEFT_CHECK(!network.term().is_searching_for_cablings(network.now));
}

}  // namespace weft
