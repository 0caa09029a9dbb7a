#pragma once

#include <future>
#include <thread>

#include "error.h"
#include "interpreter.h"
#include "threads.h"

namespace weft::pytorch {

// For a call of the library that waits for the daemon, and heeds no signals. If a signal's handler
// raises, or the timeout passes, the call goes on alone and its result is dropped. So it must own
// all that it uses.
template <typename Call>
auto interruptibly(Call call, Seconds timeout = Seconds::max()) {
  std::packaged_task<decltype(call())()> task(std::move(call));
  auto outcome = task.get_future();
  std::thread thread(std::move(task));
  try {
    interpreter::without_gil([&, began = now()] {
      while (outcome.wait_for(kSlice) != std::future_status::ready) {
        if (now() - began > timeout) {
          throw error(WEFT_UNAVAILABLE, "this host's daemon has not answered for ", timeout.count(),
                      " s: wake it, or start it again");
        }
        interpreter::run_signal_handlers();
      }
    });
  } catch (...) {
    thread.detach();
    throw;
  }
  thread.join();
  return outcome.get();
}

}  // namespace weft::pytorch
