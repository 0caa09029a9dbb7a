#include "config/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "core/base/invalid.h"
#include "io/descriptor.h"

namespace weft {

namespace fs = std::filesystem;

Result<std::string> read_text_file(const fs::path& path) {
  // A stream would take a failed read for the end of the file.
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  char chunk[4096];
  ssize_t count = -1;
  while (file.is_open() && (count = read(file.get(), chunk, sizeof(chunk))) > 0) {
    text.append(chunk, count);
    if (const size_t zero = text.find('\0', text.size() - count); zero != std::string::npos) {
      return invalid(
          "{}:{}: this has a zero byte, as UTF-16 or a damaged file does; save it as UTF-8 text",
          path.string(), 1 + std::ranges::count(text.substr(0, zero), '\n'));
    }
  }
  if (count < 0) return system_error("cannot read " + path.string(), ErrorCode::kInvalid);
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  if (text.find('\r') == std::string::npos) return text;
  boost::replace_all(text, "\r\n", "\n");
  std::ranges::replace(text, '\r', '\n');
  return text;
}

Status write_private_file(const fs::path& path, const std::string& text) {
  unlink(path.c_str());  // An old one may be readable by others.
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open() || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      fsync(file.get()) != 0) {
    return system_error("cannot write " + path.string(), ErrorCode::kStorage);
  }
  return {};
}

Status replace_private_file(const fs::path& path, const std::string& text, const fs::path& model) {
  const fs::path draft = path.string() + ".new";
  if (Status written = write_private_file(draft, text); !written) return written;
  struct stat old {};
  const Descriptor folder(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (stat(model.c_str(), &old) != 0 || lchown(draft.c_str(), old.st_uid, old.st_gid) != 0 ||
      rename(draft.c_str(), path.c_str()) != 0 || fsync(folder.get()) != 0) {
    return system_error("cannot replace " + path.string(), ErrorCode::kStorage);
  }
  return {};
}

}  // namespace weft
