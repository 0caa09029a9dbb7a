#include "client/spoilt_outputs.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/undo.h"

namespace weft::clients {
namespace {

Error refusal_for(const std::optional<Error>& cause) {
  return {ErrorCode::kAborted,
          fmt::format("an earlier call that was to write this call's input has failed, and nobody "
                      "has asked: wait for its request, and fill the input again. Its error: {}",
                      cause ? cause->message : "unknown, for want of memory")};
}

}  // namespace

SpoiltOutputs::Id SpoiltOutputs::add(const std::shared_ptr<Membership>& membership,
                                     const Buffers& outputs, const Error& error) noexcept {
  if (outputs.empty()) return 0;
  const std::lock_guard lock(mutex_);
  const Id id = ++last_number_;
  try {
    failures_.emplace(id, Failure{membership, error});
    add_pieces(id, outputs.regions_without({}));
    for (Watch* const watch : watches_) {
      if (watch->inputs_.find_before(outputs, UINT64_MAX) == 0) continue;
      watch->failures_.insert(id);
      if (!watch->cause_) watch->cause_ = error;
    }
  } catch (const std::bad_alloc&) {
    has_lost_track_ = true;
    for (Watch* const watch : watches_) watch->has_lost_track_ = true;
  }
  return id;
}

void SpoiltOutputs::add_pieces(Id id, std::vector<Buffers> regions) {
  for (Buffers& region : regions) {
    const uint64_t place = ++last_number_;
    failures_.at(id).pieces.insert(place);
    Undo drop([&] { remove_piece(place); });
    index_.add(pieces_.emplace(place, Piece{std::move(region), id}).first->second.bytes, place);
    drop.cancel();
  }
}

void SpoiltOutputs::remove_piece(uint64_t place) {
  if (const auto piece = pieces_.extract(place)) index_.remove(piece.mapped().bytes, place);
}

void SpoiltOutputs::erase(Id id) {
  const auto failure = failures_.extract(id);
  for (const uint64_t place : failure.mapped().pieces) remove_piece(place);
  if (!failure.mapped().has_request) --unseen_;
}

void SpoiltOutputs::release(Id id, Release how) noexcept {
  if (id == 0) return;
  const std::lock_guard lock(mutex_);
  const auto found = failures_.find(id);
  if (found == failures_.end()) return;
  Failure& failure = found->second;
  const Membership& group = *failure.membership;
  const bool is_given = how == Release::kSeen || failure.is_refused ||
                        (how == Release::kDiscarded && group.is_failure_known);
  if (is_given || group.lineage->is_destroyed) return erase(id);
  failure.has_request = false;
  if (++unseen_ > kMostUnseen) merge_with_another(id);
}

void SpoiltOutputs::merge_with_another(Id id) try {
  Failure& kept = failures_.at(id);
  const auto other = std::find_if(failures_.rbegin(), failures_.rend(), [&](const auto& each) {
    return each.first != id && !each.second.has_request &&
           each.second.membership->lineage == kept.membership->lineage;
  });
  if (other == failures_.rend()) return;
  std::set<std::byte*> ends;
  for (const Failure* const each : {&kept, &other->second}) {
    for (const uint64_t place : each->pieces) {
      if (!pieces_.contains(place)) continue;
      const std::span<std::byte> hull = pieces_.at(place).bytes.hulls().front();
      ends.insert({hull.data(), hull.data() + hull.size()});
    }
  }
  if (ends.empty()) return;
  std::set<uint64_t> replaced = kept.pieces;
  add_pieces(id, {Buffers({*ends.begin(), *ends.rbegin()})});
  for (const uint64_t place : replaced) {
    kept.pieces.erase(place);
    remove_piece(place);
  }
  if (kept.membership->is_failure_known) kept.membership = other->second.membership;
  erase(other->first);
} catch (const std::bad_alloc&) {
  return;  // Both stay.
}

void SpoiltOutputs::note_failure_known(Membership& membership) {
  const std::lock_guard lock(mutex_);
  membership.is_failure_known = true;
}

void SpoiltOutputs::note_destroyed(Membership& membership) {
  const std::lock_guard lock(mutex_);
  membership.lineage->is_destroyed = true;
  for (auto next = failures_.begin(); unseen_ > 0 && next != failures_.end();) {
    const auto& [id, failure] = *next++;
    if (!failure.has_request && failure.membership->lineage == membership.lineage) erase(id);
  }
}

void SpoiltOutputs::forget(const Buffers& buffers) noexcept try {
  const std::lock_guard lock(mutex_);
  if (pieces_.empty()) return;
  std::set<uint64_t> places;
  index_.find_all_before(buffers, UINT64_MAX, places);
  for (const uint64_t place : places) {
    const Id id = pieces_.at(place).failure;
    add_pieces(id, pieces_.at(place).bytes.regions_without(buffers));
    remove_piece(place);
    failures_.at(id).pieces.erase(place);
    if (failures_.at(id).pieces.empty()) erase(id);
  }
} catch (const std::bad_alloc&) {
  return;  // The rest stay spoilt.
}

void SpoiltOutputs::forget(std::span<std::byte> row) noexcept try {
  forget(Buffers(row));
} catch (const std::bad_alloc&) {
  return;
}

void SpoiltOutputs::find(const Buffers& inputs, const Membership& reader,
                         std::set<Id>& found) const {
  std::set<uint64_t> places;
  index_.find_all_before(inputs, UINT64_MAX, places);
  for (const uint64_t place : places) {
    const Id id = pieces_.at(place).failure;
    const Membership& writer = *failures_.at(id).membership;
    if (writer.lineage == reader.lineage || !writer.is_failure_known) found.insert(id);
  }
}

void SpoiltOutputs::note_refusal_for(const std::set<Id>& ids) {
  has_lost_track_ = false;
  for (const Id id : ids) {
    const auto found = failures_.find(id);
    if (found == failures_.end()) continue;
    found->second.is_refused = found->second.membership->is_failure_known = true;
    if (!found->second.has_request) erase(id);
  }
}

Status SpoiltOutputs::check(const Buffers& inputs, const Membership& reader) {
  const std::lock_guard lock(mutex_);
  if (inputs.empty() || (pieces_.empty() && !has_lost_track_)) return {};
  std::set<Id> found;
  find(inputs, reader, found);
  if (found.empty() && !has_lost_track_) return {};
  Error refusal =
      refusal_for(found.empty() ? std::nullopt : std::optional(failures_.at(*found.begin()).error));
  note_refusal_for(found);
  return refusal;
}

SpoiltOutputs::Watch::Watch(SpoiltOutputs& outputs, std::span<const Call> calls,
                            const Membership& reader)
    : outputs_(outputs) {
  uint64_t place = 0;
  for (const Call& call : calls) inputs_.add(call.inputs, ++place);
  const std::lock_guard lock(outputs_.mutex_);
  for (const Call& call : calls) outputs_.find(call.inputs, reader, failures_);
  if (!failures_.empty()) cause_ = outputs_.failures_.at(*failures_.begin()).error;
  has_lost_track_ = outputs_.has_lost_track_;
  outputs_.watches_.push_back(this);
}

SpoiltOutputs::Watch::~Watch() {
  const std::lock_guard lock(outputs_.mutex_);
  outputs_.watches_.remove(this);
}

Status SpoiltOutputs::Watch::check() const {
  const std::lock_guard lock(outputs_.mutex_);
  if (!cause_ && !has_lost_track_) return {};
  return refusal_for(cause_);
}

void SpoiltOutputs::Watch::note_refusal() {
  const std::lock_guard lock(outputs_.mutex_);
  outputs_.note_refusal_for(failures_);
}

}  // namespace weft::clients
