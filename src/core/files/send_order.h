#pragma once

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <string>
#include <utility>

#include "core/base/time.h"
#include "core/files/turn_notes.h"
#include "core/topology/node_id.h"

namespace weft {

namespace files {
class Turn;
}

// Makes this host's sends to one name take their turns in the order of their calls. The receiver
// numbers turns as requests reach it, so a send may accept only a turn that it asked for after all
// earlier sends had theirs, or had ended.
class SendOrder {
  struct Queue;
  using Queues = std::map<std::pair<HostId, std::string>, Queue>;

 public:
  // One send's position among those to its name, from its call to its end.
  class Position {
   public:
    // `wake` is set when a send that was waiting becomes the next.
    Position(SendOrder& order, bool& wake, HostId receiver, const std::string& name,
             Instant called_at, Instant now);
    Position(const Position&) = delete;
    ~Position();

    bool is_next() const;

    // When a send to this name last took its turn, or else when the first of them was called.
    Instant moved_at() const;

    // The application has sent it again.
    void note_call(Instant called_at) { called_at_ = std::max(called_at_, called_at); }

    // Whether, when `turn` was issued, none but the sends of this host that were called before this
    // one had taken the name, or had a turn for it.
    bool follows_no_stranger(const files::Turn& turn) const;

    // Adds to a turn that has just been issued what only its sender knows: its series, and the
    // incarnations that issued the turns before it, which a restarted receiver cannot order.
    void complete(files::Turn& turn) const;

    void note_taken(const files::Turn& turn, Instant now);

   private:
    void stop_waiting();

    Queues& queues_;
    bool& wake_;
    std::pair<HostId, std::string> name_;
    Queue& queue_;
    Instant called_at_;
  };

 private:
  struct Queue {
    size_t sends = 0;
    std::list<const Position*> waiting;  // For a turn, in the order of their calls.
    std::deque<TurnNote> taken;          // The latest turns, even of sends that have ended.
    Instant last_call = Instant::min();  // Of the sends that took those.
    Instant moved_at;
  };

  Queues queues_;
};

}  // namespace weft
