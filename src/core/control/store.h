#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "core/base/result.h"
#include "core/base/time.h"

namespace weft {

class Topology;

// Where a controller keeps its one small record, and how it learns whether it is the one that
// leads. Calls may block: the controller is off the data path.
class ControlStore {
 public:
  static constexpr Duration kForGood = Duration::max();

  // What load() gives for a fabric that is known never to have run. An empty record cannot say
  // that, since a lost disk looks the same.
  static constexpr char kNewFabric[] = "a new fabric";

  virtual ~ControlStore() = default;

  // Takes the lead, or keeps it. Returns for how long, counted from before the call, no other
  // controller can have it: zero if another has it now.
  virtual Result<Duration> claim() = 0;

  // Gives up the lead. No later claim() renews it.
  virtual void release() {}

  // Empty if nothing was ever saved. It may be old or damaged: the fabric is asked as well.
  virtual Result<std::string> load() = 0;

  // How likely this machine's `salt` or `id` is to be wrong, if no host has a record of its fabric.
  enum class Doubt : uint8_t {
    kNone,
    kIfContested,  // A single host that has another is reason enough not to start the fabric.
    kStrong,       // Every host must have the same.
    kChanged,  // Likewise, and it last ran with others, so its own record may be a dead fabric's.
  };
  virtual Doubt doubt_of_identity() const { return Doubt::kNone; }

  // Durable once it has returned. Must fail if another controller has led since claim(). Fails
  // with kInDoubt if the record may have been saved, or may yet be.
  static constexpr ErrorCode kInDoubt = ErrorCode::kPeerLost;
  virtual Status save(const std::string& record) = 0;

  // Keeps, for operators, a cabling that is about to lose to another. Returns where, or nothing if
  // this store has no place that they could look in.
  virtual Result<std::string> keep_displaced(const Topology& /*topology*/) { return std::string(); }
};

// For a lone controller in simulated time. An old disk is an earlier copy of this object, and an
// empty disk is a new one.
class MemoryControlStore : public ControlStore {
 public:
  MemoryControlStore() = default;
  explicit MemoryControlStore(std::string record) : record_(std::move(record)) {}

  Result<Duration> claim() override { return kForGood; }
  Result<std::string> load() override { return record_; }
  Status save(const std::string& record) override {
    record_ = record;
    return {};
  }

 private:
  std::string record_;
};

}  // namespace weft
