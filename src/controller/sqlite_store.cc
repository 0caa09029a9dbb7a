#include "controller/sqlite_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include "core/control/encoding.h"

namespace weft {
namespace {

using Database = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;
using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

class SqliteStore : public ControlStore {
 public:
  explicit SqliteStore(std::filesystem::path file) : file_(std::move(file)) {}

  // Reads the table too, so that damage shows now.
  Status set_up() {
    sqlite3* database = nullptr;
    database_.reset();
    is_open_ = sqlite3_open(file_.c_str(), &database) == SQLITE_OK;
    database_.reset(database);
    constexpr const char* kScript =
        "PRAGMA synchronous = EXTRA;"
        "CREATE TABLE IF NOT EXISTS state (name TEXT PRIMARY KEY, record BLOB NOT NULL);"
        "SELECT record FROM state;";
    if (sqlite3_exec(database_.get(), kScript, nullptr, nullptr, nullptr) == SQLITE_OK) return {};
    return failure("open");
  }

  bool is_damaged() const {
    const int code = sqlite3_errcode(database_.get());
    return code == SQLITE_CORRUPT || code == SQLITE_NOTADB;
  }

  Result<Duration> claim() override { return kForGood; }

  Result<std::string> load() override {
    const Statement query = prepare("SELECT record FROM state WHERE name = 'config'");
    const int outcome = sqlite3_step(query.get());
    if (outcome == SQLITE_DONE) return std::string();
    if (outcome != SQLITE_ROW) return failure("read");
    const auto* bytes = static_cast<const char*>(sqlite3_column_blob(query.get(), 0));
    return std::string(bytes, bytes + sqlite3_column_bytes(query.get(), 0));
  }

  Status save(const std::string& record) override {
    if (has_moved()) {
      if (Status opened = set_up(); !opened) return opened;
    }
    const Statement update = prepare("REPLACE INTO state VALUES ('config', ?)");
    if (!update) return failure("write");
    sqlite3_bind_blob64(update.get(), 1, record.data(), record.size(), SQLITE_STATIC);
    const int outcome = sqlite3_step(update.get());
    if (outcome == SQLITE_DONE) return {};
    // A sync can fail after the change has been made.
    return Error{outcome == SQLITE_IOERR ? kInDoubt : ErrorCode::kStorage,
                 failure("write").message};
  }

 private:
  // SQLite refuses to write to a file that has been deleted or replaced.
  bool has_moved() const {
    int moved = 1;
    if (!is_open_) return true;
    sqlite3_file_control(database_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &moved);
    return moved != 0;
  }

  Statement prepare(const char* text) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(database_.get(), text, -1, &statement, nullptr);
    return {statement, sqlite3_finalize};
  }

  Error failure(std::string_view action) const {
    return {ErrorCode::kStorage,
            fmt::format("the controller cannot {} {}: {}. Check that disk; the file may be "
                        "deleted, since the fabric remembers what was in it",
                        action, file_.string(), sqlite3_errmsg(database_.get()))};
  }

  std::filesystem::path file_;
  bool is_open_ = false;
  Database database_{nullptr, sqlite3_close};
};

}  // namespace

Result<std::unique_ptr<ControlStore>> open_sqlite_store(const std::filesystem::path& file) {
  std::error_code reported_by_sqlite;
  std::filesystem::create_directories(file.parent_path(), reported_by_sqlite);
  auto store = std::make_unique<SqliteStore>(file);
  Status ready = store->set_up();
  if (!ready && store->is_damaged()) {
    spdlog::warn("event=damaged_store_set_aside file={}", file.string());
    store.reset();
    std::filesystem::rename(file, file.string() + ".damaged", reported_by_sqlite);
    store = std::make_unique<SqliteStore>(file);
    ready = store->set_up();
  }
  if (!ready) return ready.error();
  return std::unique_ptr<ControlStore>(std::move(store));
}

std::optional<uint64_t> read_controllers_fabric_id(const std::filesystem::path& state) {
  const Result<std::unique_ptr<ControlStore>> store = open_sqlite_store(state / kDatabaseFile);
  const Result<std::string> record = store ? (*store)->load() : store.error();
  if (record && record->empty()) return std::nullopt;
  return record ? fabric_of_record(*record) : 0;
}

}  // namespace weft
