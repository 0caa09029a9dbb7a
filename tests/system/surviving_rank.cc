// Plays three ranks through weft.hpp. One is killed, and a newcomer takes its place.

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <future>
#include <weft/weft.hpp>

namespace {

constexpr weft_group_id kId = {{1, 2, 3}};
constexpr double kNeverSeconds = 3600;

void make_step(weft::Group& group, double input) {
  double copied = input;
  const weft::StepOutcome outcome =
      group.step(weft::Step().allreduce(&input, &input, 1).broadcast(&copied, 1, group.size() - 1));
  if (group.hosts()[group.rank()] != 1) return;
  std::printf("sum %g of %d, copy %g, rank %d of %d, was %d\n", input, outcome.contributors, copied,
              group.rank(), group.size(), group.former_rank(group.rank()));
}

void survive(const char* socket, int rank, weft_ticket ticket, std::promise<std::string>* inviter) {
  weft::Client client(socket);
  weft::Group group = client.join(kId, rank, {0, 1, 2}, kNeverSeconds);
  make_step(group, 10 * rank);
  make_step(group, 10 * rank);
  const std::string invitation = group.admit({ticket});
  if (inviter != nullptr) inviter->set_value(invitation);
  make_step(group, 10 * rank);
}

}  // namespace

int main(int, char** sockets) try {
  if (fork() == 0) {
    weft::Client client(sockets[1]);
    weft::Group group = client.join(kId, 0, {0, 1, 2}, kNeverSeconds);
    make_step(group, 5);
    raise(SIGKILL);
  }
  weft::Client newcomer(sockets[1]);
  const weft_ticket ticket = newcomer.draw_ticket();
  std::promise<std::string> inviter;
  auto first = std::async(std::launch::async, survive, sockets[2], 1, ticket, &inviter);
  auto second = std::async(std::launch::async, survive, sockets[3], 2, ticket, nullptr);
  weft::Group group = newcomer.accept(inviter.get_future().get());
  make_step(group, 100);
  first.get();
  second.get();
  wait(nullptr);
} catch (const std::exception& error) {
  std::printf("%s\n", error.what());
}
