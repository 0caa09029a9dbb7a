#include "core/base/durable_value.h"

#include <fmt/core.h>

#include <utility>

#include "core/base/hash.h"

namespace weft {
namespace {

constexpr uint64_t kLargestValue = 16 << 20;

struct Header {
  uint64_t serial = 0;
  uint64_t length = 0;
  uint64_t checksum = 0;
};

struct Slot {
  uint64_t serial = 0;  // 0 if it is missing or torn.
  std::string value;
};

Result<Slot> read_slot(Directory& directory, const std::string& name) {
  const Result<bool> exists = directory.exists(name);
  if (!exists) return exists.error();
  if (!*exists) return Slot{};
  Result<std::unique_ptr<File>> file = directory.open_to_read(name);
  if (!file) return file.error();
  const Result<FileFacts> facts = (*file)->facts();
  if (!facts) return facts.error();

  Header header;
  if (facts->size < sizeof(header)) return Slot{};
  Status read = (*file)->read(0, std::as_writable_bytes(std::span(&header, 1)));
  if (!read) return read.error();
  if (header.length > kLargestValue || header.length > facts->size - sizeof(header)) return Slot{};

  std::string value(header.length, '\0');
  read = (*file)->read(sizeof(header), std::as_writable_bytes(std::span(value)));
  if (!read) return read.error();
  if (header.checksum != hash_of(value, header.serial)) return Slot{};
  return Slot{header.serial, std::move(value)};
}

Status write_slot(Directory& directory, const std::string& name, const Slot& slot) {
  Result<std::unique_ptr<File>> file = directory.open(name);
  if (!file) return file.error();
  const Header header{slot.serial, slot.value.size(), hash_of(slot.value, slot.serial)};
  const Status written = (*file)->write(sizeof(header), std::as_bytes(std::span(slot.value)));
  return written ? (*file)->write(0, std::as_bytes(std::span(&header, 1))) : written;
}

}  // namespace

DurableValue::DurableValue(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

Result<DurableValue::Found> DurableValue::read(Directory& directory, const std::string& name) {
  Found newest;
  for (int index : {0, 1}) {
    Result<Slot> slot = read_slot(directory, file_name(name, index));
    if (!slot) return slot.error();
    newest.was_copied = slot->serial == newest.serial && slot->value == newest.value;
    if (slot->serial > newest.serial) newest = {std::move(slot->value), slot->serial, index};
  }
  return newest;
}

Result<bool> DurableValue::exists(Directory& directory, const std::string& name) {
  const Result<bool> first = directory.exists(file_name(name, 0));
  return first && !*first ? directory.exists(file_name(name, 1)) : first;
}

Status DurableValue::erase(Directory& directory, const std::string& name) {
  const Status first = directory.remove(file_name(name, 0));
  return first ? directory.remove(file_name(name, 1)) : first;
}

// The same bytes go to the same place, so a write that is cut short does no harm.
void DurableValue::adopt(const Found& found, Instant now) {
  serial_ = found.serial;
  spare_ = found.slot;
  if (found.value) save(*found.value, now);
}

void DurableValue::store(std::string value) {
  WEFT_CHECK(value.size() <= kLargestValue);
  waiting_ = std::move(value);
}

Status DurableValue::advance(Instant now) {
  if (Status saving = finish_saving(now); !saving) {
    failed_ = true;
    waiting_.reset();
    sync_.reset();
    return saving;
  }
  if (sync_ || !waiting_) return {};
  failed_ = false;
  ++serial_;
  save(*std::exchange(waiting_, std::nullopt), now);
  return {};
}

void DurableValue::save(std::string value, Instant now) {
  writing_ =
      disk_.run(now, [name = file_name(name_, spare_), slot = Slot{serial_, std::move(value)}](
                         Directory& directory) { return write_slot(directory, name, slot); });
  sync_ = disk_.sync(now);
}

std::function<Status(Directory&)> DurableValue::copy_job(std::string value) const {
  WEFT_CHECK(is_saved());
  return [name = file_name(name_, spare_), slot = Slot{serial_, std::move(value)}](
             Directory& directory) { return write_slot(directory, name, slot); };
}

DiskTaskOf<std::monostate> DurableValue::erase(Instant now) {
  waiting_.reset();
  writing_.reset();
  sync_.reset();
  return disk_.run(now, [name = name_](Directory& directory) { return erase(directory, name); });
}

std::string DurableValue::file_name(const std::string& name, int slot) {
  return fmt::format("{}.{}", name, slot);
}

Status DurableValue::finish_saving(Instant now) {
  const std::optional<Status> written = take_outcome(writing_, now);
  if (written && !written->ok()) return *written;
  if (writing_) return {};
  const std::optional<Status> synced = take_outcome(sync_, now);
  if (synced && synced->ok()) spare_ = 1 - spare_;
  return synced.value_or(Status());
}

}  // namespace weft
