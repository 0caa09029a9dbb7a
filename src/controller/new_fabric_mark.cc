#include "controller/new_fabric_mark.h"

#include "core/control/encoding.h"

namespace weft {
namespace {

class MarkedStore final : public ControlStore {
 public:
  MarkedStore(std::unique_ptr<ControlStore> store, std::filesystem::path mark, uint64_t fabric_id)
      : store_(std::move(store)), mark_(std::move(mark)), fabric_id_(fabric_id) {}

  // A standby saves nothing, and its mark must not outlive the leader's.
  Result<Duration> claim() override {
    Result<Duration> lease = store_->claim();
    if (lease && may_be_marked_) {
      if (const Result<std::string> record = load_own(); record && !record->empty()) unmark();
    }
    return lease;
  }

  Result<std::string> load() override {
    Result<std::string> record = load_own();
    if (record && record->empty() && has_mark()) return std::string(kNewFabric);
    return record;
  }

  Status save(const std::string& record) override {
    Status saved = store_->save(record);
    if (saved && may_be_marked_) unmark();
    return saved;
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

  void unmark() {
    std::error_code tried_again_at_next_save;
    std::filesystem::remove(mark_, tried_again_at_next_save);
    may_be_marked_ = static_cast<bool>(tried_again_at_next_save);
  }

  std::unique_ptr<ControlStore> store_;
  std::filesystem::path mark_;
  uint64_t fabric_id_;

  // The mark may be on a shared disk that hangs, so a lease must not depend on looking for it.
  bool may_be_marked_ = has_mark();
};

}  // namespace

std::unique_ptr<ControlStore> with_new_fabric_mark(std::unique_ptr<ControlStore> store,
                                                   std::filesystem::path mark, uint64_t fabric_id) {
  return std::make_unique<MarkedStore>(std::move(store), std::move(mark), fabric_id);
}

}  // namespace weft
