#include "controller/new_fabric_mark.h"

namespace weft {
namespace {

class MarkedStore final : public ControlStore {
 public:
  MarkedStore(std::unique_ptr<ControlStore> store, std::filesystem::path mark)
      : store_(std::move(store)), mark_(std::move(mark)) {}

  Result<Duration> claim() override { return store_->claim(); }

  Result<std::string> load() override {
    Result<std::string> record = store_->load();
    std::error_code unreadable;
    if (record && record->empty() && std::filesystem::exists(mark_, unreadable)) {
      return std::string(kNewFabric);
    }
    return record;
  }

  Status save(const std::string& record) override {
    Status saved = store_->save(record);
    std::error_code tried_again_at_next_save;
    if (saved) std::filesystem::remove(mark_, tried_again_at_next_save);
    return saved;
  }

 private:
  std::unique_ptr<ControlStore> store_;
  std::filesystem::path mark_;
};

}  // namespace

std::unique_ptr<ControlStore> with_new_fabric_mark(std::unique_ptr<ControlStore> store,
                                                   std::filesystem::path mark) {
  return std::make_unique<MarkedStore>(std::move(store), std::move(mark));
}

}  // namespace weft
