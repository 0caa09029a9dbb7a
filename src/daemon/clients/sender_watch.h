#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/collective/roster.h"
#include "core/transport/live_hosts.h"

namespace weft::clients {

// For ranks that wait for a send from any other. No operation of theirs waits for a host, so this
// finds out whether other hosts still have a rank that could send, and can be reached.
class SenderWatch {
 public:
  SenderWatch(const Roster& roster, HostId self, const LiveHosts& liveness)
      : roster_(roster), self_(self), liveness_(liveness) {}

  void note_departure(int rank);
  bool has_departed(int rank) const { return departed_.contains(rank); }

  // Before the first advance(): an earlier daemon's unanswered_for().
  void resume(Duration silence) { resumed_ = silence; }
  Duration unanswered_for() const { return silence_; }

  // The ranks whose hosts must be asked after them now. One that answers is reason enough to wait,
  // so the others are asked only while none does.
  std::vector<int> advance(Instant now);

  // As of advance(). The first of other hosts' ranks that is not known to have left.
  std::optional<int> first_remaining() const { return first_remaining_; }

  // For how long none of their hosts has answered. Zero until each has been asked several times.
  Duration silence() const { return sweeps_ >= kLeastSweeps ? silence_ : Duration(); }

  // True once for each receiver in each silence.
  bool is_news_to(int receiver) { return told_.insert(receiver).second; }

 private:
  static constexpr int kLeastSweeps = 4;

  std::vector<int> one_remaining_on_each_host() const;

  const Roster& roster_;
  const HostId self_;
  const LiveHosts& liveness_;
  std::set<int> departed_;
  std::optional<int> first_remaining_;
  std::optional<Instant> asked_at_;
  Instant unanswered_since_{};
  Duration silence_{};
  Duration resumed_{};
  Duration uncounted_{};  // Of a long gap before the last questions.
  size_t next_asked_ = 0;
  int sweeps_ = 0;
  std::set<int> told_;
};

}  // namespace weft::clients
