#include "io/worker.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

namespace weft::worker_test {
namespace {

// While this lives, no thread can start, since none can have its stack.
class NoThreads {
 public:
  NoThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t impossible;
    pthread_attr_init(&impossible);
    pthread_attr_setstacksize(&impossible, size_t{1} << 60);
    pthread_setattr_default_np(&impossible);
    pthread_attr_destroy(&impossible);
  }
  ~NoThreads() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

std::thread::id thread_that_runs_a_job(Worker& worker) {
  const auto runner = std::make_shared<std::promise<std::thread::id>>();
  std::future<std::thread::id> answer = runner->get_future();
  worker.add([runner] {
    runner->set_value(std::this_thread::get_id());
    return true;
  });
  return answer.get();
}

TEST(Worker, RunsJobsItselfOnlyWhileTheSystemHasNoThreadToGive) {
  Worker worker;
  {
    const NoThreads none;
    EXPECT_EQ(thread_that_runs_a_job(worker), std::this_thread::get_id());
  }
  EXPECT_NE(thread_that_runs_a_job(worker), std::this_thread::get_id());
}

}  // namespace
}  // namespace weft::worker_test
