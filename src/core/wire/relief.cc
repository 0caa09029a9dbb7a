#include "core/wire/relief.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "core/wire/bytes.h"

namespace weft {
namespace {

using Runs = std::vector<Relief::Run>;

int64_t rate_lost_in(const Runs& runs) {
  int64_t lost = 0;
  for (const Relief::Run& run : runs) lost += int64_t{run.count} * (kFullRate - run.rate);
  return lost;
}

Runs runs_between(const HostRates& before, const HostRates& after) {
  Runs runs;
  for (size_t position = 0; position < after.size(); ++position) {
    if (after[position] >= before[position]) continue;
    if (!runs.empty() && runs.back().rate == after[position] &&
        size_t{runs.back().first} + runs.back().count == position) {
      ++runs.back().count;
    } else {
      runs.push_back({static_cast<uint16_t>(position), 1, after[position]});
    }
  }
  return runs;
}

size_t runs_in(const Relief& relief) {
  size_t runs = 0;
  for (const Relief::Epoch& epoch : relief.epochs) runs += epoch.slower.size();
  return runs;
}

// The usual plan is one epoch too.
std::vector<Relief::Epoch> all_epochs_of(const Relief& relief) {
  return relief.empty() ? std::vector<Relief::Epoch>(1) : relief.epochs;
}

}  // namespace

std::strong_ordering Relief::Epoch::operator<=>(const Epoch& other) const {
  const auto weight_of = [](const Epoch& each) {
    return std::tuple(-each.after_slices, rate_lost_in(each.slower));
  };
  const std::strong_ordering by_weight = weight_of(*this) <=> weight_of(other);
  return std::is_neq(by_weight) ? by_weight : slower <=> other.slower;
}

Relief Relief::of(const HostRates& rates) {
  return Relief().changed_at(0, 0, rates);
}

Relief Relief::changed_at(size_t epoch, int slices, const HostRates& rates) const {
  const auto members = static_cast<int>(rates.size());
  const HostRates present = this->rates(members);
  HostRates lower(members);
  std::ranges::transform(rates, present, lower.begin(), std::ranges::min);
  if (lower == present) return *this;

  Relief changed{all_epochs_of(*this)};
  if (epoch + 1 < epochs.size()) slices = std::min<int>(slices, epochs[epoch + 1].after_slices);
  Epoch next{slices > 0 ? static_cast<uint16_t>(slices) : changed.epochs[epoch].after_slices};
  changed.epochs.resize(slices > 0 ? epoch + 1 : epoch);
  next.slower = runs_between(changed.rates(members), lower);
  changed.epochs.push_back(std::move(next));
  return changed;
}

bool Relief::is_well_formed(int members) const {
  for (const Epoch& epoch : epochs) {
    if ((epoch.after_slices == 0) != (&epoch == epochs.data())) return false;
    int end = 0;
    for (const Run& run : epoch.slower) {
      if (run.first < end || run.count == 0 || run.rate >= kFullRate) return false;
      end = run.first + run.count;
    }
    if (end > members) return false;
  }
  return epochs.size() <= kMostEpochs && runs_in(*this) <= kMostRuns &&
         (empty() || !epochs.back().slower.empty());
}

HostRates Relief::rates(int members, size_t epoch) const {
  HostRates rates(members, kFullRate);
  for (const Epoch& each : std::span(epochs).first(std::min(epoch + 1, epochs.size()))) {
    for (const Run& run : each.slower) {
      for (uint8_t& rate : std::span(rates).subspan(run.first, run.count)) {
        rate = std::min(rate, run.rate);
      }
    }
  }
  return rates;
}

size_t Relief::epochs_shared_with(const Relief& other) const {
  const std::vector<Epoch> ours = all_epochs_of(*this);
  const std::vector<Epoch> theirs = all_epochs_of(other);
  return std::ranges::mismatch(ours, theirs).in1 - ours.begin();
}

int Relief::sponsor_of(int position, int members) const {
  const auto is_apart = [&](int each) {
    return !empty() && std::ranges::any_of(epochs.front().slower, [each](const Run& run) {
      return run.rate == kApart && run.first <= each && each < run.first + run.count;
    });
  };
  int next = (position + 1) % members;
  if (!is_apart(position)) return next;
  while (next != position && is_apart(next)) next = (next + 1) % members;
  return next;
}

size_t Relief::bytes() const {
  return 1 + 3 * epochs.size() + 5 * runs_in(*this);
}

void Relief::write(ByteWriter& writer) const {
  writer.put(static_cast<uint8_t>(epochs.size()));
  for (const Epoch& epoch : epochs) {
    writer.put(epoch.after_slices);
    writer.put(static_cast<uint8_t>(epoch.slower.size()));
    for (const Run& run : epoch.slower) {
      writer.put(run.first);
      writer.put(run.count);
      writer.put(run.rate);
    }
  }
}

std::optional<Relief> Relief::read(ByteReader& reader) {
  Relief relief;
  relief.epochs.resize(reader.get<uint8_t>());
  for (Epoch& epoch : relief.epochs) {
    epoch.after_slices = reader.get<uint16_t>();
    epoch.slower.resize(reader.get<uint8_t>());
    for (Run& run : epoch.slower) {
      run = {reader.get<uint16_t>(), reader.get<uint16_t>(), reader.get<uint8_t>()};
    }
  }
  return reader.ok() && relief.is_well_formed() ? std::optional(std::move(relief)) : std::nullopt;
}

}  // namespace weft
