#include "lab/soak/clients/scripted_rank.h"

#include <fmt/core.h>

#include <algorithm>

namespace weft::soak {

void ScriptedRank::act(clients::Client& client) {
  if (is_over_) return;
  if (membership_ == nullptr) {
    join(client);
    is_over_ = failure_.has_value();
    return;
  }
  const auto has_more = [this] { return !failure_ && started_ < script_.steps.size(); };
  while (has_more() && random_.chance(pace_)) start_call(client);
  std::erase_if(unfinished_, [&](const auto& each) {
    const bool has_ended = client.peek(*each.second);
    if (has_ended) note_outcome(each.first, client.release(*each.second));
    return has_ended;
  });
  if (has_more() || !unfinished_.empty()) return;
  if (!failure_) check(memory_, script_.last_memory, "its memory at the end");
  client.leave(*membership_);
  is_over_ = true;
}

void ScriptedRank::abort(clients::Client& client) {
  if (membership_ == nullptr || is_over_) return;
  client.abort(*membership_, {ErrorCode::kAborted, "the soak aborted it"});
}

void ScriptedRank::join(clients::Client& client) {
  if (joining_ == nullptr) {
    const size_t words = script_.first_memory.size();
    const Result<void*> shared =
        random_.chance(0.5)
            ? client.allocate(words * sizeof(uint32_t), clients::Arena::Contents::kZeros)
            : Result<void*>(nullptr);
    const auto begun = shared ? client.begin_join(group_.key, rank_, group_.hosts, group_.timeout)
                              : shared.error();
    if (!begun) {
      failure_ = begun.error();
      return;
    }
    joining_ = *begun;
    ordinary_memory_.resize(*shared == nullptr ? words : 0);
    memory_ = {*shared == nullptr ? ordinary_memory_.data() : static_cast<uint32_t*>(*shared),
               words};
    std::ranges::copy(script_.first_memory, memory_.begin());
  } else if (client.peek(*joining_)) {
    const auto joined = client.finish_join(*joining_);
    if (joined) {
      membership_ = *joined;
    } else {
      failure_ = joined.error();
    }
  }
}

void ScriptedRank::start_call(clients::Client& client) {
  const Script::Step& step = script_.steps[started_];
  const Result<clients::Operation*> started = client.start(
      membership_, *make_call(step.collective, memory_.data() + step.input_at,
                              memory_.data() + step.output_at, step.receives, *membership_));
  if (started) {
    unfinished_[started_++] = *started;
  } else {
    failure_ = started.error();
  }
}

void ScriptedRank::note_outcome(size_t number, const Status& outcome) {
  if (!outcome) {
    if (!failure_) failure_ = outcome.error();
    return;
  }
  ++succeeded_;
  const Script::Step& step = script_.steps[number];
  check(memory_.subspan(step.output_at, step.expected_output.size()), step.expected_output,
        fmt::format("the output of its call {}", number));
}

void ScriptedRank::check(std::span<const uint32_t> found, const Words& expected,
                         std::string_view what) {
  if (violation_ || std::ranges::equal(found, expected)) return;
  violation_ = {"right answers",
                fmt::format("rank {} has wrong bytes in {}, with success", rank_, what)};
}

}  // namespace weft::soak
