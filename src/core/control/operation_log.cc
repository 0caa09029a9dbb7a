#include "core/control/operation_log.h"

#include <algorithm>

#include "core/control/messages.pb.h"

namespace weft {
namespace {

constexpr size_t kOperationsKept = 8;
constexpr size_t kLongestError = 240;

int64_t bytes_on_link(const std::vector<Stream>& streams, HostId self) {
  int64_t bytes = 0;
  for (const Stream& stream : streams) {
    if (stream.peer != self) bytes += static_cast<int64_t>(stream.length(1));
  }
  return bytes;
}

}  // namespace

void OperationLog::begin(const Request& request, HostId self, Instant now) {
  const int64_t bytes = std::max(bytes_on_link(request.schedule.outgoing, self),
                                 bytes_on_link(request.schedule.incoming, self));
  // Latency, not the link's rate, sets the time of so small an operation. It has no ideal, since
  // the ratio to one would be in the thousands on a sound fabric.
  const Duration on_link = link_rate_.time_for(bytes);
  const Duration ideal = on_link < round_trip_ ? Duration{} : on_link;
  running_.try_emplace(
      request.id,
      Entry{.id = request.id, .description = request.description, .ideal = ideal, .began = now});
}

void OperationLog::end(const Completion& completion, Instant now) {
  auto entry = running_.extract(completion.id);
  if (entry.empty()) return;
  ++(completion.status ? succeeded_ : failed_);
  entry.mapped().ended = now;
  if (!completion.status) {
    entry.mapped().error = completion.status.error().message.substr(0, kLongestError);
  }
  if (finished_.size() == kOperationsKept) finished_.pop();
  finished_.push(std::move(entry.mapped()));
}

void OperationLog::report(pb::Telemetry& telemetry, Instant now) const {
  telemetry.mutable_transport()->set_operations_succeeded(succeeded_);
  telemetry.mutable_transport()->set_operations_failed(failed_);
  for (size_t index = 0; index < finished_.size(); ++index) {
    const Entry& entry = finished_[index];
    pb::Telemetry::Finished& out = *telemetry.add_finished();
    out.set_group(entry.id.group);
    out.set_sequence(folded(entry.id.sequence));
    out.set_description(entry.description);
    out.set_error(entry.error);
    out.set_seconds(static_cast<float>(to_seconds(entry.ended - entry.began)));
    out.set_ideal_seconds(static_cast<float>(to_seconds(entry.ideal)));
    out.set_age_seconds(static_cast<float>(to_seconds(now - entry.ended)));
  }
}

}  // namespace weft
