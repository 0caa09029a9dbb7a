#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/collective/memory_storage.h"
#include "core/node/controller.h"
#include "core/node/host.h"
#include "input.h"
#include "lab/network/switch.h"
#include "lab/sim/memory_disk.h"

namespace weft {

// Four hosts, four switches and a controller, busy with all-reduces and a file, on cables that a
// fuzzer can reach into. Unlike the simulator it starts in microseconds and keeps every packet.
class TinyFabric : private Observer {
 public:
  struct Crossing {
    Link link;
    Packet packet;
  };

  TinyFabric();

  // Moves each packet one hop, or waits for the next deadline if there is none.
  void step();

  // One move by somebody who sits on every cable but has no key: waits, drops, restarts a node, or
  // replays an old packet anywhere, with other hints.
  void meddle(Input& input);

  Link any_link(Input& input) const;

  // What was ever sent, and what will arrive with the next step.
  std::vector<Crossing> past_packets, packets;
  std::vector<ControlMessage> past_messages, messages;

  void restart_with(HostId host, const std::function<void(MemoryDisk::Snapshot&)>& damage);

  // For those who give a host work of their own.
  Host& host(HostId host) { return *machines_[host].daemon; }
  const Settings& settings() const { return settings_; }
  Instant now() const { return now_; }
  std::function<void(const Completion&)> on_other_completion;

  bool is_finished() const;

  // Runs on undisturbed, and aborts unless all the work succeeds, with the right bytes.
  void finish_and_check();

 private:
  static constexpr int kRounds = 3;

  struct Round {
    std::vector<uint32_t> input, output;
    std::vector<std::byte> scratch;
    std::vector<uint64_t> progress;
    std::vector<uint64_t> deliveries;
  };

  // All but `daemon` and `storage` outlive a restart.
  struct Machine {
    MemoryDisk disk{{.sync = 5us}};
    std::array<Round, kRounds> rounds;
    int rounds_done = 0;
    std::unique_ptr<MemoryStorage> storage;
    std::vector<uint64_t> peers;
    std::unique_ptr<Participants> participants;
    std::array<uint64_t, (kRounds + 1) * RecordTable::kRowWords> successes{};
    RecordTable records;
    std::unique_ptr<Host> daemon;
  };

  void start(NodeId node);
  void submit(HostId host);
  void serve(HostId host);
  void serve_switch(NodeId node);
  void deliver(Crossing crossing);
  void deliver(const ControlMessage& message);
  void send(NodeId node, Port port, Packet packet);
  void change_hints(Crossing& crossing, Input& input) const;
  void note(const Status& status);
  Instant next_deadline() const;

  template <typename Node>
  void attend(Node& node);

  Settings settings_;
  Roster roster_;
  Instant now_;
  uint64_t lives_ = 0;
  std::array<Machine, 4> machines_;
  std::map<NodeId, std::unique_ptr<Switch>> switches_;
  MemoryControlStore store_;
  std::unique_ptr<Controller> controller_;
  bool file_is_done_ = false;
  std::optional<Error> first_error_;
};

}  // namespace weft
