#pragma once

#include <boost/dynamic_bitset.hpp>
#include <cstdint>

namespace weft {

// Unlike std::vector<bool>, it is not compared and counted one bit at a time. Its blocks are the
// bytes of a bitmap in a message.
using Bitmap = boost::dynamic_bitset<uint8_t>;

template <typename Visitor>
void for_each_bit(const Bitmap& bits, const Visitor& visit) {
  for (size_t at = bits.find_first(); at != Bitmap::npos; at = bits.find_next(at)) visit(at);
}

}  // namespace weft
