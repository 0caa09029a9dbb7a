#include "io/disk/access_list.h"

#include <acl/libacl.h>
#include <sys/acl.h>

#include "io/disk/whole_io.h"

namespace weft {
namespace {

Status set_list(const std::filesystem::path& path, acl_type_t type, const std::string& list) {
  acl_t parsed = acl_from_text(list.c_str());
  const bool is_set = parsed != nullptr && acl_set_file(path.c_str(), type, parsed) == 0;
  Status status = is_set ? Status() : disk_error("set an access control list on", path);
  acl_free(parsed);
  return status;
}

}  // namespace

Status set_access_list(const std::filesystem::path& path, const std::string& list) {
  return set_list(path, ACL_TYPE_ACCESS, list);
}

Status set_default_access_list(const std::filesystem::path& folder, const std::string& list) {
  return set_list(folder, ACL_TYPE_DEFAULT, list);
}

bool has_access_list(const std::filesystem::path& path) {
  return acl_extended_file(path.c_str()) == 1;
}

}  // namespace weft
