// The C API for going on without a lost host.

#include <algorithm>
#include <bit>

#include "client/api/handles.h"
#include "client/buffer_index.h"
#include "client/step.h"
#include "core/base/random.h"

using namespace weft;
using namespace weft::clients;

namespace {

// Applications carry tickets, so all but its host's bits check the rest.
weft_ticket to_public(const Ticket& ticket) {
  return std::bit_cast<weft_ticket>(
      Ticket{ticket.incarnation, mix(ticket.incarnation, ticket.host) << 16 | ticket.host});
}

Result<membership::Newcomer> to_newcomer(const weft_ticket& given, const Client& client) {
  auto ticket = std::bit_cast<Ticket>(given);
  ticket.host = static_cast<HostId>(ticket.host);
  if (!std::ranges::equal(given.bytes, to_public(ticket).bytes)) {
    return invalid("a ticket is damaged, or is not from weft_draw_ticket");
  }
  const Result<HostId> host = to_host(static_cast<int>(ticket.host), client);
  if (!host) return host.error();
  return membership::Newcomer{*host, ticket.incarnation};
}

// A rank that has come here by a shrink may have learnt of the loss before the others, who have
// begun this step. If it refused the step at once, it would meet them with its next.
Error fail_step_of_lost_root(weft_group& group, int root) {
  const Error lost{ErrorCode::kPeerLost, "the group has shrunk, and has no rank " +
                                             std::to_string(root) +
                                             " any more: make the step again with another root"};
  return make_step(group, {}, lost).error();
}

// Nothing is written on the root of a broadcast, but it must refuse what the others do.
Buffers output_as_given(const weft_group& group, weft_call call, const Call& checked) {
  if (call.kind != WEFT_BROADCAST || call.rank != weft_group_rank(&group)) return checked.outputs;
  call.inputs = call.outputs;
  call.num_inputs = call.num_outputs;
  Result<Call> reading_it = check_call(group, call);
  return reading_it ? std::move(reading_it->inputs) : Buffers();
}

bool any_share_bytes(std::span<const Buffers> all) {
  BufferIndex earlier;
  uint64_t place = 0;
  for (const Buffers& each : all) {
    if (earlier.find_before(each, ++place) != 0) return true;
    earlier.add(each, place);
  }
  return false;
}

}  // namespace

weft_status weft_step(weft_group* group, const weft_call* calls, size_t num_calls,
                      int* contributors, weft_fate* fates) {
  return with_client(client_of(group), [&](Client&) -> Status {
    if (calls == nullptr && num_calls > 0) return invalid("weft_step was given a null list");
    std::vector<Call> checked;
    std::vector<Buffers> outputs;
    for (weft_call call : std::span(calls, num_calls)) {
      if (call.kind != WEFT_ALLREDUCE && call.kind != WEFT_BROADCAST) {
        return invalid("a step has only all-reduces and broadcasts, whose sizes suit any group");
      }
      if (call.kind == WEFT_ALLREDUCE && call.algorithm == WEFT_HALVING_DOUBLING) {
        return invalid("a step may lose a host, so it cannot use halving-doubling; use auto-fixed");
      }
      if (call.kind == WEFT_ALLREDUCE) call.rank = 0;
      if (group->has_shrunk_below(call.rank)) return fail_step_of_lost_root(*group, call.rank);
      const std::string label = std::string(call.label != nullptr ? call.label : "") + kStepLabel;
      call.label = label.c_str();
      Result<Call> made = check_call(*group, call);
      if (!made) return made.error();
      outputs.push_back(output_as_given(*group, call, *made));
      checked.push_back(std::move(*made));
    }
    if (any_share_bytes(outputs)) {
      return invalid(
          "two calls of this step have outputs that overlap, and each reads its input as it was "
          "before the step: make them in two steps");
    }
    const Result<std::vector<weft_fate>> outcome = make_step(*group, std::move(checked));
    if (!outcome) return outcome.error();
    if (fates != nullptr) std::ranges::copy(*outcome, fates);
    if (contributors != nullptr) {
      *contributors = static_cast<int>(outcome->size() - std::ranges::count(*outcome, WEFT_LOST));
    }
    return {};
  });
}

weft_status weft_group_shrink(weft_group* group, uint64_t held, double grace_seconds,
                              uint64_t* least_held, weft_group** smaller) {
  return with_client(client_of(group), [&](Client&) -> Status {
    if (smaller == nullptr) return invalid("weft_group_shrink needs somewhere to put the group");
    const Result<Duration> grace = to_timeout(grace_seconds);
    if (!grace) return grace.error();
    uint64_t least = 0;
    Result<GroupPlace> place =
        group->shrink(held, grace_seconds > 0 ? std::optional(*grace) : std::nullopt, least);
    if (!place) return place.error();
    *smaller = adopt(group->owner(), std::move(*place));
    if (least_held != nullptr) *least_held = least;
    return {};
  });
}

weft_status weft_group_drop(weft_group* group, const int* ranks, int count, weft_group** smaller) {
  return with_client(client_of(group), [&](Client&) -> Status {
    if (count < 0 || (ranks == nullptr && count > 0) || smaller == nullptr) {
      return invalid("weft_group_drop was given a null pointer or a negative count");
    }
    const std::shared_ptr<Membership> whole = group->membership();
    const Result<std::vector<bool>> is_dropped = check_ranks(*whole, std::span(ranks, count));
    if (!is_dropped) return is_dropped.error();
    if ((*is_dropped)[whole->rank]) {
      return invalid("rank {} is dropped, so it need only destroy its group", whole->rank);
    }
    std::vector<int> rest;
    for (int rank = 0; rank < whole->roster.ranks(); ++rank) {
      if (!(*is_dropped)[rank]) rest.push_back(rank);
    }
    return status_of(weft_group_subset(group, rest.data(), static_cast<int>(rest.size()), smaller));
  });
}

weft_status weft_draw_ticket(weft_client* owner, weft_ticket* ticket) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (ticket == nullptr) return invalid("weft_draw_ticket needs somewhere to put the ticket");
    *ticket = to_public(client.draw_ticket());
    return {};
  });
}

weft_status weft_group_admit(weft_group* group, const weft_ticket* tickets, size_t count) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    const auto room = static_cast<size_t>(kMostRanks - weft_group_size(group));
    if ((tickets == nullptr && count > 0) || count > room) {
      return invalid("weft_group_admit needs a list of tickets, and a group has up to {} ranks",
                     kMostRanks);
    }
    std::vector<membership::Newcomer> newcomers;
    for (const weft_ticket& ticket : std::span(tickets, count)) {
      const Result<membership::Newcomer> newcomer = to_newcomer(ticket, client);
      if (!newcomer) return newcomer.error();
      newcomers.push_back(*newcomer);
    }
    const std::vector<Incarnation> roll = group->membership()->roll();
    for (const auto& [host, incarnation] : newcomers) {
      if (std::ranges::count(roll, incarnation) == 0) continue;
      return invalid("a ticket from host{} has been admitted already", host);
    }
    return group->admit(newcomers);
  });
}

size_t weft_group_invitation_bytes(const weft_group* group) {
  return group != nullptr ? Invitation::bytes_for(group->membership()->roster) : 0;
}

weft_status weft_group_invitation(const weft_group* group, void* invitation, size_t bytes) {
  return with_client(client_of(group), [&](Client&) -> Status {
    const std::string encoded = group->invitation().encoded();
    if (invitation == nullptr || bytes != encoded.size()) {
      return invalid("an invitation to this group needs a buffer of {} bytes", encoded.size());
    }
    encoded.copy(static_cast<char*>(invitation), bytes);
    return {};
  });
}

weft_status weft_group_accept(weft_client* owner, const void* invitation, size_t bytes,
                              weft_group** group) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (invitation == nullptr || group == nullptr) {
      return invalid("weft_group_accept was given a null pointer");
    }
    const auto decoded = Invitation::decode({static_cast<const char*>(invitation), bytes});
    if (!decoded) {
      return invalid(
          "this invitation is damaged, or is not from this release's weft_group_invitation");
    }
    const auto joined = client.join_as_newcomer(*decoded);
    if (!joined) return joined.error();
    *group = adopt(*owner, {*joined, decoded->former_ranks});
    return {};
  });
}
