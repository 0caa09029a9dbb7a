#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/transport/context.h"
#include "core/transport/crawl_watch.h"
#include "core/transport/path_search.h"
#include "core/transport/scoreboard.h"
#include "core/wire/burst.h"

namespace weft {

// A sender that hears nothing asks, and repeats what was lost, about this often before it gives up.
inline constexpr int kWaitsPerTimeout = 16;

// A fault that probes can find is labelled by then, and a short one is over. Until then no data may
// be put on a path that is labelled failed, while there are others.
inline constexpr int kRoundTripsForVerdicts = 192;

// How one stream's packets reach its peer through one plane: their paths, the windows and the pace
// that hold them back, and the references and scouts that measure for those. Which bytes go is for
// the Sender to say, and whether they go by this plane for Ways.
//
// Data needs three calls: admit(), send() and learn().
class Way {
 public:
  Way(Context& context, const Request& request, HostId peer, Port port, Instant now);
  ~Way() { charge_windows(0); }
  Way(const Way&) = delete;
  Way& operator=(const Way&) = delete;

  // How many slots may leave now. If none may and only time holds them back, brings
  // `paced_until` forward to when it will not.
  int admit(Instant now, Instant& paced_until);

  // What the choice of paths must know of the slots in a burst.
  struct Slots {
    uint64_t range_bytes;  // The length of the range that they are part of.
    bool are_repeats;
    Instant moved_at;  // When the stream last got any further.
  };
  // These leave now. Gives them their paths, and counts them against the windows and the pace.
  void send(Burst& burst, const Slots& slots, Instant now);

  // What an acknowledgement has meant to the stream.
  struct Outcome {
    int delivered = 0;      // Packets that were in flight until now.
    bool has_data_arrived;  // By the data class.
    Instant stalled_since;
  };
  // This is how they fared. Here and below, `ack` has only this plane's receipts.
  void learn(const Ack& ack, const Outcome& outcome, Instant now);

  // For Scoreboard::find_losses.
  Duration allowance_on(PathId path) const;
  Duration allowance_of_answers(Instant now) const {
    return crawl_.is_draining(request_.timeout, now) ? now - Instant() : queueing_allowance();
  }
  void learn_loss(const Scoreboard::Loss& loss, Instant now);

  // So many of the stream's packets count against this plane's windows from now on.
  void charge_windows(int packets);

  // When the plane was found to deliver nothing to the peer, or kNever.
  Instant silent_since() const { return destination_.silent_since; }

  // A silent plane is tried with full-size scouts.
  Instant scout_due_at() const;
  Packet take_scout(Instant now);

  // Must see each acknowledgement before the scoreboard does.
  void watch_for_crawl(const Ack& ack, Scoreboard& scoreboard, Instant now) {
    crawl_.receive(ack, destination_.delays, scoreboard, context_.timing.packet, now);
  }

  // A reference or a scout, if one is due ahead of the slots that have just been admitted.
  bool take_measuring_packet(Packet& packet, uint64_t slots_unsent, Instant now);

  // For a packet of the priority class, which no window counts.
  void address_urgent(Packet& packet);

  // The same by this path if it may be used, or by the one that last delivered data.
  void address_urgent_by(Packet& packet, std::optional<PathId> wanted);

  // The stream starts without a handshake, or its receiver has started or started again.
  void start_by_ticket(Instant now);
  void restart();

  // Lets the next packet go without waiting for its share of the receiver's link.
  void skip_wait() { share_used_at_ = Instant::min(); }

  // A scout for every path, unless some stream to this peer has sent such a round within `pause`.
  std::vector<Packet> take_round_of_search(Duration pause, Instant now);
  void end_search() { search_.reset(); }
  bool is_searching() const { return search_.has_value(); }

  void note_lost_open(Instant now) { destination_.lost_open_at = now; }
  bool may_lose_open(PathId path, Instant sent_at) const;

  bool crosses_spines() const { return paths_ != nullptr; }
  bool has_no_path() const { return paths_ != nullptr && !paths_->is_reachable(); }
  bool is_blocked(Instant now) const {
    return windows_open_at() > now ||
           (paths_ != nullptr && context_.congestion.pacer(port_).opens_at() > context_.start);
  }

  // Its destination, if only an acknowledgement can make room for more.
  const Destination* full_destination() const {
    return is_sending_ && context_.congestion.is_full(destination_) ? &destination_ : nullptr;
  }

  // How much later than usual an answer may come because of queues.
  Duration queueing_allowance() const {
    return allowance_for(context_.congestion.expected_delay(destination_));
  }

  // For how long a packet and its answer wait for the two hosts' processors.
  Duration processor_wait() const {
    return destination_.receive_wait + context_.receive_queue.wait();
  }

  // A receiver that gives a window has a queue, which may have grown since it last spoke.
  bool may_be_in_receive_queue(Duration silence) const {
    return silence < 3 * processor_wait() ||
           (destination_.receive_window != INT_MAX && silence < context_.timing.host_stall);
  }

  void prefetch(Prefetcher& prefetcher) const {
    fetch_ahead(&destination_, sizeof(Destination));
    fetch_ahead(&share_, sizeof(share_));
    if (paths_ != nullptr) prefetcher.follow_once(*paths_);
  }
  void prefetch_for(const Receipt& receipt) const {
    if (paths_ != nullptr) paths_->prefetch_state(receipt.path);
  }

 private:
  int contenders() const;
  Instant windows_open_at() const {
    constexpr int kPausesPerTimeout = 4;
    return context_.congestion.opens_at(destination_, request_.timeout / kPausesPerTimeout);
  }
  Instant share_opens_at() const;
  int burst_length() const;
  bool asks_for_room(int packets);
  int run_length(const Slots& slots) const;
  PathId choose_path(const Slots& slots, Instant now);
  void pace(int bytes);
  int reference_stretch() const;
  bool is_reference_stale(Instant now) const;
  Packet make_search_scout(PathId path, PathSearch::Size size, Instant now) const;
  void wait_for_scout(PathId path, uint64_t slots_unsent, Instant now);
  void learn_receipt(const Receipt& receipt, Instant stalled_since, Instant now);
  void learn_search_scout(const Receipt& receipt, Duration stalled_for);
  void learn_reference(const Receipt& receipt, Duration extra_length);
  void learn_round_trip(const Ack& ack, Instant now);
  void note_missing_scouts(Instant now);
  void count_towards_silence(int packets, Instant now);
  Duration allowance_for(Duration queueing_delay) const;

  Context& context_;
  const Request& request_;
  HostId peer_;
  bool has_just_scouted_ = false;
  bool is_sending_ = false;  // Whether the last-hop window has been set up for this stream.
  Port port_;
  LaneSteering& steering_;
  PathTable& table_;
  PathGroup* paths_;  // Null within a rack.
  Destination& destination_;
  float& share_;  // In Destination::shares.
  Instant share_used_at_ = Instant::min();
  Instant held_until_ = Instant::min();  // For a full-size scout to get ahead.
  Instant echoed_at_;                    // When the latest reference that has been echoed was sent.
  int charged_ = 0;  // Of the packets in flight, those that count against the windows.

  CrawlWatch crawl_;
  std::map<PathId, Instant> scouted_since_;  // Those out of use, since data last arrived.
  bool has_scouted_plane_ = false;
  std::set<PathId> missed_on_;  // With kNoPath for the whole plane.
  std::optional<PathSearch> search_;
};

}  // namespace weft
