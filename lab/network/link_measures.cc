#include "lab/network/link_measures.h"

#include <algorithm>

#include "lab/network/load_meter.h"

namespace weft {

void LinkMeasures::merge(const LinkMeasures& other) {
  for (const auto& [id, count] : other.packets_hit) packets_hit[id] += count;
  for (const auto& [id, count] : other.data_packets_hit) data_packets_hit[id] += count;
  for (const auto& [id, time] : other.last_packet) {
    last_packet[id] = std::max(last_packet[id], time);
  }
  longest_overload = std::max(longest_overload, other.longest_overload);
  peak_load = std::max(peak_load, other.peak_load);
}

void LinkMeasures::add_to(Record& record, const Settings& settings, Instant origin) const {
  for (const auto& [id, count] : packets_hit) record.faults.at(id).packets_hit = count;
  for (const auto& [id, count] : data_packets_hit) record.faults.at(id).data_packets_hit = count;
  for (const auto& [id, time] : last_packet) record.faults.at(id).last_packet = time - origin;
  if (LoadMeter::is_meaningful(settings)) {
    record.overload_ms = std::chrono::duration<double, std::milli>(longest_overload).count();
    record.peak_load_2ms = peak_load;
  }
}

}  // namespace weft
