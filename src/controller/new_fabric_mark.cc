#include "controller/new_fabric_mark.h"

namespace weft {
namespace {

class MarkedStore final : public ControlStore {
 public:
  MarkedStore(std::unique_ptr<ControlStore> store, std::filesystem::path mark)
      : store_(std::move(store)), mark_(std::move(mark)) {}

  // A standby saves nothing, and its mark must not outlive the leader's.
  Result<Duration> claim() override {
    Result<Duration> lease = store_->claim();
    if (lease && may_be_marked_) {
      if (const Result<std::string> record = store_->load(); record && !record->empty()) unmark();
    }
    return lease;
  }

  Result<std::string> load() override {
    Result<std::string> record = store_->load();
    if (record && record->empty() && has_mark()) return std::string(kNewFabric);
    return record;
  }

  Status save(const std::string& record) override {
    Status saved = store_->save(record);
    if (saved && may_be_marked_) unmark();
    return saved;
  }

 private:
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

  // The mark may be on a shared disk that hangs, so a lease must not depend on looking for it.
  bool may_be_marked_ = has_mark();
};

}  // namespace

std::unique_ptr<ControlStore> with_new_fabric_mark(std::unique_ptr<ControlStore> store,
                                                   std::filesystem::path mark) {
  return std::make_unique<MarkedStore>(std::move(store), std::move(mark));
}

}  // namespace weft
