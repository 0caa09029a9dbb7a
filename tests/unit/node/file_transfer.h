#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <vector>

#include "core/node/host.h"
#include "core/topology/planner.h"
#include "lab/sim/memory_disk.h"
#include "single_packets.h"

namespace weft {

inline constexpr uint64_t kMegabyte = 1 << 20;
inline constexpr HostId kSender = 0;
inline constexpr HostId kReceiver = 1;
inline constexpr char kReceivedName[] = "received/folder/name";

// Hosts that are joined by a leaf that is no more than a cable. One step is one packet.
class FileTransfer : public testing::Test, private Observer {
 protected:
  explicit FileTransfer(int hosts = 2, size_t incoming_files = Settings().incoming_files)
      : settings_{.shape = {1, 1, hosts},
                  .link_rate = Rate::from_bits_per_second(100e9),
                  .payload_bytes = 32768,
                  .incoming_files = incoming_files},
        ends_(hosts) {
    for (int id = 0; id < hosts; ++id) start(id);
  }

  void start(HostId id) { start_with(settings_, id); }
  void start_with(const Settings& settings, HostId id) {
    End& end = ends_[id];
    end.host = std::make_unique<Host>(settings, id, ++lives_, static_cast<Observer&>(*this),
                                      end.disk, now_);
    end.host->install({plan_paths(settings_.shape, id)}, now_);
  }
  void kill(HostId id) { ends_[id].host.reset(); }
  void cut_power(HostId id) {
    kill(id);
    disk(id).cut_power(random_);
  }

  // What this host sends is lost, until another or none is named.
  void mute(std::optional<HostId> id) { muted_ = id; }

  void restart(HostId id) {
    kill(id);
    start(id);
  }

  void begin_a_sweep_after(Duration age) {
    for (const HostId id : {kSender, kReceiver}) kill(id);
    now_ += age;
    start(kReceiver);
    now_ += GarbageCollector::kFirstSweep;
  }

  void sweep_after(Duration age) {
    begin_a_sweep_after(age);
    run_for(20ms);
    for (const HostId id : {kSender, kReceiver}) restart(id);
  }

  // One sweep archives, and another removes what was archived.
  void collect_records() {
    for (int sweep = 0; sweep < 2; ++sweep) sweep_after(25h);
  }

  Host& host(HostId id) { return *ends_[id].host; }
  MemoryDisk& disk(HostId id) { return ends_[id].disk; }
  FileService& sender() { return ends_[kSender].host->files(); }
  bool has_appeared() { return disk(kReceiver).find(kReceivedName) != nullptr; }
  std::vector<std::string> receivers_files(const std::string& folder) {
    return *disk(kReceiver).list(folder);
  }
  const Contents* received() { return disk(kReceiver).find_durable(kReceivedName); }

  void begin(uint64_t size) {
    contents_ = Contents::patterned(size, 1);
    disk(kSender).put_source(request_.source, contents_);
    ASSERT_TRUE(sender().send(request_, now_));
  }

  void run_until(const std::function<bool()>& condition) {
    for (const Instant limit = now_ + 10s; !condition(); step()) ASSERT_LT(now_, limit);
  }

  void run_for(Duration duration) {
    run_until([this, end = now_ + duration] { return now_ >= end; });
  }

  // The others are paused meanwhile, and what this host sends is lost.
  void run_alone(HostId id, Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += settings_.packet_time()) {
      if (host(id).deadline() <= now_) host(id).expire(now_);
      std::ignore = take_packet(host(id), now_);
    }
  }

  void run_until_saved(uint64_t bytes) {
    run_until([&] { return acknowledged_ >= bytes; });
  }

  FileCompletion finish() {
    std::optional<FileCompletion> completion;
    run_until([&] { return (completion = sender().take_completion()).has_value(); });
    return completion.value_or(FileCompletion{.status = Error{}});
  }

  // A restarted sender may also finish, once more, a transfer whose journal it had not removed.
  FileCompletion finish(const FileRequest& request) {
    FileCompletion completion = finish();
    while (completion.status &&
           (completion.id != request.id || completion.action != request.action)) {
      completion = finish();
    }
    return completion;
  }

  FileCompletion send(const FileRequest& request) {
    const Status taken = sender().send(request, now_);
    return taken ? finish(request) : FileCompletion{.status = taken};
  }

  FilePhase ask() {
    return send({.id = request_.id, .receiver = kReceiver, .action = FileAction::kQuery})
        .progress.phase;
  }

  void expect_delivery() {
    const Status status = finish(request_).status;
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_NE(received(), nullptr);
    EXPECT_TRUE(*received() == contents_);
  }

  Settings settings_;
  FileRequest request_{7, kReceiver, "/source", 0, "folder/name", 50ms};
  Contents contents_;
  Instant now_;
  uint64_t acknowledged_ = 0;
  uint64_t started_from_ = 0;
  std::vector<Packet> messages_;  // All that the sender's service has said.

  void deliver(const Packet& packet) {
    Host* host = ends_[packet.destination.index()].host.get();
    if (host != nullptr) hand_in(*host, packet, now_);
  }

 private:
  struct End {
    MemoryDisk disk;
    std::unique_ptr<Host> host;
  };

  void stream_acknowledged(const OperationId&, int, uint64_t offset) override {
    acknowledged_ = offset;
  }
  void stream_started(const OperationId&, int, uint64_t offset) override { started_from_ = offset; }

  void step() {
    now_ += settings_.packet_time();
    for (End& end : ends_) {
      if (!end.host) continue;
      if (end.host->deadline() <= now_) end.host->expire(now_);
      EXPECT_FALSE(end.host->take_completion());
      const std::optional<Packet> packet = take_packet(*end.host, now_);
      if (!packet || muted_ == &end - ends_.data()) continue;
      if (packet->kind == PacketKind::kMessage && &end == &ends_[kSender]) {
        messages_.push_back(*packet);
      }
      deliver(*packet);
    }
  }

  Random random_{1};
  uint64_t lives_ = 0;
  std::optional<HostId> muted_;
  std::vector<End> ends_;
};

}  // namespace weft
