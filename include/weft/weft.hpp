// Weft for C++17 and later: the C API of weft.h, with destructors, types and exceptions.
//
// A Client must outlive its buffers, groups and requests.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <numeric>
#include <optional>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "weft/weft.h"

namespace weft {
inline namespace v0 {

class Failure : public std::runtime_error {
 public:
  Failure(weft_status status, const std::string& message)
      : std::runtime_error(message), status_(status) {}
  weft_status status() const { return status_; }

 private:
  weft_status status_;
};

inline void check(weft_status status) {
  if (status != WEFT_OK) throw Failure(status, weft_last_error());
}

template <weft_type type>
using Type = std::integral_constant<weft_type, type>;

namespace detail {
Type<WEFT_FLOAT32> type_of(const float*);
Type<WEFT_FLOAT64> type_of(const double*);
Type<WEFT_INT8> type_of(const int8_t*);
Type<WEFT_INT16> type_of(const int16_t*);
Type<WEFT_INT32> type_of(const int32_t*);
Type<WEFT_INT64> type_of(const int64_t*);
Type<WEFT_BYTES> type_of(const std::byte*);
Type<WEFT_BYTES> type_of(const uint8_t*);
Type<WEFT_UINT16> type_of(const uint16_t*);
Type<WEFT_UINT32> type_of(const uint32_t*);
Type<WEFT_UINT64> type_of(const uint64_t*);
Type<WEFT_BOOL> type_of(const bool*);
}  // namespace detail

// Specialise it for your own 16-bit floats.
template <typename Element>
struct TypeOf : decltype(detail::type_of(std::declval<Element*>())) {};

// An operation in flight. Destroying it waits, since the operation uses the caller's memory, and
// throws nothing. Client::flush_files, or else the client's end, tells of a file that has failed.
class [[nodiscard]] Request {
 public:
  // `start` is a call of the C API that lacks only its last argument.
  template <typename Start, typename... Arguments>
  static Request of(Start start, Arguments... arguments) {
    weft_request* handle = nullptr;
    check(start(arguments..., &handle));
    Request request;
    request.handle_.reset(handle);
    return request;
  }

  void wait() { wait_for(WEFT_FOREVER); }
  bool test() { return wait_for(0); }

  // Returns whether it has ended. One that has failed throws however often it is asked.
  bool wait_for(double seconds) {
    if (handle_ != nullptr) {
      const weft_status status = weft_wait(handle_.get(), seconds);
      if (status == WEFT_PENDING) return false;
      static_cast<void>(handle_.release());
      if (status != WEFT_OK) failure_.emplace(status, weft_last_error());
    }
    if (failure_) throw Failure(*failure_);
    return true;
  }

 private:
  struct Finish {
    void operator()(weft_request* request) const { weft_discard(request); }
  };
  std::unique_ptr<weft_request, Finish> handle_;
  std::optional<Failure> failure_;
};

// The all-reduces and broadcasts of one step, for Group::step. It can be made many times.
class Step {
 public:
  template <typename Element>
  Step& allreduce(const Element* input, Element* output, size_t count,
                  weft_reduction reduction = WEFT_SUM, weft_algorithm algorithm = WEFT_AUTO) {
    weft_call& call = add(WEFT_ALLREDUCE, input, output, count);
    call.reduction = reduction;
    call.algorithm = algorithm;
    return *this;
  }

  template <typename Element>
  Step& broadcast(Element* buffer, size_t count, int root) {
    add(WEFT_BROADCAST, buffer, buffer, count).rank = root;
    return *this;
  }

  // They refer to this object.
  std::vector<weft_call> calls() const {
    std::vector<weft_call> calls = calls_;
    for (size_t index = 0; index < calls.size(); ++index) {
      calls[index].inputs = &buffers_[2 * index];
      calls[index].outputs = &buffers_[2 * index + 1];
    }
    return calls;
  }

 private:
  template <typename Element>
  weft_call& add(weft_kind kind, const Element* input, Element* output, size_t count) {
    buffers_.push_back({const_cast<Element*>(input), count, nullptr, 0});
    buffers_.push_back({output, count, nullptr, 0});
    weft_call& call = calls_.emplace_back();
    call.kind = kind;
    call.type = TypeOf<Element>::value;
    call.num_inputs = call.num_outputs = 1;
    return call;
  }

  std::vector<weft_call> calls_;
  std::vector<weft_buffer> buffers_;
};

struct StepOutcome {
  int contributors = 0;
  std::vector<weft_fate> fates;  // By the ranks before the step.
};

class Group {
 public:
  explicit Group(weft_group* handle) : handle_(handle, weft_group_destroy) {}

  weft_group* get() const { return handle_.get(); }
  int rank() const { return weft_group_rank(get()); }
  int size() const { return weft_group_size(get()); }
  void set_weight(int weight) { check(weft_group_set_weight(get(), weight)); }
  void set_timeout(double seconds) { check(weft_group_set_timeout(get(), seconds)); }
  void abort(const std::string& reason) { weft_group_abort(get(), reason.c_str()); }

  Group subset(const std::vector<int>& ranks) {
    weft_group* subset = nullptr;
    check(weft_group_subset(get(), ranks.data(), static_cast<int>(ranks.size()), &subset));
    return Group(subset);
  }

  std::vector<int> hosts() const {
    std::vector<int> hosts(static_cast<size_t>(size()));
    int rank = 0;
    for (int& host : hosts) host = weft_group_host(get(), rank++);
    return hosts;
  }

  int former_rank(int rank) const { return weft_group_former_rank(get(), rank); }

  // This and admit() may change rank() and size().
  StepOutcome step(const Step& step) {
    StepOutcome outcome{0, std::vector<weft_fate>(static_cast<size_t>(size()))};
    const std::vector<weft_call> calls = step.calls();
    check(
        weft_step(get(), calls.data(), calls.size(), &outcome.contributors, outcome.fates.data()));
    return outcome;
  }

  // Returns the invitation for the newcomers.
  std::string admit(const std::vector<weft_ticket>& tickets) {
    check(weft_group_admit(get(), tickets.data(), tickets.size()));
    std::string invitation(weft_group_invitation_bytes(get()), '\0');
    check(weft_group_invitation(get(), invitation.data(), invitation.size()));
    return invitation;
  }

  Group shrink(uint64_t held = 0, uint64_t* least_held = nullptr, double grace_seconds = 0) {
    weft_group* smaller = nullptr;
    check(weft_group_shrink(get(), held, grace_seconds, least_held, &smaller));
    return Group(smaller);
  }

  Group drop(const std::vector<int>& ranks) {
    weft_group* smaller = nullptr;
    check(weft_group_drop(get(), ranks.data(), static_cast<int>(ranks.size()), &smaller));
    return Group(smaller);
  }

  template <typename Element>
  Request allreduce(const Element* input, Element* output, size_t count,
                    weft_reduction reduction = WEFT_SUM, weft_algorithm algorithm = WEFT_AUTO) {
    return Request::of(weft_allreduce, get(), input, output, count, TypeOf<Element>::value,
                       reduction, algorithm);
  }

  template <typename Element>
  Request reduce_scatter(const Element* input, Element* output, size_t count,
                         weft_reduction reduction = WEFT_SUM) {
    return Request::of(weft_reduce_scatter, get(), input, output, count, TypeOf<Element>::value,
                       reduction);
  }

  template <typename Element>
  Request allgather(const Element* input, Element* output, size_t count) {
    return Request::of(weft_allgather, get(), input, output, count, TypeOf<Element>::value);
  }

  template <typename Element>
  Request broadcast(Element* buffer, size_t count, int root) {
    return Request::of(weft_broadcast, get(), buffer, count, TypeOf<Element>::value, root);
  }

  template <typename Element>
  Request alltoall(const Element* input, Element* output, size_t count) {
    return Request::of(weft_alltoall, get(), input, output, count, TypeOf<Element>::value);
  }

  template <typename Element>
  Request reduce(const Element* input, Element* output, size_t count, int root,
                 weft_reduction reduction = WEFT_SUM) {
    return Request::of(weft_reduce, get(), input, output, count, TypeOf<Element>::value, reduction,
                       root);
  }

  template <typename Element>
  Request gather(const Element* input, Element* output, size_t count, int root) {
    return Request::of(weft_gather, get(), input, output, count, TypeOf<Element>::value, root);
  }

  template <typename Element>
  Request scatter(const Element* input, Element* output, size_t count, int root) {
    return Request::of(weft_scatter, get(), input, output, count, TypeOf<Element>::value, root);
  }

  // The uneven forms take a count for each rank. In a gather or a scatter only the root does.
  using Counts = std::vector<size_t>;

  template <typename Element>
  Request alltoallv(const Element* input, const Counts& sent, Element* output,
                    const Counts& received) {
    return start(WEFT_ALLTOALL, in_parts(input, sent), in_parts<Element>(output, received));
  }

  template <typename Element>
  Request allgatherv(const Element* input, Element* output, const Counts& counts) {
    const auto whole = in_parts<Element>(output, counts);
    return start<Element>(WEFT_ALLGATHER, {input, counts[static_cast<size_t>(rank())]}, whole);
  }

  template <typename Element>
  Request reduce_scatterv(const Element* input, Element* output, const Counts& counts,
                          weft_reduction reduction = WEFT_SUM) {
    const auto whole = in_parts(input, counts);
    weft_call call{};
    call.reduction = reduction;
    return start<Element>(WEFT_REDUCE_SCATTER, whole, {output, counts[static_cast<size_t>(rank())]},
                          call);
  }

  template <typename Element>
  Request gatherv(const Element* input, size_t count, Element* output, const Counts& counts,
                  int root) {
    const auto whole = rank() == root ? in_parts<Element>(output, counts) : Tensor<Element>{};
    return start<Element>(WEFT_GATHER, {input, count}, whole, with_rank(root));
  }

  template <typename Element>
  Request scatterv(const Element* input, const Counts& counts, Element* output, size_t count,
                   int root) {
    const auto whole = rank() == root ? in_parts(input, counts) : Tensor<Element>{};
    return start<Element>(WEFT_SCATTER, whole, {output, count}, with_rank(root));
  }

  Request start(const weft_call& call) { return Request::of(weft_start, get(), &call); }

  Request barrier() { return Request::of(weft_barrier, get()); }

  template <typename Element>
  Request send(const Element* input, size_t count, int to_rank, int tag = 0) {
    return start<Element>(WEFT_SEND, {input, count}, {}, with_rank(to_rank, tag));
  }

  template <typename Element>
  Request receive(Element* output, size_t count, int from_rank, int tag = 0) {
    return start<Element>(WEFT_RECEIVE, {}, {output, count}, with_rank(from_rank, tag));
  }

 private:
  template <typename Element>
  struct Tensor {
    const Element* data = nullptr;
    size_t count = 0;
    const size_t* counts = nullptr;
  };

  template <typename Element>
  Tensor<Element> in_parts(const Element* data, const Counts& counts) const {
    if (counts.size() != static_cast<size_t>(size())) {
      throw Failure(WEFT_INVALID, "an uneven collective needs one count for each rank");
    }
    return {data, std::accumulate(counts.begin(), counts.end(), size_t{0}), counts.data()};
  }

  static weft_call with_rank(int rank, int tag = 0) {
    weft_call call{};
    call.rank = rank;
    call.tag = tag;
    return call;
  }

  template <typename Element>
  Request start(weft_kind kind, Tensor<Element> input, Tensor<Element> output,
                weft_call call = {}) {
    const weft_buffer from{const_cast<Element*>(input.data), input.count, nullptr, 0};
    const weft_buffer to{const_cast<Element*>(output.data), output.count, nullptr, 0};
    call.kind = kind;
    call.type = TypeOf<Element>::value;
    call.inputs = &from;
    call.outputs = &to;
    call.num_inputs = call.num_outputs = 1;
    call.input_counts = input.counts;
    call.output_counts = output.counts;
    return start(call);
  }

  std::unique_ptr<weft_group, void (*)(weft_group*)> handle_;
};

struct Free {
  weft_client* client = nullptr;
  void operator()(void* buffer) const { weft_free(client, buffer); }
};

template <typename Element>
using Buffer = std::unique_ptr<Element[], Free>;

class Client {
 public:
  explicit Client(const char* socket_path = nullptr) {
    weft_client* handle = nullptr;
    check(weft_connect(socket_path, &handle));
    handle_.reset(handle);
  }

  weft_client* get() const { return handle_.get(); }
  int host() const { return weft_host(get()); }

  int find_host(const std::string& name, double timeout_seconds = 0) {
    int host = 0;
    check(weft_find_host(get(), name.c_str(), timeout_seconds, &host));
    return host;
  }

  template <typename Element>
  Buffer<Element> allocate(size_t count) {
    static_assert(std::is_trivially_copyable_v<Element>);
    if (count > SIZE_MAX / sizeof(Element)) throw std::bad_array_new_length();
    void* buffer = nullptr;
    check(weft_alloc(get(), count * sizeof(Element), &buffer));
    return Buffer<Element>(static_cast<Element*>(buffer), Free{get()});
  }

  weft_group_id draw_group_id() {
    weft_group_id id;
    check(weft_draw_group_id(get(), &id));
    return id;
  }

  Group join(const weft_group_id& id, int rank, const std::vector<int>& hosts,
             double timeout_seconds = 0) {
    weft_group* group = nullptr;
    check(weft_group_create(get(), &id, rank, static_cast<int>(hosts.size()), hosts.data(),
                            timeout_seconds, &group));
    return Group(group);
  }

  weft_ticket draw_ticket() {
    weft_ticket ticket;
    check(weft_draw_ticket(get(), &ticket));
    return ticket;
  }

  Group accept(const std::string& invitation) {
    weft_group* group = nullptr;
    check(weft_group_accept(get(), invitation.data(), invitation.size(), &group));
    return Group(group);
  }

  Request send_file(const std::string& identity, int to_host, const std::string& path,
                    const std::string& name, double timeout_seconds = 0) {
    return Request::of(weft_send_file, get(), identity.c_str(), to_host, path.c_str(), name.c_str(),
                       timeout_seconds);
  }

  // Throws if sends have failed that nobody has waited for.
  void flush_files() { check(weft_flush_files(get(), WEFT_FOREVER)); }

  weft_file_outcome ask_file(const std::string& identity, int to_host, double timeout_seconds = 0) {
    weft_file_outcome outcome;
    check(weft_ask_file(get(), identity.c_str(), to_host, timeout_seconds, &outcome));
    return outcome;
  }

  // The state is WEFT_FILE_CANCELLED, or WEFT_FILE_SAVED if it was too late.
  weft_file_outcome cancel_file(const std::string& identity, int to_host,
                                double timeout_seconds = 0) {
    weft_file_outcome outcome;
    check(weft_cancel_file(get(), identity.c_str(), to_host, timeout_seconds, &outcome));
    return outcome;
  }

 private:
  std::unique_ptr<weft_client, void (*)(weft_client*)> handle_{nullptr, weft_disconnect};
};

}  // namespace v0
}  // namespace weft
