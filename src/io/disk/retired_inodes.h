#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace weft {

inline constexpr char kRetiredFolder[] = "transfers/retired";

// Keeps the inode of a received file from going to another within a day of its removal. A backup
// tool may remember inodes by number for as long as it runs, and would store the new file as a link
// to its copy of the old one.
//
// Each retired number names an empty file in a folder, and one more file there lists the numbers
// that were last seen in use. These calls block. Their failures are not
// reported, since a full disk must not keep files from being freed.
class RetiredInodes {
 public:
  explicit RetiredInodes(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Before the inode is freed.
  void add(uint64_t inode) const;
  void add(int folder, const std::string& name) const;

  // For files that may be removed unnoticed. Those of the last call that are missing are retired.
  void note_in_use(std::vector<uint64_t> inodes, const std::function<void()>& note_progress) const;
  void forget_those_in_use() const;  // In a copy, whose files have other numbers.

  // For an empty file that has just been made. If its number is retired, this moves it away, where
  // it keeps that number from being used again, and returns true.
  bool set_aside(int folder, const std::string& name) const;

  void forget_old() const;

 private:
  std::filesystem::path folder_;
};

}  // namespace weft
