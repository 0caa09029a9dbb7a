#include "lab/testbed/nodes/power_cut/undo_log.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "io/disk/whole_io.h"

namespace weft {

namespace fs = std::filesystem;

// In the log: its length, and then itself as CBOR.
struct UndoLog::Entry {
  enum Kind : uint8_t { kRemove, kRestoreBytes, kRenameBack } kind = kRemove;
  std::string name;
  std::string renamed_to;
  uint64_t size = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  std::vector<uint8_t> bytes;  // Empty if they were all zero, as nearly all are.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Entry, kind, name, renamed_to, size, offset, length, bytes)
};

UndoLog::UndoLog(fs::path state_directory) : directory_(std::move(state_directory)) {
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory_ / kFolder, error)) {
    generations_[std::strtoull(entry.path().filename().c_str(), nullptr, 10)] = entry.path();
  }
  if (!generations_.empty()) next_generation_ = generations_.rbegin()->first + 1;
}

Status UndoLog::before_creating(const std::string& name) {
  return append({Entry::kRemove, name});
}

Status UndoLog::before_changing(const std::string& name, File& file, uint64_t offset,
                                uint64_t length) {
  const Result<FileFacts> facts = file.facts();
  if (!facts) return facts.error();
  const uint64_t size = facts->size;
  length = offset < size ? std::min(length, size - offset) : 0;
  std::vector<uint8_t> bytes(length);
  const Status read = file.read(offset, std::as_writable_bytes(std::span(bytes)));
  if (!read) return read;
  if (std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; })) bytes.clear();
  return append({Entry::kRestoreBytes, name, "", size, offset, length, std::move(bytes)});
}

Status UndoLog::before_removing(const std::string& name) {
  if (Status opened = open_generation(); !opened) return opened;
  const fs::path kept = generations_.rbegin()->second / std::to_string(log_size_);
  if (::link((directory_ / name).c_str(), kept.c_str()) != 0) {
    return errno == ENOENT ? Status() : disk_error("keep a link to", name);
  }
  return append({Entry::kRenameBack, name, kept.lexically_relative(directory_)});
}

Status UndoLog::before_renaming(const std::string& from, const std::string& to) {
  return append({Entry::kRenameBack, from, to});
}

uint64_t UndoLog::close_generation() {
  log_ = Descriptor();
  return next_generation_;
}

void UndoLog::discard_before(uint64_t generation) {
  while (!generations_.empty() && generations_.begin()->first < generation) {
    const fs::path folder = generations_.extract(generations_.begin()).mapped();
    std::error_code ignored;
    fs::remove(folder / "log", ignored);  // First, since the rest means nothing without it.
    fs::remove_all(folder, ignored);
  }
}

Result<uint64_t> UndoLog::undo_all() {
  std::vector<Entry> entries;
  for (const auto& [number, folder] : generations_) {
    std::ifstream log(folder / "log", std::ios::binary);
    // A last entry that is cut short describes a change that was never made.
    for (uint32_t length = 0; log.read(reinterpret_cast<char*>(&length), sizeof(length));) {
      std::string encoded(length, '\0');
      if (!log.read(encoded.data(), length)) break;
      entries.push_back(nlohmann::json::from_cbor(encoded).get<Entry>());
    }
  }
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (Status undone = undo(*entry); !undone) return undone.error();
  }
  discard_before(close_generation());
  return entries.size();
}

Status UndoLog::open_generation() {
  if (log_.is_open()) return {};
  const fs::path generation = directory_ / kFolder / fmt::format("{:020}", next_generation_);
  if (::mkdir(generation.c_str(), 0700) != 0) return disk_error("make", generation);
  generations_[next_generation_++] = generation;
  log_ = Descriptor(::open((generation / "log").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  log_size_ = 0;
  return log_.is_open() ? Status() : disk_error("write in", generation);
}

Status UndoLog::append(Entry entry) {
  if (Status opened = open_generation(); !opened) return opened;
  std::vector<uint8_t> encoded = nlohmann::json::to_cbor(entry);
  const auto length = static_cast<uint32_t>(encoded.size());
  const auto* prefix = reinterpret_cast<const uint8_t*>(&length);
  encoded.insert(encoded.begin(), prefix, prefix + sizeof(length));
  const Status written =
      write_whole(log_.get(), kFolder, log_size_, std::as_bytes(std::span(encoded)));
  log_size_ += encoded.size();
  if (!written) log_ = Descriptor();  // Nothing may follow an entry that is cut short.
  return written;
}

// The node may have died between noting a change and making it, so each step must be harmless then.
Status UndoLog::undo(const Entry& entry) const {
  const fs::path path = directory_ / entry.name;
  std::error_code ignored;
  if (entry.kind == Entry::kRemove) {
    fs::remove(path, ignored);
    return {};
  }
  if (entry.kind == Entry::kRenameBack) {
    if (!fs::exists(path, ignored)) fs::rename(directory_ / entry.renamed_to, path, ignored);
    return {};
  }
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.is_open()) return errno == ENOENT ? Status() : disk_error("open", path);
  if (::ftruncate(file.get(), entry.size) != 0) return disk_error("resize", path);
  std::vector<uint8_t> bytes = entry.bytes;
  bytes.resize(entry.length);
  return write_whole(file.get(), path, entry.offset, std::as_bytes(std::span(bytes)));
}

}  // namespace weft
