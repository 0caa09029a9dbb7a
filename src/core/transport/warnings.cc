#include "core/transport/warnings.h"

#include <algorithm>

namespace weft {
namespace {

constexpr size_t kMostWarnings = 32;

}  // namespace

void Warnings::say(const Warning& warning, Instant idle_since) {
  // That an earlier stall's warning had no echo says nothing about this one.
  if (said_ && said_->heard_at < idle_since) unechoed_since_ = kNever;
  said_ = warning;
  unechoed_since_ = std::min(unechoed_since_, warning.heard_at);
  keep(warning);
}

void Warnings::hear(const Warning& warning) {
  heard_at_ = warning.heard_at;
  if (said_ && warning.witness == said_->witness) {
    unechoed_since_ = kNever;
    echoed_ = said_;
  }
  keep(warning);
}

bool Warnings::is_unechoed(Instant since, Instant until) const {
  if (has_echo(since)) return false;
  return said_ && said_->heard_at > since && unechoed_since_ < until;
}

const Warning* Warnings::before_losing_touch(Instant since) const {
  return unechoed_since_ != kNever && has_echo(since) ? &*echoed_ : nullptr;
}

void Warnings::keep(const Warning& warning) {
  std::erase_if(heard_, [&](const Warning& each) { return each.witness == warning.witness; });
  if (heard_.size() == kMostWarnings) heard_.erase(heard_.begin());
  heard_.push_back(warning);
}

bool Warnings::is_news(HostId self, HostId culprit, Instant since) const {
  // Among many witnesses, this host's own warning is soon pushed out of those heard.
  if (said_ && said_->heard_at >= since) return false;
  bool is_known = false;
  bool is_accused = false;
  for (const Warning& warning : heard_) {
    if (warning.heard_at < since) continue;
    if (warning.witness == self) return false;
    is_known |= warning.culprit == culprit;
    is_accused |= warning.culprit == self;
  }
  // One witness is enough, but the accused must speak for itself, or it would seem the culprit.
  return !is_known || is_accused;
}

bool Warnings::is_waiting(HostId host, Instant since) const {
  return std::ranges::any_of(
      heard_, [&](const Warning& each) { return each.witness == host && each.heard_at >= since; });
}

const Warning* Warnings::accusation(HostId witness, HostId culprit, Instant since) const {
  const auto found = std::ranges::find(heard_, witness, &Warning::witness);
  return found != heard_.end() && found->culprit == culprit && found->heard_at >= since ? &*found
                                                                                        : nullptr;
}

bool Warnings::is_named_by_another(HostId self, HostId culprit, Instant since) const {
  return std::ranges::any_of(heard_, [&](const Warning& each) {
    return each.witness != self && each.culprit == culprit && each.heard_at >= since;
  });
}

const Warning* Warnings::cause_behind(HostId self, HostId awaited, Instant since) const {
  const Warning* end_of_chain = nullptr;
  const Warning* next_in_chain = nullptr;
  for (const Warning& warning : heard_) {
    if (warning.heard_at < since || warning.culprit == self || warning.witness == self) continue;
    // A host that is cut off explains every other warning.
    if (warning.culprit == warning.witness) return warning.culprit == awaited ? nullptr : &warning;
    if (warning.culprit == awaited) continue;
    if (end_of_chain == nullptr && !is_waiting(warning.culprit, since)) end_of_chain = &warning;
    // Where all wait for one another, the chain has no end.
    if (warning.witness == awaited) next_in_chain = &warning;
  }
  return end_of_chain != nullptr ? end_of_chain : next_in_chain;
}

}  // namespace weft
