// What hosts and the controller read back from their disks when they start. Damage may cost the
// work that was under way, but must not crash anybody.
#include "core/control/encoding.h"
#include "core/control/plan_encoding.h"
#include "tiny_fabric.h"

namespace weft {

void fuzz(Input input) {
  TinyFabric fabric;
  for (size_t steps = input.below(256); steps > 0; --steps) fabric.step();
  fabric.restart_with(static_cast<HostId>(input.below(4)), [&](MemoryDisk::Snapshot& files) {
    for (auto& [name, contents] : files) {
      if (input.below(4) == 1) contents.resize(input.below(4096));
      if (input.below(2) == 0 || contents.size() < 8) continue;
      const uint64_t offset = input.below(contents.size() - 7);
      if (const std::span bytes = input.bytes(8); !bytes.empty()) {
        contents.put(offset, Contents::Piece::of(offset, bytes));
      }
    }
  });
  for (int steps = 0; steps < 500 && !fabric.is_finished(); ++steps) fabric.step();

  // These lie behind checksums, which random damage would never get past.
  const Shape& shape = fabric.settings().shape;
  const std::string_view text = input.text();
  if (const auto plan = read_plan(text, shape); plan && plan->has_host(0)) {
    std::ignore = plan->paths_of(0, shape);
  }
  std::ignore = read_record(text, shape);
  pb::Record record;
  if (record.ParseFromString(std::string(text))) {
    std::ignore = read_config(record.config(), shape);
  }
}

}  // namespace weft
