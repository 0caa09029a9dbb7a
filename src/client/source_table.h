#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "client/attachment.h"
#include "client/side_listener.h"
#include "core/base/time.h"

namespace weft::clients {

// A thread with a table of descriptors of its own, in which sources are kept while they are sent.
//
// To close any descriptor of a file releases all POSIX locks that were taken through its table, on
// which a database may rely. And a closing that hangs keeps all of its table open, pipes too. The
// thread itself calls no file system, so it can be waited for.
class SourceTable : public std::enable_shared_from_this<SourceTable> {
 public:
  // The process's one, which lasts while it is used. Null if there can be none, as in a sandbox.
  static std::shared_ptr<SourceTable> get();

  ~SourceTable();

  // Returns once `job` has run on that thread. It must not throw, or let its descriptors out.
  template <typename Job>
  void run(const Job& job) {
    run_erased(std::cref(job));  // This allocates nothing, so destructors may call it.
  }

  // Takes over the descriptor that `open` gives when it runs there. Null if it gives none.
  std::shared_ptr<const Attachment> keep(const std::function<Descriptor()>& open);

  // A descriptor in the application's table, by which a side process can tell that it shares that.
  int landmark() const { return link_.get(); }

 private:
  class KeptSource;

  enum class Stage { kStarting, kRunning, kEnded };

  bool start();
  void serve(const SideAddress& address);
  void run_erased(const std::function<void()>& job);
  bool has_begun(Duration at_most);

  Descriptor link_;     // Over which the thread is lent the daemon's socket,
  int far_end_ = -1;    // and its end in the thread's table.
  std::mutex lending_;  // So that no client's order goes to another's socket.
  std::mutex callers_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Stage stage_ = Stage::kStarting;
  const std::function<void()>* job_ = nullptr;
  std::thread thread_;
};

}  // namespace weft::clients
