#include "call.h"

#include <utility>

namespace weft::pytorch {
namespace {

using Bytes = std::span<const std::byte>;

bool share_bytes(Bytes one, Bytes other) {
  return std::less()(one.data(), other.data() + other.size()) &&
         std::less()(other.data(), one.data() + one.size());
}

void append_rows(std::vector<Bytes>& rows, Bytes first, std::span<const weft_axis> axes) {
  if (axes.empty()) return rows.push_back(first);
  for (size_t index = 0; index < axes[0].count; ++index) {
    const std::byte* const start = first.data() + static_cast<ptrdiff_t>(index) * axes[0].stride;
    append_rows(rows, {start, first.size()}, axes.subspan(1));
  }
}

std::vector<Bytes> rows_of(const Buffers& buffers) {
  std::vector<Bytes> rows;
  for (size_t each = 0; each < buffers.hulls.size(); ++each) {
    append_rows(rows, buffers.hulls[each].first(buffers.row_bytes[each]),
                {buffers.list[each].axes, buffers.list[each].num_axes});
  }
  return rows;
}

std::vector<Bytes> sorted_rows_of(const Buffers& buffers) {
  std::vector<Bytes> rows = rows_of(buffers);
  std::ranges::sort(rows, {}, [](Bytes row) { return row.data(); });
  return rows;
}

// To buffers that have no axes.
void append(Buffers& buffers, Bytes row, size_t element_bytes) {
  if (buffers.hulls.empty() || std::to_address(buffers.hulls.back().end()) != row.data()) {
    buffers.list.push_back({const_cast<std::byte*>(row.data()), 0});
    buffers.hulls.push_back(row.first(0));
    buffers.row_bytes.push_back(0);
  }
  buffers.list.back().count += row.size() / element_bytes;
  buffers.row_bytes.back() += row.size();
  buffers.hulls.back() = {buffers.hulls.back().data(), buffers.row_bytes.back()};
}

// Cuts the rows where those of `taken` begin and end, and visits each piece with whether it is
// taken.
void for_each_piece(const std::vector<Bytes>& rows, const Buffers& taken, const auto& visit) {
  const std::vector<Bytes> taken_rows = sorted_rows_of(taken);
  const auto end_of = [](Bytes row) { return row.data() + row.size(); };
  for (Bytes row : rows) {
    auto next = std::ranges::upper_bound(taken_rows, row.data(), {}, end_of);
    while (!row.empty()) {
      const bool is_taken = next != taken_rows.end() && next->data() <= row.data();
      const std::byte* end = end_of(row);
      if (next != taken_rows.end()) end = std::min(end, is_taken ? end_of(*next++) : next->data());
      const size_t length = std::max(end, row.data()) - row.data();
      if (length > 0) visit(row.first(length), is_taken);
      row = row.subspan(length);
    }
  }
}

}  // namespace

bool may_overlap(const Buffers& first, const Buffers& second) {
  return std::ranges::find_first_of(first.hulls, second.hulls, share_bytes) != first.hulls.end();
}

bool overlap(const Buffers& first, const Buffers& second) {
  if (!may_overlap(first, second)) return false;
  const std::vector<Bytes> ones = sorted_rows_of(first);
  const std::vector<Bytes> others = sorted_rows_of(second);
  for (auto one = ones.begin(), other = others.begin();
       one != ones.end() && other != others.end();) {
    if (share_bytes(*one, *other)) return true;
    std::less()(one->data(), other->data()) ? ++one : ++other;
  }
  return false;
}

Buffers without(const Buffers& buffers, const Buffers& taken) {
  Buffers rest;
  for_each_piece(rows_of(buffers), taken, [&](Bytes piece, bool is_taken) {
    if (!is_taken) append(rest, piece, 1);
  });
  return rest;
}

std::optional<Buffers> divert(const Buffers& buffers, const Buffers& taken,
                              std::vector<std::byte>& scratch) {
  const std::vector<Bytes> rows = rows_of(buffers);
  const size_t element = buffers.row_bytes.front() / buffers.list.front().count;
  size_t bytes = 0;
  for (const Bytes row : rows) bytes += row.size();
  scratch.resize(bytes);

  Buffers result;
  std::byte* spare = scratch.data();
  bool is_possible = true;
  for_each_piece(rows, taken, [&](Bytes piece, bool is_taken) {
    if (piece.size() % element != 0 || (!is_taken && buffers.accessor)) is_possible = false;
    if (is_taken) piece = {std::exchange(spare, spare + piece.size()), piece.size()};
    append(result, piece, element);
  });
  if (!is_possible) return std::nullopt;
  return result;
}

}  // namespace weft::pytorch
