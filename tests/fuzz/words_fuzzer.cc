// Quantities, names and keys as people type them. Whatever is read must read back the same.
#include "client/invitation.h"
#include "config/units.h"
#include "core/base/check.h"
#include "core/base/hash.h"
#include "core/topology/names.h"
#include "core/wire/key_ring.h"
#include "input.h"

namespace weft {

void fuzz(Input input) {
  const std::string_view text = input.text();
  const Shape shape{5, 3, 7};
  if (const auto size = parse_size(text)) WEFT_CHECK(*parse_size(format_size(*size)) == *size);
  if (const auto time = parse_duration(text)) {
    WEFT_CHECK(*parse_duration(format_duration(*time)) == *time);
  }
  if (const auto rate = parse_rate(text)) WEFT_CHECK(parse_rate(format_rate(*rate)).ok());
  if (const auto node = NodeId::parse(text)) WEFT_CHECK(NodeId::parse(node->name()) == node);
  if (const auto key = FabricKey::parse(text)) WEFT_CHECK(FabricKey::parse(key->to_text()) == key);
  if (const auto keys = KeyRing::parse(text)) WEFT_CHECK(KeyRing::parse(keys->to_text()) == keys);
  const std::string checked = clients::encode(hash_of(text, clients::Invitation::kFormat), text);
  if (const auto invitation = clients::Invitation::decode(checked)) {
    WEFT_CHECK(invitation->encoded() == checked);
  }
  if (const auto node = parse_node(text, shape)) {
    WEFT_CHECK(shape.contains(*node) || shape.has_plane(*node) || node->is_controller());
  }
  if (const auto links = parse_link(text, shape)) {
    for (Link link : *links) WEFT_CHECK(shape.contains(link));
  }
  if (const auto hosts = parse_hosts(text, shape)) {
    for (HostId host : *hosts) WEFT_CHECK(host < shape.hosts());
  }
}

}  // namespace weft
