// Two local clients that say anything to a live daemon, and scribble on their shared memory. They
// must neither crash it nor harm the work that it does for others.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "daemon/clients/session.h"
#include "tiny_fabric.h"

namespace weft {
namespace {

using namespace clients;

constexpr uint64_t kBuffersStart = 2 << 20;
constexpr size_t kBuffersBytes = 1 << 18;

// Small, or absurd. What lies between would only be slow.
uint64_t quantity(Input& input) {
  if (input.below(2) == 0) return input.below(2) == 0 ? input.below(200) : input.number<uint16_t>();
  const uint64_t huge = uint64_t{2} << (40 + input.below(24));
  return huge - 64 * input.below(2) - input.below(2);
}

// Most fields must make sense, or no request would ever get past its first check.
template <typename Field>
Field usually_below(size_t bound, Input& input) {
  return static_cast<Field>(input.below(16) == 1 ? quantity(input) : input.below(bound));
}

Extent extent(Input& input) {
  constexpr size_t kSize = kBuffersBytes / 32;
  Extent extent{kBuffersStart + kSize * input.below(32), kSize};
  if (input.below(8) == 1) extent.offset = quantity(input);
  if (input.below(16) == 1) extent.bytes = quantity(input);
  return extent;
}

Submit any_submit(Input& input) {
  Submit submit{.slot = usually_below<uint32_t>(8, input),
                .member = input.below(2),
                .number = usually_below<uint64_t>(2, input),
                .timeout_ms = 1 + usually_below<uint32_t>(2, input),
                .receives = usually_below<uint32_t>(2, input)};
  submit.collective = {usually_below<CollectiveKind>(9, input),
                       usually_below<Algorithm>(6, input),
                       usually_below<Element>(7, input),
                       usually_below<Reduction>(5, input),
                       usually_below<uint64_t>(200, input),
                       usually_below<int>(1, input),
                       usually_below<int>(2, input)};
  for (Extent* each : {&submit.input, &submit.output, &submit.workspace, &submit.peers})
    *each = extent(input);
  submit.incarnation = mix(input.below(4), 1);
  return submit;
}

// Its counts lie at the start of the buffers, which hold small numbers until they are written.
Submit any_uneven_submit(Input& input) {
  using enum CollectiveKind;
  constexpr std::array kKinds = {kUnevenAllToAll, kUnevenGather, kUnevenScatter, kAllGather,
                                 kReduceScatter,  kReduce,       kSend,          kBroadcast};
  Submit submit = any_submit(input);
  submit.collective.kind = kKinds[input.below(kKinds.size())];
  submit.collective.element = usually_below<Element>(13, input);
  submit.collective.reduction = usually_below<Reduction>(8, input);
  submit.collective.tag = usually_below<int>(2, input);
  submit.counts = {kBuffersStart + 4 * input.below(16),
                   sizeof(uint64_t) * usually_below<uint64_t>(7, input)};
  submit.collective.spares_root = input.number<uint8_t>();
  if (input.below(2) == 1) submit.staging = {extent(input).offset, sizeof(StagingBoard)};
  submit.factor = static_cast<double>(input.below(3));
  return submit;
}

std::string any_message(Input& input) {
  const GroupKey key{input.below(8), 1};
  switch (input.below(3) == 0 ? 0 : input.below(16)) {
    case 0: {
      std::vector<HostId> hosts(1 + input.below(3));
      Join join{.slot = usually_below<uint32_t>(8, input),
                .member = input.below(2),
                .key = key,
                .rank = usually_below<int64_t>(hosts.size(), input)};
      join.incarnation = mix(join.member, 1);
      join.record = {kBuffersStart + kBuffersBytes / 32 * (2 * key[0] + join.member), 1024};
      for (HostId& host : hosts) host = input.below(4) == 1 ? usually_below<HostId>(4, input) : 0;
      return encode(join, {reinterpret_cast<char*>(hosts.data()), hosts.size() * sizeof(HostId)});
    }
    case 1:
      return encode(Leave{.member = input.below(2)});
    case 2:
      return encode(clients::Abort{.code = input.number<ErrorCode>(), .member = input.below(2)});
    case 3:
      return encode(PastSuccesses{.key = key,
                                  .incarnation = quantity(input),
                                  .first_sequence = quantity(input),
                                  .last_sequence = quantity(input)});
    case 4:
      return encode(static_cast<uint32_t>(MessageKind::kHello) + uint32_t{input.number<uint8_t>()},
                    input.text(input.below(40)));
    case 13: {
      const AskForVote ask{.slot = usually_below<uint32_t>(8, input),
                           .member = input.below(2),
                           .held = quantity(input),
                           .timeout_ms = 1 + usually_below<uint32_t>(2, input),
                           .grace_ms = usually_below<uint32_t>(2, input)};
      const clients::Ticket ticket{quantity(input), usually_below<uint64_t>(4, input)};
      return encode(ask, input.below(2) == 0 ? "" : encode(ticket));
    }
    case 14:
    case 15:
      return encode(any_uneven_submit(input), encode(Finish::kAlone));
    default:
      return encode(any_submit(input), encode(Finish::kAlone));
  }
}

class Client {
 public:
  Client(User& user, const Session::Services& services, Instant now) {
    int ends[2];
    WEFT_CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends) == 0);
    socket_ = Descriptor(ends[0]);
    session_.emplace(Descriptor(ends[1]), user, services);
    WEFT_CHECK(ftruncate(memory_.get(), kClientMemoryBytes) == 0);
    WEFT_CHECK(fcntl(memory_.get(), F_ADD_SEALS, F_SEAL_SHRINK) == 0);
    constexpr std::array<uint64_t, 14> kCounts = {3, 3, 3, 3, 0, 90, 0, 90, 1, 0, 0, 0, 7, 7};
    std::ignore = pwrite(memory_.get(), kCounts.data(), sizeof kCounts, kBuffersStart);
    WEFT_CHECK(say(encode(Hello{}), now, Descriptor(dup(memory_.get()))));
  }

  bool say(const std::string& message, Instant now, Descriptor attachment = {}) {
    Received received{clients::Transfer::kDone, message, std::move(attachment)};
    return session_->handle(received, now);
  }

  void scribble(Input& input) {
    const uint64_t offset = input.number<uint32_t>() % kBuffersBytes;
    const std::span bytes = input.bytes(8);
    std::ignore =
        pwrite(memory_.get(), bytes.data(), bytes.size(), offset + input.below(2) * kBuffersStart);
  }

  void close(Instant now) { session_->close(now); }

 private:
  Descriptor socket_;
  Descriptor memory_{memfd_create("client", MFD_ALLOW_SEALING)};
  std::optional<Session> session_;
};

}  // namespace

void fuzz(Input input) {
  TinyFabric fabric;
  const Daemon daemon{fabric.host(0), fabric.settings(), 0};
  Reclaimer reclaimer;
  std::vector<uint64_t> words(64 * RecordTable::kRowWords);
  RecordTable records(words, 0);
  GroupTable groups(daemon, records, nullptr, fabric.now());
  EventLoop loop;
  AbortLogs aborts;
  FileDispatcher files(loop, daemon, aborts);
  Instant next_expiry = kNever;
  const Session::Services services{daemon, groups, files, aborts, reclaimer, next_expiry};
  fabric.on_other_completion = [&](const Completion& done) { groups.complete(done, fabric.now()); };

  User user;
  std::array<std::optional<Client>, 2> clients;
  for (int moves = 0; moves < 100 && !input.empty(); ++moves) {
    std::optional<Client>& client = clients[input.below(2)];
    if (!client) client.emplace(user, services, fabric.now());
    if (input.below(8) == 1) client->scribble(input);
    if (!client->say(any_message(input), fabric.now())) {
      client->close(fabric.now());
      client.reset();
    }
    for (size_t steps = input.below(16); steps > 0; --steps) fabric.step();
    if (next_expiry <= fabric.now()) next_expiry = groups.expire(fabric.now(), {});
  }
  fabric.finish_and_check();
}

}  // namespace weft
