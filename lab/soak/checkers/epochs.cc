#include <map>

#include "core/control/encoding.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// In one incarnation, no node ever goes back to an older path set, whatever is replayed to it and
// whatever disk the controller comes back with. Each answer on the management network shows the
// version.
class Epochs final : public Checker {
 public:
  explicit Epochs(RunState& state) : Checker("epochs", state) {}

  bool control_sent(const ControlMessage& message, Instant) override {
    const std::optional<pb::Envelope> envelope = unwrap(message);
    if (!envelope || !envelope->has_answer()) return true;
    const uint64_t version = envelope->answer().version();
    const uint64_t before = std::exchange(versions_[envelope->answer().incarnation()], version);
    if (version < before) {
      report_violation("{} went from version {:x} back to {:x}", message.from.name(), before,
                       version);
    }
    return true;
  }

 private:
  std::map<uint64_t, uint64_t> versions_;  // By incarnation.
};

}  // namespace

std::unique_ptr<Checker> check_epochs(RunState& state) {
  return std::make_unique<Epochs>(state);
}

}  // namespace weft::soak
