#include "call.h"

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

std::vector<Bytes> sorted_rows_of(const Buffers& buffers) {
  std::vector<Bytes> rows;
  for (size_t each = 0; each < buffers.hulls.size(); ++each) {
    append_rows(rows, buffers.hulls[each].first(buffers.row_bytes[each]),
                {buffers.list[each].axes, buffers.list[each].num_axes});
  }
  std::ranges::sort(rows, {}, [](Bytes row) { return row.data(); });
  return rows;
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

bool covers(const Buffers& outer, const Buffers& inner) {
  const std::vector<Bytes> rows = sorted_rows_of(outer);
  return std::ranges::all_of(sorted_rows_of(inner), [&](Bytes row) {
    const auto next = std::ranges::upper_bound(rows, row.data(), {}, &Bytes::data);
    return next != rows.begin() &&
           row.data() + row.size() <= std::prev(next)->data() + std::prev(next)->size();
  });
}

Buffers in_scratch(const Buffers& buffers, std::vector<std::byte>& scratch) {
  size_t count = 0;
  size_t bytes = 0;
  for (size_t each = 0; each < buffers.list.size(); ++each) {
    const weft_buffer& buffer = buffers.list[each];
    size_t rows = 1;
    for (const weft_axis& axis : std::span(buffer.axes, buffer.num_axes)) rows *= axis.count;
    count += rows * buffer.count;
    bytes += rows * buffers.row_bytes[each];
  }
  scratch.resize(bytes);
  return {.list = {{scratch.data(), count}}, .hulls = {scratch}, .row_bytes = {bytes}};
}

}  // namespace weft::pytorch
