#include "lab/testbed/messages.h"

#include <algorithm>
#include <utility>

#include "lab/scenario/normal_tensors.h"

namespace weft::testbed {

Ended ended_on(int host, const Ended& ended) {
  Ended apart;
  (*apart.mutable_hosts())[host] = ended;
  return apart;
}

void merge_into(Ended& all, const Ended& part) {
  for (const auto& [host, ended] : part.hosts()) {
    const auto [entry, is_first] = all.mutable_hosts()->insert({host, ended});
    if (!is_first) merge_into(entry->second, ended);
  }
  all.mutable_transfer_ends()->insert(part.transfer_ends().begin(), part.transfer_ends().end());
  if (!part.has_failure()) {
    if (!all.has_failure()) all.set_time(std::max(all.time(), part.time()));
    return;
  }
  const auto rank_of = [](const Ended& ended) {
    return std::pair(ended.failure_was_injected(), ended.time());
  };
  if (all.has_failure() && rank_of(all) <= rank_of(part)) return;
  *all.mutable_failure() = part.failure();
  all.set_failure_was_injected(part.failure_was_injected());
  all.set_time(part.time());
}

void merge_into(Prepared& all, const Prepared& part) {
  all.set_wrong(all.wrong() + part.wrong());
  for (const auto& [group, digest] : part.digests()) {
    const auto known = all.mutable_digests()->insert({group, digest}).first;
    if (known->second != digest) all.set_wrong(all.wrong() + 1);
  }
  all.set_elements(all.elements() + part.elements());
  all.set_squares(all.squares() + part.squares());
  all.set_squares_of_one_rounding(all.squares_of_one_rounding() + part.squares_of_one_rounding());
}

uint64_t wrong_results(const Prepared& all) {
  const SumError error{.elements = all.elements(),
                       .squares = all.squares(),
                       .squares_of_one_rounding = all.squares_of_one_rounding()};
  return all.wrong() + (error.has_excess_rms() ? 1 : 0);
}

}  // namespace weft::testbed
