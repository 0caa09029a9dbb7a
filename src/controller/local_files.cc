#include "controller/local_files.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "config/cabling.h"
#include "config/disk_claim.h"
#include "config/text_file.h"
#include "core/base/hash.h"
#include "core/control/encoding.h"

namespace weft {
namespace {

// Hosts are not told the ports' names, and a plan without them configures no switch.
Cabling with_ports_of(const Cabling& known, const Topology& topology) {
  const auto ends_of = [](Link link, const Topology& names) {
    return std::pair(names.label_of(link.from).key(), names.label_of(link.to).key());
  };
  std::map<std::pair<HostKey, HostKey>, std::string> ports;
  for (const auto& [link, port] : known.ports) ports[ends_of(link, known.topology)] = port;
  Cabling cabling{.topology = topology};
  for (const Link cable : topology.cables()) {
    for (const Link link : {cable, cable.reversed()}) {
      const auto port = ports.find(ends_of(link, topology));
      if (port != ports.end()) cabling.ports[link] = port->second;
    }
  }
  return cabling;
}

class StoreWithFiles final : public ControlStore {
 public:
  StoreWithFiles(std::unique_ptr<ControlStore> store, const Cluster& cluster, NodeId self,
                 const KeyRing& keys)
      : store_(std::move(store)),
        mark_(cluster.new_fabric_mark()),
        folder_(cluster.state_directory(self)),
        fabric_id_(cluster.plan().etcd.empty() ? cluster.settings().fabric_id : 0),
        cabling_(cluster.plan().cabling),
        salts_id_(cluster.salts_id()),
        has_salt_of_other_id_(!cluster.plan().id.empty() && cluster.plan().id != salts_id_),
        mark_of_change_(mark_of_change(cluster, self, keys)) {}

  // A standby saves nothing, and its mark of a new fabric must not outlive the leader's.
  Result<Duration> claim() override {
    Result<Duration> lease = store_->claim();
    if (lease && may_be_marked_) {
      if (const Result<std::string> record = load_own(); record && !record->empty()) unmark();
    }
    return lease;
  }

  void release() override { store_->release(); }

  Result<std::string> load() override {
    Result<std::string> record = load_own();
    is_new_ = record && record->empty() && is_marked_for_this_salt();
    return is_new_ ? std::string(kNewFabric) : record;
  }

  Doubt doubt_of_identity() const override {
    if (has_changed_fabric_) return Doubt::kChanged;
    if (has_salt_of_other_id_ && !is_new_) return Doubt::kStrong;
    return has_salt_of_other_id_ ? Doubt::kIfContested : Doubt::kNone;
  }

  Status save(const std::string& record) override {
    Status saved = store_->save(record);
    if (saved && may_be_marked_) unmark();
    if (saved && std::exchange(has_changed_fabric_, false)) unlink(mark_of_change_.c_str());
    return saved;
  }

  Result<std::string> keep_displaced(const Topology& topology) override {
    const std::string text = format_drawing(with_ports_of(cabling_, topology));
    const std::filesystem::path path =
        folder_ /
        fmt::format("displaced-cabling-{}-{:016x}.dot", topology.version().number, hash_of(text));
    if (const Status written = replace_private_file(path, text, folder_); !written) {
      return written.error();
    }
    spdlog::warn("event=cabling_displaced file={:?}", path.string());
    return path.string();
  }

 private:
  Result<std::string> load_own() {
    Result<std::string> record = store_->load();
    if (record && is_foreign_record(*record, fabric_id_)) record->clear();
    return record;
  }

  bool has_mark() const {
    std::error_code unreadable;
    return std::filesystem::exists(mark_, unreadable);
  }

  bool is_marked_for_this_salt() const {
    if (!has_mark()) return false;
    const Result<std::string> id = read_text_file(mark_);
    return !id || id->size() < salts_id_.size() || id->starts_with(salts_id_);
  }

  void unmark() {
    std::error_code tried_again_at_next_save;
    std::filesystem::remove(mark_, tried_again_at_next_save);
    may_be_marked_ = static_cast<bool>(tried_again_at_next_save);
  }

  std::unique_ptr<ControlStore> store_;
  std::filesystem::path mark_;
  std::filesystem::path folder_;
  uint64_t fabric_id_;  // 0 with etcd, where each fabric has a place of its own.
  const Cabling& cabling_;
  std::string salts_id_;
  bool has_salt_of_other_id_;
  std::filesystem::path mark_of_change_;
  bool has_changed_fabric_ = access(mark_of_change_.c_str(), F_OK) == 0;
  bool is_new_ = false;  // As of the last load().

  // The mark may be on a shared disk that hangs, so a lease must not depend on looking for it.
  bool may_be_marked_ = has_mark();
};

}  // namespace

std::unique_ptr<ControlStore> with_local_files(std::unique_ptr<ControlStore> store,
                                               const Cluster& cluster, NodeId self,
                                               const KeyRing& keys) {
  return std::make_unique<StoreWithFiles>(std::move(store), cluster, self, keys);
}

}  // namespace weft
