#include "client/named_types.h"

#include <fmt/core.h>

#include "client_protocol/protocol.h"
#include "core/base/hash.h"
#include "core/base/invalid.h"

namespace weft::clients {
namespace {

constexpr size_t kMostTypes = 1 << 20;

}  // namespace

std::string shorten_type_name(std::string_view name) {
  if (is_type_name(name)) return std::string(name);
  const std::string hash = fmt::format("#{:016x}", hash_of(name));
  std::string start(name.substr(0, kLongestTypeName - hash.size()));
  std::ranges::replace_if(start, std::not_fn(is_printable), '?');
  return start + hash;
}

Result<int> NamedTypes::number_of(Element element, std::string_view name) {
  NamedType type{element, shorten_type_name(name)};
  if (const auto known = numbers_.find(type); known != numbers_.end()) return known->second;
  if (types_.size() == kMostTypes) return invalid("a client may name only {} types", kMostTypes);
  const int number = kFirst + static_cast<int>(types_.size());
  types_.push_back(nullptr);
  types_.back() = &numbers_.emplace(std::move(type), number).first->first;
  return number;
}

const NamedType* NamedTypes::find(int number) const {
  return number >= kFirst && number - kFirst < std::ssize(types_) ? types_[number - kFirst]
                                                                  : nullptr;
}

}  // namespace weft::clients
