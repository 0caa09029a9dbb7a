#include "controller/etcd_store.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <nlohmann/json.hpp>

#include "core/control/encoding.h"
#include "io/http/client.h"

namespace weft {
namespace {

using nlohmann::json;

// The shortest that etcd grants by default. We count on less, in case clocks run at odd rates.
constexpr int kLeaseSeconds = 2;
constexpr Duration kTrustedLease = 1700ms;

// The controller does nothing else while it waits, so it waits for well under a lease.
// By default etcd stores no value above 1.5 MiB, which base64 makes 2.
constexpr http::ClientLimits kLimits{
    .time_to_connect = 300ms, .time_in_all = 1s, .reply_bytes = 4 << 20};

Result<http::Response> post_to(const std::string& endpoint, const std::string& method,
                               const json& request) {
  const Result<Address> server = http::resolve_url(endpoint);
  if (!server) return server.error();
  return http::fetch(*server,
                     {.method = "POST",
                      .path = "/v3/" + method,
                      .headers = {{"content-type", "application/json"}},
                      .body = request.dump()},
                     kLimits);
}

std::string to_base64(const std::string& bytes) {
  std::string text(4 * ((bytes.size() + 2) / 3) + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()),
                              reinterpret_cast<const uint8_t*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  const int padded =
      EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()),
                      reinterpret_cast<const uint8_t*>(text.data()), static_cast<int>(text.size()));
  bytes.resize(std::max(0, padded - text.ends_with("=") - text.ends_with("==")));
  return bytes;
}

// The gateway writes numbers as strings, and leaves out whatever is zero or empty.
std::string text_at(const json& reply, const char* path) {
  const json::json_pointer pointer(path);
  return reply.contains(pointer) && reply[pointer].is_string() ? reply[pointer].get<std::string>()
                                                               : "";
}

class EtcdStore : public ControlStore {
 public:
  EtcdStore(const std::vector<std::string>& endpoints, const std::string& prefix,
            std::string former_prefix, NodeId self, uint64_t fabric_id)
      : endpoints_(endpoints),
        former_prefix_(std::move(former_prefix)),
        leader_key_(to_base64(prefix + "/leader")),
        fabric_id_(fabric_id),
        common_key_(to_base64(prefix + "/config")),
        own_key_(to_base64(fmt::format("{}/config-{:016x}", prefix, fabric_id))),
        name_(to_base64(self.name())) {}

  ~EtcdStore() override { EtcdStore::release(); }

  // Lets a standby take over at once. If that fails, the lease runs out by itself, though etcd may
  // have granted a longer one than was asked for.
  void release() override {
    if (lease_.empty()) return;
    released_lease_ = std::exchange(lease_, "");
    static_cast<void>(post("lease/revoke", {{"ID", released_lease_}}));
  }

  Result<Duration> claim() override {
    const Result<json> leader = post("kv/range", {{"key", leader_key_}});
    if (!leader) return leader.error();
    const std::string its_lease = text_at(*leader, "/kvs/0/lease");
    if (its_lease.empty()) return take_lead();
    if (its_lease == lease_) return keep_lead();
    if (its_lease == released_lease_ || text_at(*leader, "/kvs/0/value") != name_) {
      return Duration::zero();
    }
    const Result<json> revoked = post("lease/revoke", {{"ID", its_lease}});
    return revoked ? take_lead() : revoked.error();
  }

  Result<std::string> load() override {
    record_key_ = own_key_;
    Result<std::string> own = read(own_key_);
    if (!own || !own->empty()) return own;
    Result<std::string> record = read(common_key_);
    if (record && is_foreign_record(*record, fabric_id_)) return own;
    record_key_ = common_key_;
    return record && record->empty() ? read_former_record() : record;
  }

  Status save(const std::string& record) override {
    const uint64_t before = unanswered_puts_;
    Status saved = replace_record(record);
    if (saved || unanswered_puts_ == before) return saved;
    return Error{kInDoubt, saved.error().message};
  }

 private:
  // A request that timed out may yet be served, even after later ones. So each names the revision
  // that it replaces. It is tried again if such a request has just got in ahead of it.
  Status replace_record(const std::string& record) {
    for (size_t tries = 0; tries <= endpoints_.size() && !lease_.empty(); ++tries) {
      const Result<json> last = post("kv/range", {{"key", record_key_}, {"keys_only", true}});
      if (!last) return last.error();
      const std::string revision = text_at(*last, "/kvs/0/mod_revision");
      const json still_leads = {{"key", leader_key_}, {"target", "LEASE"}, {"lease", lease_}};
      const json is_unchanged = {{"key", record_key_},
                                 {"target", "MOD"},
                                 {"mod_revision", revision.empty() ? "0" : revision}};
      const json entry = {{"key", record_key_}, {"value", to_base64(record)}};
      const Result<bool> saved = put_if(std::vector<json>{still_leads, is_unchanged}, entry);
      if (!saved) return saved.error();
      if (*saved) return {};
    }
    return Error{ErrorCode::kUnavailable,
                 "another controller has taken the lead. Ask again, and it will answer"};
  }

  Result<std::string> read(const std::string& key) {
    const Result<json> reply = post("kv/range", {{"key", key}});
    if (!reply) return reply.error();
    return from_base64(text_at(*reply, "/kvs/0/value"));
  }

  Result<std::string> read_former_record() {
    return former_prefix_.empty() ? std::string() : read(to_base64(former_prefix_ + "/config"));
  }

  Result<Duration> take_lead() {
    const Result<json> granted = post("lease/grant", {{"TTL", kLeaseSeconds}});
    if (!granted) return granted.error();
    lease_ = text_at(*granted, "/ID");
    const json is_vacant = {{"key", leader_key_}, {"target", "CREATE"}, {"create_revision", "0"}};
    const json entry = {{"key", leader_key_}, {"value", name_}, {"lease", lease_}};
    const Result<bool> won = put_if(std::vector<json>(1, is_vacant), entry);
    if (!won) return won.error();
    return *won ? kTrustedLease : Duration::zero();
  }

  Result<Duration> keep_lead() {
    const Result<json> renewed = post("lease/keepalive", {{"ID", lease_}});
    if (!renewed) return renewed.error();
    return text_at(*renewed, "/result/TTL").empty() ? Duration::zero() : kTrustedLease;
  }

  Result<bool> put_if(const std::vector<json>& conditions, const json& entry) {
    const json puts = json::array({json::object({{"request_put", entry}})});
    const Result<json> reply = post("kv/txn", {{"compare", conditions}, {"success", puts}});
    if (!reply) return reply.error();
    return reply->contains("succeeded") && reply->at("succeeded") == true;
  }

  // Stays with an endpoint for as long as it answers.
  Result<json> post(const std::string& method, const json& request) {
    std::string trouble;
    for (size_t tried = 0; tried < endpoints_.size(); ++tried) {
      const Result<http::Response> response = post_to(endpoints_[current_], method, request);
      if (response && response->status == 200) {
        json reply = json::parse(response->body, nullptr, false);
        if (reply.is_object() && !reply.contains("error")) return reply;
      }
      if (method == "kv/txn") ++unanswered_puts_;
      trouble = response ? response->body.substr(0, 200) : response.error().message;
      current_ = (current_ + 1) % endpoints_.size();
    }
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the controller cannot use etcd at {} ({}). Start etcd, or mend its "
                             "endpoints in the cluster file",
                             fmt::join(endpoints_, ", "), trouble)};
  }

  const std::vector<std::string> endpoints_;
  const std::string former_prefix_;
  const std::string leader_key_;
  const uint64_t fabric_id_;
  const std::string common_key_;
  const std::string own_key_;
  const std::string name_;
  std::string record_key_ = common_key_;
  uint64_t unanswered_puts_ = 0;
  std::string released_lease_;
  size_t current_ = 0;
  std::string lease_;
};

}  // namespace

std::unique_ptr<ControlStore> make_etcd_store(const std::vector<std::string>& endpoints,
                                              const std::string& prefix,
                                              const std::string& former_prefix, NodeId self,
                                              uint64_t fabric_id) {
  return std::make_unique<EtcdStore>(endpoints, prefix, former_prefix, self, fabric_id);
}

}  // namespace weft
