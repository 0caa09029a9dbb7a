#include "cli/rotation_turn.h"

#include <fmt/core.h>
#include <sys/utsname.h>

#include "controller/api.h"
#include "controller/operator_client.h"
#include "io/thread.h"

namespace weft::cli {
namespace {

constexpr Duration kRenewalPeriod = 1s;
constexpr Duration kPatience = 5s;

// The same for a command that is run again, which so need not wait for its own turn to lapse.
std::string name_of_copy(const Cluster& cluster) {
  utsname machine{};
  uname(&machine);
  const std::string name = fmt::format("{}:{}", &machine.nodename[0], cluster.directory().string());
  return nlohmann::json::parse(to_text(name));  // As the controller will give it back.
}

}  // namespace

RotationTurn::RotationTurn(const Cluster& cluster)
    : cluster_(cluster),
      name_(name_of_copy(cluster)),
      keeper_(start_without_signals([this] { keep(); })) {}

RotationTurn::~RotationTurn() {
  {
    const std::scoped_lock lock(mutex_);
    is_ending_ = true;
  }
  ending_.notify_one();
  keeper_.join();
}

Status RotationTurn::take() const {
  const Result<nlohmann::json> turn = send_turn(cluster_, {.holder = name_}, kPatience);
  return turn ? check_holder(turn->value("holder", "")) : turn.error();
}

Status RotationTurn::renew() const {
  const Result<nlohmann::json> turn = send_turn(cluster_, {.holder = name_}, 0s);
  return turn ? check_holder(turn->value("holder", "")) : Status();
}

Status RotationTurn::check_holder(const std::string& holder) const {
  if (holder == name_) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("another `weft key rotate` is under way, from {}; let it finish. If it "
                           "was stopped, try again in a minute",
                           holder)};
}

void RotationTurn::keep() {
  std::unique_lock lock(mutex_);
  while (!ending_.wait_for(lock, kRenewalPeriod, [this] { return is_ending_; })) {
    lock.unlock();
    static_cast<void>(renew());
    lock.lock();
  }
  static_cast<void>(send_turn(cluster_, {.holder = name_, .is_done = true}, 1s));
}

}  // namespace weft::cli
