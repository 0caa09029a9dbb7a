#include "spoilt_outputs.h"

#include <list>
#include <map>

#include "group.h"

namespace weft::pytorch::spoilt_outputs {
namespace {

// Of one tensor.
struct Spoilt {
  Buffers bytes;
  WeakStorage storage;
  Error failure;

  const std::shared_ptr<Receipt>& receipt() const { return failure.receipts().front(); }
  bool is_over() const {
    return bytes.hulls.empty() || storage.expired() || receipt()->is_signed();
  }
};

using Key = std::pair<uintptr_t, uint64_t>;  // A group's address, and a task's serial.

struct Record {
  std::mutex mutex;
  std::map<Key, std::weak_ptr<Task>> launched;  // The unfinished ones that have outputs.
  std::list<Spoilt> spoilt;
};

Key key_of(const Group& group, uint64_t serial) {
  return {reinterpret_cast<uintptr_t>(&group), serial};
}

Key key_of(const Task& task) {
  return key_of(task.group(), task.place().second);
}

// A group fails as a whole, so it is enough to find one task of each that still goes on.
void look_for_failures_between(Key after, Key end) {
  Record& record = of_this_process<Record>();
  for (;;) {
    std::unique_lock lock(record.mutex);
    const auto next = record.launched.upper_bound(after);
    if (next == record.launched.end() || next->first >= end) return;
    after = next->first;
    const std::shared_ptr<Task> task = next->second.lock();
    lock.unlock();
    if (task && !task->advance({})) after.second = UINT64_MAX;
  }
}

}  // namespace

void note_launch(const std::shared_ptr<Task>& task, const Buffers& outputs) {
  Record& record = of_this_process<Record>();
  const std::lock_guard lock(record.mutex);
  record.launched.emplace(key_of(*task), task);
  record.spoilt.remove_if(std::mem_fn(&Spoilt::is_over));
  for (Spoilt& each : record.spoilt) {
    if (may_overlap(each.bytes, outputs)) each.bytes = without(each.bytes, outputs);
  }
}

void note_end(const Task& task) {
  Record& record = of_this_process<Record>();
  const std::lock_guard lock(record.mutex);
  record.launched.erase(key_of(task));
}

void add(const Buffers& outputs, const Error& failure) {
  Record& record = of_this_process<Record>();
  const std::lock_guard lock(record.mutex);
  for (size_t each = 0; each < outputs.storages.size(); ++each) {
    Buffers one{.list = {outputs.list[each]},
                .hulls = {outputs.hulls[each]},
                .row_bytes = {outputs.row_bytes[each]}};
    if (outputs.list[each].axes != nullptr) one.axes = outputs.axes;
    record.spoilt.push_back({std::move(one), outputs.storages[each], failure});
  }
}

void look_for_failures_outside(const Group& reader) {
  look_for_failures_between({}, key_of(reader, 0));
  look_for_failures_between(key_of(reader, UINT64_MAX), {UINTPTR_MAX, 0});
}

void look_for_failures_in(const Group& group) {
  look_for_failures_between(key_of(group, 0), key_of(group, UINT64_MAX));
}

std::optional<Error> refusal_to_read(const Buffers& inputs, const Group& reader) {
  Record& record = of_this_process<Record>();
  const std::lock_guard lock(record.mutex);
  record.spoilt.remove_if(std::mem_fn(&Spoilt::is_over));
  std::optional<Error> refusal;
  for (const Spoilt& each : record.spoilt) {
    if (each.receipt() == reader.receipt() || !overlap(each.bytes, inputs)) continue;
    if (!refusal) {
      refusal = error(WEFT_ABORTED, "an earlier call that was to write this call's input has ",
                      "failed, and nobody has asked: wait for it, and fill the input again. Its ",
                      "error: ", each.failure.message());
      refusal->add_receipt(reader.receipt());
    }
    refusal->add_receipt(each.receipt());
  }
  return refusal;
}

}  // namespace weft::pytorch::spoilt_outputs
