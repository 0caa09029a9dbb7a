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
  const auto has_more = [this] {
    return !failure_ && !memory_on_leaving_ && succeeded_.size() < script_.steps.size();
  };
  while (has_more() && random_.chance(pace_)) start_call(client);
  std::erase_if(unfinished_, [&](const auto& each) {
    const bool has_ended = client.peek(*each.second);
    if (has_ended) note_outcome(each.first, client.release(*each.second));
    return has_ended;
  });
  ask_for_posted(client);
  if (has_more() || !unfinished_.empty()) return;
  leave(client);
  finish();
}

void ScriptedRank::finish() {
  const std::span<uint32_t> words = memory_->words();
  check(!memory_on_leaving_ || !memory_->is_ordinary() ||
            std::ranges::equal(words, *memory_on_leaving_),
        "memory is left alone", "had its memory written after it had left");
  check(memory_->is_right_after(succeeded_), failure_ ? "inputs are intact" : "right answers",
        "has wrong bytes in its memory at the end");
  // A daemon that still read it would now give a peer a wrong answer.
  std::ranges::fill(words, 0);
  is_over_ = true;
}

void ScriptedRank::leave(clients::Client& client) {
  if (membership_ == nullptr || memory_on_leaving_) return;
  client.leave(*membership_);
  memory_on_leaving_.emplace(memory_->words().begin(), memory_->words().end());
}

void ScriptedRank::fail_a_write() {
  if (memory_) memory_->fail_a_write();
}

void ScriptedRank::prepare_to_disconnect(clients::Client& client) {
  for (const auto& each : std::map(unfinished_)) {
    client.notify(*each.second, [this, number = each.first](const Status& outcome) {
      note_outcome(number, outcome);
      unfinished_.erase(number);
      if (unfinished_.empty()) finish();
    });
  }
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
    memory_.emplace(script_, *shared);
  } else if (client.peek(*joining_)) {
    const auto joined = client.finish_join(*joining_);
    if (joined) {
      membership_ = *joined;
      if (random_.chance(part_posted_)) post_needless_receive(client);
    } else {
      failure_ = joined.error();
    }
  }
}

void ScriptedRank::start_call(clients::Client& client) {
  const Script::Step& step = script_.steps[succeeded_.size()];
  uint32_t* const anywhere = memory_->words().data();
  clients::Call call = *make_call(step.collective, anywhere, anywhere, step.receives, *membership_);
  call.inputs = memory_->buffers_of(step.input);
  call.outputs = memory_->buffers_of(step.output);
  const Sequence queue = clients::sequence_of(step.collective, step.receives ? 1 : 0);
  if (step.collective.kind == CollectiveKind::kSend &&
      membership_->operations_started.of(queue) == 0) {
    membership_->operations_started.set(queue, group_.earlier_messages);
  }
  call.is_posted = step.receives && random_.chance(part_posted_);
  if (call.is_posted) ask_in_turn_[succeeded_.size()] = turn_ + turns_until_asking_;
  const Result<clients::Operation*> started = client.start(membership_, std::move(call));
  if (started) {
    unfinished_[succeeded_.size()] = *started;
    succeeded_.push_back(false);
  } else {
    failure_ = started.error();
  }
}

// Nobody sends with its tag. It must fail nothing, whether its sender or this rank leaves first.
void ScriptedRank::post_needless_receive(clients::Client& client) {
  Collective message{.kind = CollectiveKind::kSend, .element = Element::kInt32, .count = 1};
  message.root = between(random_, 0, static_cast<int>(group_.hosts.size()) - 1);
  message.peer = rank_;
  message.tag = -1;
  clients::Call call = *make_call(message, nullptr, &needless_output_, true, *membership_);
  call.is_posted = true;
  std::ignore = client.start(membership_, std::move(call));
}

void ScriptedRank::ask_for_posted(clients::Client& client) {
  ++turn_;
  std::erase_if(ask_in_turn_, [&](const auto& each) {
    const auto call = unfinished_.find(each.first);
    if (call == unfinished_.end()) return true;
    if (turn_ >= each.second) client.hold_timeout(*call->second, false);
    return turn_ >= each.second;
  });
}

void ScriptedRank::note_outcome(size_t number, const Status& outcome) {
  if (!outcome) {
    if (!failure_) failure_ = outcome.error();
    return;
  }
  succeeded_[number] = true;
  const Script::Step& step = script_.steps[number];
  check(!step.keeps_result || step.output.read(memory_->words()) == step.result, "right answers",
        fmt::format("has wrong bytes in the output of its call {}, with success", number));
}

std::set<uint64_t> ScriptedRank::messages(bool receives, bool have_succeeded) const {
  std::set<uint64_t> found;
  for (size_t number = 0; number < succeeded_.size(); ++number) {
    const Script::Step& step = script_.steps[number];
    if (step.collective.kind == CollectiveKind::kSend && step.receives == receives &&
        !unfinished_.contains(number) && succeeded_[number] == have_succeeded) {
      found.insert(step.number);
    }
  }
  return found;
}

void ScriptedRank::check(bool holds, std::string_view promise, std::string_view otherwise) {
  if (violation_ || holds) return;
  violation_ = {std::string(promise), fmt::format("rank {} {}", rank_, otherwise)};
}

}  // namespace weft::soak
