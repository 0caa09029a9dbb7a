#include "unit/collective/executor.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

namespace weft {
namespace {

constexpr std::byte kRubbish{0xa5};
constexpr size_t kWindowSlots = 6;
constexpr double kCrashesPerSlot = 0.03;

}  // namespace

Executor::Executor(const Collective& collective, const Roster& roster, const Settings& settings,
                   std::vector<Bytes> inputs, uint64_t seed, const Relief& relief)
    : collective_(collective),
      roster_(roster),
      settings_(settings),
      slot_bytes_(settings.slot_bytes()),
      random_(seed),
      for_helpers_(mix(seed, settings.lanes)),
      inputs_(std::move(inputs)) {
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    outputs_.emplace_back(buffer_sizes(collective, roster, rank).output_bytes, kRubbish);
  }
  hosts_.resize(roster.members());
  for (int member = 0; member < roster.members(); ++member) {
    if (for_helpers_.chance(0.5)) continue;
    const RoomForHelpers room = RoomForHelpers::of(collective, roster, roster.hosts()[member]);
    hosts_[member].for_helpers.assign(room.bytes(), kRubbish);
    hosts_[member].pace_of_helpers = for_helpers_.unit();
  }
  follow(relief, 0);
}

void Executor::follow(const Relief& relief, size_t shared_epochs) {
  relief_ = relief;
  for (int member = 0; member < roster_.members(); ++member) {
    Host& host = hosts_[member];
    host.schedule =
        std::move(*plan(collective_, roster_, roster_.hosts()[member], settings_, relief));
    host.scratch.resize(host.schedule.scratch_bytes, kRubbish);
    host.progress.resize(host.schedule.incoming.size());
    carry_over_progress(host.schedule, shared_epochs, slot_bytes_, host.progress);
  }
}

std::string Executor::change_plan_after(uint64_t steps, const Relief& greater) {
  if (std::string problem = connect(); !problem.empty()) return problem;
  run_badly(steps);
  follow(greater, greater.epochs_shared_with(relief_));
  return "";
}

std::string Executor::run(Manner manner) {
  if (std::string problem = connect(); !problem.empty()) return problem;
  manner == Manner::kBadly ? run_badly() : run_smoothly();
  for (const Flow& flow : flows_) {
    if (saved_slots(flow) < flow.received.size()) {
      return fmt::format("deadlock: stream {} of member {}", flow.stream, flow.receiver);
    }
  }
  for (const Host& host : hosts_) {
    RankWork& work = host.storage->rank_work();
    while (work.help()) {
    }
    if (work.copies && !work.copies->is_complete()) return "a piece of a result never became final";
  }
  return "";
}

// Only the first flow that can move does, so the last in the order starve until it is redrawn.
void Executor::run_badly(uint64_t steps) {
  const uint64_t patience = uint64_t{1} << random_.below(12);
  do {
    if (random_.below(patience) == 0) random_.shuffle(flows_);
  } while (steps-- > 0 &&
           std::ranges::any_of(flows_, [&](Flow& flow) { return step(flow, kCrashesPerSlot); }));
}

void Executor::run_smoothly() {
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (Flow& flow : flows_) {
      while (step(flow, 0)) has_moved = true;
    }
  }
}

std::string Executor::connect() {
  flows_.clear();
  for (int member = 0; member < roster_.members(); ++member) attach(member);
  std::map<std::tuple<int, int, int>, const Stream*> offered;
  for (int member = 0; member < roster_.members(); ++member) {
    for (const Stream& stream : hosts_[member].schedule.outgoing) {
      if (stream.ranges.empty()) continue;
      const std::tuple key(member, roster_.member_at(stream.peer), stream.ordinal);
      if (!offered.emplace(key, &stream).second) return "two streams share an ordinal";
    }
  }

  for (int member = 0; member < roster_.members(); ++member) {
    int index = 0;
    for (const Stream& stream : hosts_[member].schedule.incoming) {
      Flow flow{roster_.member_at(stream.peer), member, index++, slots_of(stream),
                slots_of(stream)};
      if (flow.sender != member && !stream.ranges.empty()) {
        const auto offer = offered.extract({flow.sender, member, stream.ordinal});
        if (offer.empty()) return "a stream has no sender";
        if (offer.mapped()->layout != stream.layout) return "two ends lay a stream out differently";
        flow.sent = slots_of(*offer.mapped());
      }
      if (!std::ranges::equal(flow.sent, flow.received, {}, &Slot::length, &Slot::length)) {
        return "the ends of a stream disagree";
      }
      flows_.push_back(std::move(flow));
    }
  }
  return offered.empty() ? "" : "a stream has no receiver";
}

std::vector<Executor::Slot> Executor::slots_of(const Stream& stream) const {
  std::vector<Slot> slots;
  for (const Range& range : stream.ranges) {
    const Terms* terms =
        stream.terms.empty() ? nullptr : &stream.terms[&range - stream.ranges.data()];
    for (uint64_t at = 0; at < range.length; at += slot_bytes_) {
      const uint64_t length = std::min<uint64_t>(slot_bytes_, range.length - at);
      slots.push_back({&range, at, static_cast<int>(length), terms});
    }
  }
  return slots;
}

void Executor::attach(int member) {
  Host& host = hosts_[member];
  OperationMemory memory{.scratch = host.scratch,
                         .progress = host.progress,
                         .for_helpers = host.for_helpers,
                         .call_helpers = [] {},
                         .do_helpers_pay = for_helpers_.chance(0.8)};
  for (const int rank : roster_.ranks_of(member)) {
    memory.ranks.push_back({inputs_[rank], outputs_[rank], factors_[rank]});
  }
  host.storage = std::move(*MemoryStorage::make(collective_, roster_, roster_.hosts()[member],
                                                host.schedule, slot_bytes_, std::move(memory)));
}

void Executor::let_helpers_work(int member) {
  const Host& host = hosts_[member];
  while (for_helpers_.chance(host.pace_of_helpers) && host.storage->rank_work().help()) {
  }
}

void Executor::restart(int member) {
  attach(member);
  for (Flow& flow : flows_) {
    if (flow.receiver == member) flow.written_ahead.clear();
  }
}

bool Executor::is_open(int member, const Slot& slot) const {
  const uint64_t end = slot.range->in_tensor(slot.at + slot.length, slot_bytes_);
  const auto has_passed = [&](Gate gate) {
    return gate.is_open() ||
           gate.passed_at(hosts_[member].storage->saved(gate.stream), slot_bytes_) >= end;
  };
  return std::ranges::all_of(slot.range->gates, has_passed) &&
         (slot.terms == nullptr || std::ranges::all_of(*slot.terms, has_passed, &Term::gate));
}

size_t Executor::saved_slots(const Flow& flow) const {
  return hosts_[flow.receiver].storage->saved(flow.stream) / slot_bytes_;
}

bool Executor::step(Flow& flow, double chance_of_crash) {
  std::vector<size_t> ready;
  const size_t first = saved_slots(flow);
  for (size_t index = first; index < std::min(first + kWindowSlots, flow.sent.size()); ++index) {
    if (!is_open(flow.sender, flow.sent[index])) break;
    if (!is_open(flow.receiver, flow.received[index])) break;
    if (!flow.written_ahead.contains(index)) ready.push_back(index);
  }
  if (ready.empty()) return false;

  let_helpers_work(flow.sender);
  let_helpers_work(flow.receiver);
  const size_t index = ready[random_.below(ready.size())];
  const Slot& sent = flow.sent[index];
  const Slot& received = flow.received[index];
  MemoryStorage& storage = *hosts_[flow.receiver].storage;
  if (random_.chance(chance_of_crash)) {
    const Bytes torn(received.length, kRubbish);
    storage.write(*received.range, received.at, received.length, Payload::borrow(torn.data()));
    restart(flow.receiver);
    return true;
  }

  storage.write(*received.range, received.at, received.length,
                sent.terms != nullptr
                    ? storage.combine(*sent.range, *sent.terms, sent.at, sent.length)
                    : hosts_[flow.sender].storage->read(*sent.range, sent.at, sent.length));
  flow.written_ahead.insert(index);
  size_t complete = first;
  while (flow.written_ahead.erase(complete) > 0) ++complete;
  storage.save(flow.stream, complete * slot_bytes_);
  return true;
}

}  // namespace weft
