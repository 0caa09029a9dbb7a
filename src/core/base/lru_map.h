#pragma once

#include <list>
#include <map>
#include <optional>
#include <utility>

namespace weft {

// A sorted map that also knows which entry has gone longest without being added or renewed. Its
// owner bounds it, by taking that one.
template <typename Key, typename Value>
class LruMap {
 public:
  using Entries = std::list<std::pair<Key, Value>>;

  LruMap() = default;
  LruMap(const LruMap&) = delete;
  LruMap& operator=(const LruMap&) = delete;

  // Both add the entry if it is missing. Only the second makes an old one the newest.
  Value& operator[](const Key& key) { return place_of(key)->second; }
  Value& renew(const Key& key) {
    entries_.splice(entries_.end(), entries_, place_of(key));
    return entries_.back().second;
  }

  Value* find(const Key& key) {
    const auto found = places_.find(key);
    return found != places_.end() ? &found->second->second : nullptr;
  }

  std::optional<Value> take(const Key& key) {
    const auto place = places_.extract(key);
    if (!place) return std::nullopt;
    std::optional<Value> value = std::move(place.mapped()->second);
    entries_.erase(place.mapped());
    return value;
  }

  size_t size() const { return places_.size(); }
  const Key& oldest() const { return entries_.front().first; }
  const Entries& by_age() const { return entries_; }  // The oldest first.
  const std::map<Key, typename Entries::iterator>& by_key() const { return places_; }

 private:
  typename Entries::iterator place_of(const Key& key) {
    const auto [place, is_new] = places_.try_emplace(key);
    if (is_new) place->second = entries_.emplace(entries_.end(), key, Value());
    return place->second;
  }

  Entries entries_;
  std::map<Key, typename Entries::iterator> places_;
};

}  // namespace weft
