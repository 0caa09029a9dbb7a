#include "lab/soak/clients/scripted_memory.h"

#include <algorithm>
#include <utility>

namespace weft::soak {
namespace {

constexpr size_t kWord = sizeof(uint32_t);

void mark(std::vector<bool>& flags, const Layout& layout, bool value) {
  for (size_t word = 0; word < layout.count; ++word) flags[layout.index_of(word)] = value;
}

}  // namespace

ScriptedMemory::ScriptedMemory(const Script::Rank& script, void* shared)
    : script_(script),
      ordinary_(shared == nullptr ? script.first_memory.size() : 0),
      words_(shared == nullptr ? ordinary_.data() : static_cast<uint32_t*>(shared),
             script.first_memory.size()) {
  std::ranges::copy(script.first_memory, words_.begin());
}

clients::Buffers ScriptedMemory::buffers_of(const Layout& layout) {
  clients::Buffers buffers;
  const weft_axis axis{layout.count, layout.stride * static_cast<ptrdiff_t>(kWord)};
  buffers.append(reinterpret_cast<std::byte*>(words_.data() + layout.first), kWord, {&axis, 1});
  if (!layout.has_accessor) return buffers;
  behind_accessors_.push_back({this, layout});
  const weft_accessor accessor{read, write, &behind_accessors_.back()};
  const weft_polled_accessor polled = polled_accessor_for(behind_accessors_.back());
  layout.first % 2 == 0 ? buffers.reach_by(&accessor) : buffers.reach_by(&polled);
  return buffers;
}

weft_polled_accessor ScriptedMemory::polled_accessor_for(Tensor& tensor) {
  const auto is_ready = [](void* context) -> int {
    auto& asked = *static_cast<Tensor*>(context);
    return ++asked.times_asked > static_cast<int>(asked.layout.count % 7);
  };
  const auto start_read = [](void* context, size_t offset, void* to, size_t bytes) {
    static_cast<Tensor*>(context)->started.emplace_back(
        [=] { return read(context, offset, to, bytes); });
    return 1;
  };
  const auto start_write = [](void* context, size_t offset, const void* from, size_t bytes) {
    static_cast<Tensor*>(context)->started.emplace_back(
        [=] { return write(context, offset, from, bytes); });
    return 1;
  };
  const auto poll = [](void* context) {
    int have_succeeded = 1;
    for (const auto& copy : std::exchange(static_cast<Tensor*>(context)->started, {})) {
      have_succeeded &= copy();
    }
    return have_succeeded != 0 ? WEFT_OK : WEFT_INVALID;
  };
  return {is_ready, start_read, start_write, poll, &tensor};
}

int ScriptedMemory::read(void* tensor, size_t offset, void* to, size_t bytes) {
  const auto& [memory, layout, times_asked, started] = *static_cast<Tensor*>(tensor);
  for (size_t word = 0; word < bytes / kWord; ++word) {
    static_cast<uint32_t*>(to)[word] = layout.read(memory->words_, offset / kWord + word);
  }
  return 1;
}

int ScriptedMemory::write(void* tensor, size_t offset, const void* from, size_t bytes) {
  const auto& [memory, layout, times_asked, started] = *static_cast<Tensor*>(tensor);
  const bool fails = std::exchange(memory->fails_a_write_, false);
  for (size_t word = 0; word < bytes / kWord / (fails ? 2 : 1); ++word) {
    layout.write(memory->words_, offset / kWord + word, static_cast<const uint32_t*>(from)[word]);
  }
  return fails ? 0 : 1;
}

bool ScriptedMemory::is_right_after(const std::vector<bool>& succeeded) const {
  Words expected = script_.first_memory;
  std::vector<bool> is_known(expected.size(), true);
  std::vector<bool> is_failed_input(expected.size());
  for (size_t number = 0; number < succeeded.size(); ++number) {
    const Script::Step& step = script_.steps[number];
    if (succeeded[number]) {
      step.output.write(expected, step.result);
      mark(is_known, step.output, true);
      continue;
    }
    mark(is_failed_input, step.input, true);
    for (size_t word = 0; word < step.output.count; ++word) {
      const size_t index = step.output.index_of(word);
      if (!is_failed_input[index]) is_known[index] = false;
    }
  }
  for (size_t index = 0; index < expected.size(); ++index) {
    if (is_known[index] && words_[index] != expected[index]) return false;
  }
  return true;
}

}  // namespace weft::soak
