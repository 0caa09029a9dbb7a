#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace weft {

template <std::unsigned_integral Number>
constexpr Number in_network_order(Number number) {
  static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__);
  return static_cast<Number>(__builtin_bswap64(number) >> (64 - 8 * sizeof(Number)));
}

// A number as the network orders it, at any alignment: a field of a struct that mirrors a header.
template <typename Number>
class BigEndian {
 public:
  BigEndian() = default;
  BigEndian(Number value) {
    const Number ordered = in_network_order(value);
    std::memcpy(bytes_, &ordered, sizeof(bytes_));
  }

  operator Number() const {
    Number ordered = 0;
    std::memcpy(&ordered, bytes_, sizeof(bytes_));
    return in_network_order(ordered);
  }

 private:
  std::byte bytes_[sizeof(Number)] = {};
};

template <typename Layout>
Layout load(const std::byte* bytes) {
  Layout layout;
  std::memcpy(&layout, bytes, sizeof(layout));
  return layout;
}

template <typename Layout>
void store(const Layout& layout, std::byte* bytes) {
  std::memcpy(bytes, &layout, sizeof(layout));
}

// Writes big-endian fields into memory that the caller has sized.
class ByteWriter {
 public:
  explicit ByteWriter(std::byte* next) : next_(next) {}

  template <std::unsigned_integral Number>
  void put(Number number) {
    number = in_network_order(number);
    std::memcpy(next_, &number, sizeof(number));
    next_ += sizeof(number);
  }

  void put_bytes(std::span<const std::byte> bytes) {
    next_ = std::copy(bytes.begin(), bytes.end(), next_);
  }
  void put_text(std::string_view text) { put_bytes(std::as_bytes(std::span(text))); }

 private:
  std::byte* next_;
};

// Reads them from anybody. Past the end it yields zeros and remembers, so a parser checks once.
class ByteReader {
 public:
  explicit ByteReader(std::span<const std::byte> bytes) : rest_(bytes) {}

  template <std::unsigned_integral Number>
  Number get() {
    Number number = 0;
    const auto bytes = get_bytes(sizeof(number));
    if (!bytes.empty()) std::memcpy(&number, bytes.data(), sizeof(number));
    return in_network_order(number);
  }

  std::span<const std::byte> get_bytes(size_t count) {
    if (count > rest_.size()) {
      ok_ = false;
      return {};
    }
    const auto bytes = rest_.first(count);
    rest_ = rest_.subspan(count);
    return bytes;
  }

  std::string_view get_rest_as_text() {
    const auto bytes = get_bytes(left());
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  size_t left() const { return rest_.size(); }
  bool ok() const { return ok_; }

 private:
  std::span<const std::byte> rest_;
  bool ok_ = true;
};

}  // namespace weft
