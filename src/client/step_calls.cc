#include "client/step_calls.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/hash.h"
#include "core/base/invalid.h"

namespace weft::clients {

StepCalls::StepCalls(Client& client, std::shared_ptr<Membership> first, std::vector<Call> calls)
    : client_(client),
      first_(std::move(first)),
      calls_(std::move(calls)),
      watch_(client.spoilt_outputs(), calls_, *first_) {
  for (Call& call : calls_) {
    call.is_own = true;
    first_roots_.push_back(call.collective.root);
  }
}

StepCalls::~StepCalls() {
  for (const Aside& each : asides_) std::ignore = client_.free(each.bytes.data());
}

Status StepCalls::keep_outputs_aside() {
  // Their inputs too must outlast a step that fails.
  const bool has_earlier_calls = client_.has_requests(*first_);
  asides_.reserve(calls_.size());
  for (Call& call : calls_) {
    // What a rank has in a broadcast's buffer is its input, should it be the next root.
    const bool is_needed = has_earlier_calls ||
                           call.collective.kind == CollectiveKind::kBroadcast ||
                           watch_.inputs().find_before(call.outputs, UINT64_MAX) != 0;
    if (call.outputs.empty() || !is_needed) continue;
    if (!call.outputs.are_writable()) return invalid("an output of the step cannot be written");
    const Result<void*> room = client_.allocate(call.outputs.bytes(), Arena::Contents::kAnything);
    if (!room) return room.error();
    const std::span bytes(static_cast<std::byte*>(*room), call.outputs.bytes());
    asides_.push_back({bytes, std::move(call.outputs)});
    call.outputs = Buffers(bytes);
  }
  return {};
}

Status StepCalls::renumber_roots(const std::function<std::optional<int>(int)>& rank_now) {
  for (size_t index = 0; index < calls_.size(); ++index) {
    Collective& collective = calls_[index].collective;
    if (collective.kind != CollectiveKind::kBroadcast) continue;
    const std::optional<int> root = rank_now(first_roots_[index]);
    if (!root) {
      return Error{ErrorCode::kPeerLost,
                   fmt::format("rank {} was lost before its broadcast had reached all the "
                               "others: make the step again with another root",
                               first_roots_[index])};
    }
    collective.root = *root;
  }
  return {};
}

Status StepCalls::run_in(const std::shared_ptr<Membership>& membership) {
  std::vector<Operation*> started;
  started.reserve(calls_.size());
  Status status;
  try {
    for (auto call = calls_.begin(); status && call != calls_.end(); ++call) {
      const Result<Operation*> operation = client_.start(membership, *call);
      if (operation) started.push_back(*operation);
      if (!operation) status = operation.error();
    }
  } catch (const std::bad_alloc&) {  // Those that have started use the application's buffers.
    status = Error{ErrorCode::kUnavailable, "out of memory"};
  }
  for (Operation* const each : started) {
    client_.wait(*each, kNever);
    Status ended = client_.release(*each);
    if (status) status = std::move(ended);
  }
  return status;
}

Status StepCalls::check_inputs_for(const Membership& membership) {
  if (&membership == first_.get()) return watch_.check();
  // Only calls of one group take effect in their order.
  for (const Call& call : calls_) {
    client_.await_users_of(call.inputs, *first_);
    client_.await_users_of(call.outputs, *first_);
  }
  return watch_.check();
}

std::optional<uint64_t> StepCalls::digest() const {
  constexpr uint64_t kPieceBytes = 64 << 10;
  std::string piece;
  uint64_t digest = 0;
  for (const Call& call : calls_) {
    digest = hash_of(fmt::format("{} {} {}", describe(call.collective, first_->roster),
                                 call.type_name, call.factor),
                     digest);
    for (uint64_t offset = 0; offset < call.inputs.bytes(); offset += kPieceBytes) {
      piece.resize(std::min(kPieceBytes, call.inputs.bytes() - offset));
      if (!call.inputs.read(offset, std::as_writable_bytes(std::span(piece)))) return std::nullopt;
      digest = hash_of(piece, digest);
    }
  }
  return digest;
}

std::optional<StepResults> StepCalls::copy_results() const noexcept try {
  const std::optional<uint64_t> of_calls = digest();
  if (!of_calls) return std::nullopt;
  StepResults results{*of_calls};
  for (const Call& call : calls_) {
    std::vector<std::byte>& output = results.outputs.emplace_back(call.outputs.bytes());
    if (!call.outputs.read(0, output)) return std::nullopt;
  }
  return results;
} catch (const std::exception&) {
  return std::nullopt;
}

bool StepCalls::restore(const StepResults& results) {
  const auto put_back = [](const Call& call, const std::vector<std::byte>& output) {
    return call.outputs.bytes() == output.size() && call.outputs.write(0, output);
  };
  return std::ranges::equal(calls_, results.outputs, put_back);
}

// It waits only now, since a send may have its receive after the step.
bool StepCalls::deliver() {
  for (const Aside& each : asides_) {
    client_.await_users_of(each.output, *first_);
    if (!each.output.write(0, each.bytes)) return false;
    client_.spoilt_outputs().forget(each.output);
  }
  for (const Call& call : calls_) client_.spoilt_outputs().forget(call.outputs);
  return true;
}

}  // namespace weft::clients
