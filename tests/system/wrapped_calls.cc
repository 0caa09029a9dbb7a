// Plays two ranks through weft.hpp, and prints the outputs of each call.

#include <array>
#include <cstdio>
#include <weft/weft.hpp>

namespace {

using Four = std::array<int16_t, 4>;
constexpr std::array<Four, 2> kInputs = {{{1, 2, 3, 4}, {5, 6, 7, 8}}};

template <typename Start>
void show(const char* name, std::array<weft::Group, 2>& ranks, Start start) {
  std::array<Four, 2> outputs{};
  weft::Request first = start(ranks[0], kInputs[0].data(), outputs[0].data());
  start(ranks[1], kInputs[1].data(), outputs[1].data()).wait();
  first.wait();
  std::printf("%s", name);
  for (const Four& each : outputs)
    std::printf(" | %d %d %d %d", each[0], each[1], each[2], each[3]);
  std::printf("\n");
}

}  // namespace

int main(int, char** sockets) try {
  weft::Client first(sockets[1]);
  weft::Client second(sockets[2]);
  const auto id = first.draw_group_id();
  const std::vector<int> hosts = {first.host(), second.host()};
  std::array ranks = {first.join(id, 0, hosts, 100), second.join(id, 1, hosts, 100)};

  using Counts = weft::Group::Counts;
  const Counts parts = {1, 3};
  const std::array<Counts, 2> sent = {{{1, 2}, {3, 1}}};
  const std::array<Counts, 2> received = {{{1, 3}, {2, 1}}};
  const std::array<Counts, 2> at_root = {{{}, parts}};
  show("reduce", ranks,
       [](auto& group, auto* in, auto* out) { return group.reduce(in, out, 4, 1, WEFT_PRODUCT); });
  show("gather", ranks,
       [](auto& group, auto* in, auto* out) { return group.gather(in, out, 2, 1); });
  show("scatter", ranks,
       [](auto& group, auto* in, auto* out) { return group.scatter(in, out, 2, 1); });
  show("alltoallv", ranks, [&](auto& group, auto* in, auto* out) {
    return group.alltoallv(in, sent[group.rank()], out, received[group.rank()]);
  });
  show("allgatherv", ranks,
       [&](auto& group, auto* in, auto* out) { return group.allgatherv(in, out, parts); });
  show("reduce_scatterv", ranks, [&](auto& group, auto* in, auto* out) {
    return group.reduce_scatterv(in, out, parts, WEFT_PRODUCT);
  });
  show("gatherv", ranks, [&](auto& group, auto* in, auto* out) {
    return group.gatherv(in, parts[group.rank()], out, at_root[group.rank()], 1);
  });
  show("scatterv", ranks, [&](auto& group, auto* in, auto* out) {
    return group.scatterv(in, at_root[group.rank()], out, parts[group.rank()], 1);
  });

  std::vector<weft::Request> sends;
  for (const int rank : {0, 1}) {
    sends.push_back(ranks[rank].send(kInputs[rank].data(), 2, 1 - rank, -7));
    sends.push_back(ranks[rank].send(kInputs[rank].data() + 2, 2, 1 - rank));
  }
  show("tags", ranks, [](auto& group, auto*, auto* out) {
    group.receive(out, 2, 1 - group.rank()).wait();
    return group.receive(out + 2, 2, 1 - group.rank(), -7);
  });
} catch (const std::exception& error) {
  std::printf("%s\n", error.what());
}
