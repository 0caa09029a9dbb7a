#include "controller/controller_driver.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "config/disk_claim.h"
#include "controller/etcd_store.h"
#include "controller/local_files.h"
#include "controller/sqlite_store.h"
#include "controller/views.h"
#include "core/control/encoding.h"
#include "core/control/leader_term.h"
#include "core/topology/names.h"

namespace weft {
namespace {

std::string etcd_prefix(const FabricKey& secret, const std::string& id = "") {
  return "weft/" + secret.derive("name in etcd" + id).to_text().substr(0, 16);
}

// Release 0.1.0 took the name from the fabric's first key. Empty once that has been retired.
std::string former_etcd_prefix(const KeyRing& keys) {
  const std::optional<FabricKey>& first = keys.accepted[0];
  return first && KeyRing::of(*first).switch_secret == keys.switch_secret ? etcd_prefix(*first)
                                                                          : "";
}

Result<std::unique_ptr<ControlStore>> open_store(const Cluster& cluster, NodeId self,
                                                 const KeyRing& keys) {
  if (self == kReadOnlyController) {
    return std::unique_ptr<ControlStore>(std::make_unique<MemoryControlStore>());
  }
  const bool has_etcd = !cluster.plan().etcd.empty();
  if (!has_etcd && cluster.settings().controllers > 1) {
    return Error{ErrorCode::kInvalid,
                 "standby controllers need etcd to agree on a leader. Name its endpoints in the "
                 "cluster file, or keep to one controller"};
  }
  // With etcd the folder holds no record, and only remembers which fabric last ran here.
  const std::filesystem::path state = cluster.state_directory(self);
  if (!has_etcd || cluster.settings().fabric_id != 0) {
    const auto read_owner = [&] {
      return has_etcd ? std::nullopt : read_controllers_fabric_id(state);
    };
    if (const Status claimed = claim_state_directory(cluster, self, read_owner); !claimed) {
      return claimed.error();
    }
  }
  if (!has_etcd) return open_sqlite_store(state / kDatabaseFile);
  // Fabrics that share an etcd are kept apart by a name, which a rotation must not change.
  const std::string& id = cluster.plan().id;
  return make_etcd_store(cluster.plan().etcd, etcd_prefix(keys.switch_secret, id),
                         id.empty() ? former_etcd_prefix(keys) : "", self,
                         cluster.settings().fabric_id);
}

}  // namespace

Result<std::unique_ptr<ControllerDriver>> ControllerDriver::start(const Cluster& cluster,
                                                                  NodeId self) {
  std::unique_ptr<ControllerDriver> driver(new ControllerDriver(cluster, self));
  ControllerDriver& made = *driver;
  auto socket =
      ManagementSocket::open(made.loop_, made.cluster_, self,
                             [&made](const ControlMessage& message) { made.receive(message); });
  if (!socket) return socket.error();
  made.socket_ = std::move(*socket);
  made.socket_->watch_mismatches([&made](NodeId host, const std::string& how) {
    const std::scoped_lock lock(made.mutex_);
    if (LeaderTerm* term = made.controller_->term(clock_now())) {
      term->note_mismatch(host, how, clock_now());
    }
  });
  const Result<KeyWatch> keys = KeyWatch::start(cluster);
  if (!keys) return keys.error();
  made.keys_ = *keys;
  if (const Status opened = made.open(); !opened) return opened.error();
  made.timer_.set(clock_now());
  made.thread_ = std::thread([&made] { made.loop_.run(); });
  return driver;
}

Status ControllerDriver::open() {
  auto store = open_store(cluster_, self_, keys_.keys());
  if (!store) return store.error();
  const Settings& settings = cluster_.settings();
  if (self_ != kReadOnlyController) {
    *store = with_local_files(std::move(*store), cluster_, self_, keys_.keys());
  }
  const Duration period = self_ == kReadOnlyController ? 0s : cluster_.plan().telemetry_period;
  controller_ = std::make_unique<Controller>(settings, cluster_.topology(), self_, fresh_seed(),
                                             **store, period, clock_now());
  store_ = std::move(*store);
  secret_opened_with_ = keys_.keys().switch_secret;
  return {};
}

// A key file that is replaced by hand can change the fabric's name in etcd. A controller that kept
// to the former would lead there, beside one that has started since.
void ControllerDriver::follow_keys() {
  if (self_ == kReadOnlyController || cluster_.plan().etcd.empty()) return;
  keys_.refresh();
  if (keys_.keys().switch_secret == secret_opened_with_) return;
  if (const Status opened = open(); !opened) {
    spdlog::error("event=store_not_reopened error={:?}", opened.error().message);
  }
}

ControllerDriver::~ControllerDriver() {
  stop();
}

void ControllerDriver::stop() {
  if (!thread_.joinable()) return;
  loop_.post([this] { loop_.stop(); });
  thread_.join();
  const std::scoped_lock lock(mutex_);
  if (store_) store_->release();
}

void ControllerDriver::visit(const std::function<void(Controller&, Instant)>& visitor) {
  const std::scoped_lock lock(mutex_);
  const Instant deadline = controller_->deadline();
  follow_names(clock_now());
  visitor(*controller_, clock_now());
  if (controller_->deadline() != deadline) loop_.post([this] { advance(); });
}

nlohmann::json ControllerDriver::summary() {
  if (const std::scoped_lock lock(summary_mutex_); summary_without_store_) {
    return *summary_without_store_;
  }
  nlohmann::json view;
  visit([&](Controller&, Instant now) { view = summarize(now); });
  return view;
}

nlohmann::json ControllerDriver::summarize(Instant now) {
  nlohmann::json view = controller_view(*controller_, self_, now);
  keys_.refresh();
  view["keys"] = keys_.keys().fingerprint();
  view["fabric"] = cluster_.fabric_name();
  return view;
}

void ControllerDriver::note_store_health(Instant now) {
  std::optional<nlohmann::json> view;
  if (controller_->term(now) == nullptr && !controller_->store_health()) view = summarize(now);
  const std::scoped_lock lock(summary_mutex_);
  summary_without_store_ = std::move(view);
}

// The clock is read afresh for every call, so that a pause cannot hide the end of a lease.
void ControllerDriver::receive(const ControlMessage& message) {
  const std::scoped_lock lock(mutex_);
  controller_->receive_control(message, clock_now());
  timer_.set(controller_->deadline());
}

void ControllerDriver::advance() {
  const std::scoped_lock lock(mutex_);
  follow_keys();
  controller_->expire(clock_now());
  follow_addresses(clock_now());
  while (const std::optional<ControlMessage> message = controller_->take_control()) {
    socket_->send(*message);
  }
  if (self_ != kReadOnlyController) log_changes(clock_now());
  note_store_health(clock_now());
  timer_.set(controller_->deadline());
}

void ControllerDriver::follow_names(Instant now) {
  const LeaderTerm* term = controller_->term(now);
  if (term == nullptr || term->plan_digest() == names_followed_) return;
  names_followed_ = term->plan_digest();
  // A full grid has no labels to replace those of a cabling.toml that has not been applied.
  Labels labels = term->topology().labels();
  if (labels.empty() && has_given_names()) {
    for (const NodeId node : term->shape().nodes()) labels[node] = {node.numbered_name()};
  }
  use_names(labels);
}

// The socket belongs to the loop's thread, which reads it without the lock.
void ControllerDriver::follow_addresses(Instant now) {
  const LeaderTerm* term = controller_->term(now);
  if (term == nullptr || term->plan_digest() == addresses_followed_) return;
  addresses_followed_ = term->plan_digest();
  const Labels& labels = term->topology().labels();
  socket_->follow(labels.changes_since(std::exchange(labels_followed_, labels)));
}

void ControllerDriver::log_changes(Instant now) {
  const LeaderTerm* term = controller_->term(now);
  std::string state = term == nullptr ? "state=standby" : "state=catching_up";
  if (term != nullptr && term->is_serving()) {
    const FabricConfig& config = term->config();
    state = fmt::format("state=serving epoch={} revision={} drains={} cabling={} protocol={}",
                        config.epoch(), config.revision(), config.drains.size(),
                        config.cabling.number, config.protocol);
  }
  const Status store = controller_->store_health();
  if (!store) state += fmt::format(" error={:?}", store.error().message);
  if (state == logged_state_) return;
  spdlog::log(store ? spdlog::level::info : spdlog::level::err, "event=changed {}", state);
  logged_state_ = std::move(state);
}

}  // namespace weft
