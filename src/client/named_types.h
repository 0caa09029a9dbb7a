#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/result.h"
#include "core/collective/reduction.h"

namespace weft::clients {

// Handled as its element, but told apart from it, and from other types, by its name.
struct NamedType {
  Element element = Element::kByte;
  std::string name;

  auto operator<=>(const NamedType&) const = default;
};

// What cannot be sent as it is ends in a hash of the whole, so that different names stay different.
std::string shorten_type_name(std::string_view name);

// The numbers that a client has given to named types. They mean nothing to other clients.
class NamedTypes {
 public:
  static constexpr int kFirst = 1 << 16;

  Result<int> number_of(Element element, std::string_view name);
  const NamedType* find(int number) const;

 private:
  std::map<NamedType, int> numbers_;
  std::vector<const NamedType*> types_;
};

}  // namespace weft::clients
