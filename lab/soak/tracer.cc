#include "lab/soak/tracer.h"

#include <algorithm>

#include "core/account/call_account.h"

namespace weft::soak {
namespace {

class Tracer final : public Checker {
 public:
  Tracer(RunState& state, Detail detail, std::function<void(const std::string&)> print)
      : Checker("", state), detail_(detail), print_(std::move(print)) {}

  void node_started(NodeId node, Instant now) override { say(now, node.name() + " starts"); }
  void node_killed(NodeId node, Instant now) override { say(now, node.name() + " is killed"); }

  void task_begun(HostId host, const sim::Task& task, Instant now) override {
    say(now, fmt::format("host{} begins {:x}/{}", host, task.id.group, task.id.sequence));
  }

  void submitted(HostId host, const Request& request, Instant now) override {
    if (!request.relief) return;
    std::string text =
        fmt::format("host{} plans {:x}/{}", host, request.id.group, request.id.sequence);
    for (const Relief::Epoch& epoch : request.relief->epochs) {
      text += fmt::format("; after {} slices", epoch.after_slices);
      for (const Relief::Run& run : epoch.slower) {
        text += fmt::format(", {} from position {} at {}%", run.count, run.first, run.rate);
      }
    }
    say(now, text);
  }

  void task_ended(const sim::Ending& ending) override {
    say(ending.time, fmt::format("host{} ends {:x}/{}: {}", ending.host, ending.task->id.group,
                                 ending.task->id.sequence,
                                 ending.status ? "ok" : ending.status.error().message));
  }

  void file_step(const SharedName& name, const FileStep& step, Instant now) override {
    say(now, describe(name, step));
  }

  void file_request_ended(const SharedName& name, const FileStep& step,
                          const sim::Ending& ending) override {
    constexpr const char* kPhases[] = {"unknown",  "hashing",  "awaiting its turn",
                                       "offering", "sending",  "checking",
                                       "saved",    "cancelled"};
    say(ending.time, fmt::format("{} ends: {}", describe(name, step),
                                 ending.status ? kPhases[static_cast<int>(ending.phase)]
                                               : ending.status.error().message));
  }

  void file_renamed(HostId host, const MemoryDisk::Renaming& renaming, Instant now) override {
    say(now, fmt::format("host{} {} {}, {} bytes", host,
                         renaming.is_durable ? "has synced" : "renames a file to", renaming.to,
                         renaming.contents.size()));
  }

  void link_judged(NodeId node, const LinkState& state, Instant now) override {
    say(now, fmt::format("{} judges {} {}, version {}, {} relapses", node.name(), state.link.name(),
                         name_of(state.condition), state.version, state.relapses));
  }

  void link_changed(NodeId node, const LinkState& state, Instant now) override {
    if (detail_ != Detail::kPackets) return;
    say(now, fmt::format("{} learns that {} is {}", node.name(), state.link.name(),
                         name_of(state.condition)));
  }

  void stream_started(HostId host, const OperationId& operation, int stream, uint64_t offset,
                      Instant now) override {
    if (detail_ != Detail::kPackets) return;
    say(now, fmt::format("host{} sends stream {} of {:x}/{} from {}", host, stream, operation.group,
                         operation.sequence, offset));
  }

  // Each packet is shown as it leaves its source, and wherever it is harmed.
  bool packet_sent(Link link, const Packet& packet, const Passage& passage, Instant now) override {
    const bool is_harmed = passage.copies == 0 || passage.flipped_bit;
    if (detail_ != Detail::kPackets || (link.from != packet.source && !is_harmed)) return true;
    std::string route;
    for (const NodeId node : packet.segments.nodes) {
      if (!node.is_none()) route += " " + node.name();
    }
    say(now, fmt::format("{} {} from {} via{}, stream_id {:x}, offset {}{}", link.name(),
                         name_of(packet.kind), packet.source.name(), route, packet.stream_id,
                         packet.offset, is_harmed ? ", HARMED" : ""));
    return true;
  }

 private:
  void say(Instant now, const std::string& text) {
    if (state_.origin == kNever) return;
    print_(fmt::format("{:8.2f} {}\n", state_.in_round_trips(now), text));
  }

  Detail detail_;
  std::function<void(const std::string&)> print_;
};

}  // namespace

std::unique_ptr<Checker> make_tracer(RunState& state, Detail detail,
                                     std::function<void(const std::string&)> print) {
  return std::make_unique<Tracer>(state, detail, std::move(print));
}

}  // namespace weft::soak
