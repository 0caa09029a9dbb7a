#include "core/collective/sliced/decision_logs.h"

#include <cstring>
#include <utility>

namespace weft {

DecisionLogs::DecisionLogs(Builder& builder, const SlicedCall& call, int lane, int slices,
                           uint64_t at)
    : builder_(builder), own_(call.own), most_records_(bytes_for(slices) / sizeof(Decisions)) {
  for (const Partner& partner : call.partners) {
    Log& log = logs_.emplace_back(Log{builder.inlet_from(partner.host, "decisions"),
                                      Place{.offset = at, .buffer = Buffer::kScratch}});
    builder.let_grow(log.inlet);
    at += bytes_for(slices);
    if (partner.host == call.self) continue;
    outlets_.push_back(builder.growing_outlet_to(partner.host,
                                                 builder.outlet_to(partner.host).ordinal,
                                                 call.precedence_of(partner.seat, lane)));
    make_room_ahead(log);
  }
}

// So that records need not wait for grants.
void DecisionLogs::make_room_ahead(Log& log) {
  constexpr uint64_t kRecordsAhead = 8;
  if (log.room > log.taken + kRecordsAhead) return;
  for (; log.room < std::min(log.taken + 2 * kRecordsAhead, most_records_); ++log.room) {
    builder_.add(log.inlet, Range{.length = sizeof(Decisions),
                                  .to = log.place + log.room * sizeof(Decisions)});
  }
}

bool DecisionLogs::has_saved_any(const Storage& storage) const {
  return storage.saved(logs_[own_].inlet.index) > 0;
}

std::optional<Decisions> DecisionLogs::take(int partner, Storage& storage) {
  Log& log = logs_[partner];
  const uint64_t saved = storage.saved(log.inlet.index) / builder_.slot_bytes();
  if (log.taken >= std::min(saved, most_records_)) return std::nullopt;
  const Place place = log.place + log.taken++ * sizeof(Decisions);
  // If this daemon is not writing it, an earlier one has.
  if (partner == own_ && !std::exchange(is_writing_, false)) save_and_send(place);
  if (partner != own_) make_room_ahead(log);
  Decisions record;
  std::memcpy(&record, storage.records().data() + place.offset, sizeof record);
  return record;
}

void DecisionLogs::save_and_send(Place record) {
  const Gate saved = builder_.add(logs_[own_].inlet, Range{.length = sizeof(Decisions)});
  builder_.set_turn(kTurnOfRecords);
  for (Outlet& outlet : outlets_) {
    builder_.add(outlet, range_sending({record, saved}, sizeof(Decisions), 0), 0);
  }
}

void DecisionLogs::close(int partner) {
  builder_.cut_short(logs_[partner].inlet, logs_[partner].taken);
}

void DecisionLogs::write(const Decisions& record, Storage& storage) {
  Log& log = logs_[own_];
  WEFT_CHECK(!std::exchange(is_writing_, true) && log.taken < most_records_);
  const Place place = log.place + log.taken * sizeof record;
  std::memcpy(storage.records().data() + place.offset, &record, sizeof record);
  // A late partner is still to be sent the earlier records, and must not act on old amounts.
  for (uint64_t earlier = log.place.offset; earlier < place.offset; earlier += sizeof record) {
    std::memcpy(storage.records().data() + earlier + offsetof(Decisions, standing),
                &record.standing, sizeof record.standing);
  }
  save_and_send(place);
}

}  // namespace weft
