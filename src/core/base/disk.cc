#include "core/base/disk.h"

#include <algorithm>
#include <string_view>

namespace weft {

Result<Directory::Renamed> Directory::rename_if_unchanged(const std::string& from, uint64_t version,
                                                          const std::string& to) {
  const Result<std::optional<FileFacts>> facts = look_up(from);
  if (!facts) return facts.error();
  if (!*facts || (*facts)->version != version) return Renamed::kNo;
  const Status renamed = rename(from, to);
  return renamed ? Result<Renamed>(Renamed::kUnwatched) : renamed.error();
}

// By default the whole folder is listed at once, which suits a disk that is in memory anyway.
Listing Directory::browse(const std::string& folder) {
  using Names = std::vector<std::string>;
  const Result<Names> names = list(folder);
  return [rest = std::make_shared<Names>(names ? *names : Names())](size_t most) {
    const auto first = rest->end() - static_cast<ptrdiff_t>(std::min(most, rest->size()));
    Names some(first, rest->end());
    rest->erase(first, rest->end());
    return some;
  };
}

bool is_contained_name(const std::string& name) {
  const auto is_control = [](unsigned char letter) { return letter < 0x20 || letter == 0x7f; };
  if (std::ranges::any_of(name, is_control)) return false;
  for (size_t start = 0; start <= name.size();) {
    const size_t end = std::min(name.find('/', start), name.size());
    const std::string_view part = std::string_view(name).substr(start, end - start);
    if (part.empty() || part == "." || part == "..") return false;
    start = end + 1;
  }
  return true;
}

}  // namespace weft
