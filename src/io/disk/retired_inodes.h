#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace weft {

// Keeps the inode of a file that had two names from going to another such file within a day. A
// backup tool remembers these inodes by number for as long as it runs, and would store the new file
// as a link to its copy of the old one.
//
// Each retired number names an empty file in a folder. These calls block. Their failures are not
// reported, since a full disk must not keep files from being freed.
class RetiredInodes {
 public:
  explicit RetiredInodes(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Before the inode is freed.
  void add(uint64_t inode) const;

  // For an empty file that has just been made. If its number is retired, this moves it away, where
  // it keeps that number from being used again, and returns true.
  bool set_aside(int folder, const std::string& name) const;

  void forget_old() const;

 private:
  std::filesystem::path folder_;
};

}  // namespace weft
