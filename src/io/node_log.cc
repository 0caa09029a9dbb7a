#include "io/node_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "io/thread.h"

namespace weft {
namespace {

constexpr size_t kMostLinesWaiting = 512;

}  // namespace

NodeLog::NodeLog(const std::string& node) {
  // A thread inherits its parent's blocked signals, and the library's must take none.
  start_without_signals([this] {
    writer_ = std::make_shared<spdlog::details::thread_pool>(kMostLinesWaiting, 1);
  }).join();
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      node, std::make_shared<spdlog::sinks::stderr_sink_mt>(), writer_,
      spdlog::async_overflow_policy::overrun_oldest));
  // Lines of key=value pairs, which log collectors read without being taught.
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l node=%n %v",
                      spdlog::pattern_time_type::utc);
}

NodeLog::~NodeLog() {
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(logger->name(), logger->sinks().front()));
}

}  // namespace weft
