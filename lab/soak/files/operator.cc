#include "lab/soak/files/operator.h"

#include <fmt/core.h>

#include <algorithm>

namespace weft::soak {
namespace {

std::string folder_of(FileStep::Target target) {
  constexpr const char* kFolders[] = {"transfers/partial/", "transfers/records/",
                                      "transfers/sending/", "transfers/turns/",
                                      "transfers/archive/"};
  return kFolders[target];
}

bool belongs_to(const std::string& path, const sim::Task& task) {
  return path.find(fmt::format("{:016x}", task.id.group)) != std::string::npos;
}

// The fault phase's ordinary files are always spared, so that their checkers need no excuse.
std::vector<std::string> paths_under(const std::string& folder, const Plan& plan,
                                     const MemoryDisk& disk) {
  std::vector<std::string> paths = disk.paths_under(folder);
  std::erase_if(paths, [&](const std::string& path) {
    return std::ranges::any_of(plan.fault_phase, [&](const Session& session) {
      return belongs_to(path, *session.tasks.front());
    });
  });
  return paths;
}

std::vector<std::string> victims(const Plan& plan, const SharedName& name, const FileStep& step,
                                 const MemoryDisk& disk) {
  std::vector<std::string> paths = paths_under(folder_of(step.target), plan, disk);
  if (step.hits_whole_folder()) return paths;
  std::erase_if(paths, [&](const std::string& path) {
    return !belongs_to(path, name.versions[step.version]);
  });
  // A journal has two files. Often only one of them is changed, and then it may be either.
  if (paths.size() == 2 && step.share < 0.5) {
    paths.erase(paths.begin() + (step.share < 0.25 ? 0 : 1));
  }
  return paths;
}

void flip_byte(Contents& contents, uint64_t offset) {
  std::byte byte{};
  contents.read(offset, {&byte, 1});
  byte = ~byte;
  contents.put(offset, Contents::Piece::of(offset, {&byte, 1}));
}

void tamper(const std::string& path, const FileStep& step, MemoryDisk& disk) {
  Contents contents = *disk.find(path);
  const auto offset = static_cast<uint64_t>(step.share * static_cast<double>(contents.size()));
  switch (step.kind) {
    case FileStep::kTruncate:
      contents.resize(offset);
      return disk.overwrite_from_outside(path, std::move(contents));
    case FileStep::kDamage:
      if (offset < contents.size()) flip_byte(contents, offset);
      return disk.overwrite_from_outside(path, std::move(contents));
    case FileStep::kReplace:
      return disk.create_from_outside(path, Contents::patterned(contents.size(), offset));
    case FileStep::kCopy:
      return disk.create_from_outside(path, std::move(contents));
    default:
      return disk.remove_from_outside(path);
  }
}

bool remove_if_there(const std::string& path, MemoryDisk& disk) {
  if (disk.find(path) == nullptr) return false;
  disk.remove_from_outside(path);
  return true;
}

}  // namespace

HostId host_of(const SharedName& name, const FileStep& step) {
  const bool is_at_sender =
      step.is_request() || (step.is_tampering() && step.target == FileStep::kSendersJournal);
  return is_at_sender ? name.sender_of(step.version) : name.receiver;
}

bool interfere(const Plan& plan, const SharedName& name, const FileStep& step, MemoryDisk& disk) {
  // On this disk, a folder exists for as long as there is a file in it.
  const std::string obstacle = name.path() + "/obstacle";
  if (step.kind == FileStep::kMoveAway) return remove_if_there(name.path(), disk);
  if (step.kind == FileStep::kUnblock) return remove_if_there(obstacle, disk);
  if (step.kind == FileStep::kBlock) {
    remove_if_there(name.path(), disk);
    disk.create_from_outside(obstacle, {});
    return true;
  }
  if (step.kind == FileStep::kAge) {
    for (const std::string& path : paths_under("transfers/", plan, disk)) disk.age(path, 49h);
    return true;
  }
  const std::vector<std::string> paths = victims(plan, name, step, disk);
  for (const std::string& path : paths) tamper(path, step, disk);
  return !paths.empty();
}

}  // namespace weft::soak
