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
    if (lease && has_mark()) {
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
    if (saved) unmark();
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
  }

  std::unique_ptr<ControlStore> store_;
  std::filesystem::path mark_;
};

}  // namespace

std::unique_ptr<ControlStore> with_new_fabric_mark(std::unique_ptr<ControlStore> store,
                                                   std::filesystem::path mark) {
  return std::make_unique<MarkedStore>(std::move(store), std::move(mark));
}

}  // namespace weft
