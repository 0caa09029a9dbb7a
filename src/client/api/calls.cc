// The C API's collectives and messages.

#include "client/api/handles.h"

using namespace weft;
using namespace weft::clients;

namespace {

static_assert(static_cast<int>(Element::kBool) == WEFT_BOOL);
static_assert(static_cast<int>(Reduction::kXor) == WEFT_XOR);
static_assert(static_cast<int>(Algorithm::kAutoFixed) == WEFT_AUTO_FIXED);
static_assert(static_cast<int>(Algorithm::kRecursiveDoubling) == WEFT_RECURSIVE_DOUBLING);
static_assert(static_cast<int>(Algorithm::kCirculant) == WEFT_CIRCULANT);
static_assert(static_cast<int>(Algorithm::kTwoLevel) == WEFT_TWO_LEVEL);
static_assert(kAlgorithmNames.size() == WEFT_TWO_LEVEL + 1, "validate() accepts all of these");

// What the calls with one count have in common.
struct PlainCall {
  Collective collective;
  const void* input = nullptr;
  void* output = nullptr;
  bool receives = false;
};

weft_status start(weft_group* group, PlainCall plain, weft_type type, weft_request** request) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (static_cast<int>(plain.collective.reduction) == WEFT_PREMUL_SUM) {
      return invalid("a premultiplied sum needs its factor: use weft_start");
    }
    NamedType named = look_up(client, type);
    plain.collective.element = named.element;
    Result<Call> call = make_call(std::move(plain.collective), plain.input, plain.output,
                                  plain.receives, *group->membership());
    if (!call) return call.error();
    call->type_name = std::move(named.name);
    call->is_awaited = request == nullptr;
    return hand_over(client, client.start(group->membership(), std::move(*call)), request);
  });
}

template <typename Accessor>
weft_status start(weft_group* group, const weft_call* call, const Accessor* input,
                  const Accessor* output, weft_request** request, bool is_awaited) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (call == nullptr) return invalid("weft_start was given a null call");
    Result<Call> made = check_call(*group, *call);
    if (!made) return made.error();
    if (!made->inputs.reach_by(input) || !made->outputs.reach_by(output)) {
      return invalid("an accessor needs all of its functions");
    }
    made->is_awaited = is_awaited;
    return hand_over(client, client.start(group->membership(), std::move(*made)), request);
  });
}

// These must meet ranks whose parts are uneven, so they take the same way.
weft_status start_with_parts(weft_group* group, weft_kind kind, const void* input, void* output,
                             size_t count, weft_type type, int root, weft_request** request) {
  size_t whole = 0;
  if (__builtin_mul_overflow(count, weft_group_size(group), &whole)) whole = SIZE_MAX;
  const weft_buffer from{const_cast<void*>(input), kind == WEFT_GATHER ? count : whole};
  const weft_buffer to{output, kind == WEFT_SCATTER ? count : whole};
  const weft_call call{.kind = kind,
                       .type = type,
                       .inputs = &from,
                       .num_inputs = 1,
                       .outputs = &to,
                       .num_outputs = 1,
                       .rank = root};
  return weft_start(group, &call, request);
}

Collective collective_of(CollectiveKind kind, size_t count, weft_reduction reduction = WEFT_SUM) {
  return {.kind = kind, .reduction = narrow<Reduction>(reduction), .count = count};
}

Collective send_of(size_t count, int from_rank, int to_rank) {
  Collective collective = collective_of(CollectiveKind::kSend, count);
  collective.root = from_rank;
  collective.peer = to_rank;
  return collective;
}

}  // namespace

weft_status weft_name_type(weft_client* owner, weft_type base, const char* name, weft_type* type) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (size_of(narrow<Element>(base)) == 0 || name == nullptr || *name == '\0' ||
        type == nullptr) {
      return invalid("weft_name_type needs a listed type, a name, and somewhere to put the type");
    }
    const Result<int> number = client.name_type(narrow<Element>(base), name);
    if (!number) return number.error();
    *type = static_cast<weft_type>(*number);
    return {};
  });
}

weft_status weft_allreduce(weft_group* group, const void* input, void* output, size_t count,
                           weft_type type, weft_reduction reduction, weft_algorithm algorithm,
                           weft_request** request) {
  Collective collective = collective_of(CollectiveKind::kAllReduce, count, reduction);
  collective.algorithm = narrow<Algorithm>(algorithm);
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_reduce_scatter(weft_group* group, const void* input, void* output, size_t count,
                                weft_type type, weft_reduction reduction, weft_request** request) {
  const auto collective = collective_of(CollectiveKind::kReduceScatter, count, reduction);
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_allgather(weft_group* group, const void* input, void* output, size_t count,
                           weft_type type, weft_request** request) {
  const Collective collective = collective_of(CollectiveKind::kAllGather, count);
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_broadcast(weft_group* group, void* buffer, size_t count, weft_type type, int root,
                           weft_request** request) {
  Collective collective = collective_of(CollectiveKind::kBroadcast, count);
  collective.root = root;
  const bool is_root = root == weft_group_rank(group);
  return start(group, {collective, buffer, is_root ? nullptr : buffer}, type, request);
}

weft_status weft_alltoall(weft_group* group, const void* input, void* output, size_t count,
                          weft_type type, weft_request** request) {
  return start_with_parts(group, WEFT_ALLTOALL, input, output, count, type, 0, request);
}

weft_status weft_reduce(weft_group* group, const void* input, void* output, size_t count,
                        weft_type type, weft_reduction reduction, int root,
                        weft_request** request) {
  Collective collective = collective_of(CollectiveKind::kReduce, count, reduction);
  collective.root = root;
  return start(group, {collective, input, output}, type, request);
}

weft_status weft_gather(weft_group* group, const void* input, void* output, size_t count,
                        weft_type type, int root, weft_request** request) {
  return start_with_parts(group, WEFT_GATHER, input, output, count, type, root, request);
}

weft_status weft_scatter(weft_group* group, const void* input, void* output, size_t count,
                         weft_type type, int root, weft_request** request) {
  return start_with_parts(group, WEFT_SCATTER, input, output, count, type, root, request);
}

weft_status weft_start(weft_group* group, const weft_call* call, weft_request** request) {
  return weft_start_with_accessors(group, call, nullptr, nullptr, request);
}

weft_status weft_post_receive(weft_group* group, const weft_call* call, weft_request** request) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (call == nullptr || call->kind != WEFT_RECEIVE || request == nullptr) {
      return invalid("weft_post_receive needs a receive, and somewhere to put its request");
    }
    Result<Call> made = check_call(*group, *call);
    if (!made) return made.error();
    made->is_posted = true;
    return hand_over(client, client.start(group->membership(), std::move(*made)), request);
  });
}

weft_status weft_start_with_accessors(weft_group* group, const weft_call* call,
                                      const weft_accessor* input, const weft_accessor* output,
                                      weft_request** request) {
  return start(group, call, input, output, request, request == nullptr);
}

weft_status weft_start_awaited(weft_group* group, const weft_call* call, const weft_accessor* input,
                               const weft_accessor* output, weft_request** request) {
  return start(group, call, input, output, request, true);
}

weft_status weft_start_polled(weft_group* group, const weft_call* call,
                              const weft_polled_accessor* input, const weft_polled_accessor* output,
                              int is_awaited, weft_request** request) {
  return start(group, call, input, output, request, is_awaited != 0 || request == nullptr);
}

weft_status weft_barrier(weft_group* group, weft_request** request) {
  return start(group, {Collective{.kind = CollectiveKind::kBarrier}}, WEFT_FLOAT32, request);
}

weft_status weft_send(weft_group* group, const void* input, size_t count, weft_type type,
                      int to_rank, weft_request** request) {
  return start(group, {send_of(count, weft_group_rank(group), to_rank), input}, type, request);
}

weft_status weft_receive(weft_group* group, void* output, size_t count, weft_type type,
                         int from_rank, weft_request** request) {
  const Collective collective = send_of(count, from_rank, weft_group_rank(group));
  return start(group, {.collective = collective, .output = output, .receives = true}, type,
               request);
}

weft_status weft_find_sender(weft_group* group, int* from_rank) {
  return weft_find_sender_with_tag(group, 0, from_rank);
}

weft_status weft_find_sender_with_tag(weft_group* group, int tag, int* from_rank) {
  return weft_find_sender_within(group, tag, WEFT_FOREVER, from_rank);
}

weft_status weft_find_sender_within(weft_group* group, int tag, double seconds, int* from_rank) {
  return find(client_of(group), from_rank, [&](Client& client) {
    return client.find_sender(*group->membership(), tag, deadline_after(seconds));
  });
}

weft_status weft_find_tag(weft_group* group, int least, int* tag) {
  const weft_status status = find(client_of(group), tag, [&](Client& client) {
    return client.find_tag(*group->membership(), least);
  });
  return status == WEFT_PENDING && *tag != FindTag::kNone ? WEFT_OK
                                                          : status;  // It may be negative.
}

weft_status weft_offer_send(weft_group* group, int to_rank, int announces, int* is_awaited) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (is_awaited == nullptr) return invalid("a null pointer was given for the answer");
    if (to_rank < 0 || to_rank >= weft_group_size(group)) {
      return invalid("there is no rank {} in a group of {}", to_rank, weft_group_size(group));
    }
    const Result<bool> answer = client.offer_send(*group->membership(), to_rank, announces != 0);
    if (!answer) return answer.error();
    *is_awaited = *answer ? 1 : 0;
    return {};
  });
}
