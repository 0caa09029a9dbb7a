#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>

#include "core/transport/crowd.h"
#include "core/transport/line.h"
#include "core/transport/request.h"

namespace weft {

// Shares the host's outgoing link by start-time fair queueing: among groups in proportion to their
// weights, and evenly among the queues of one group. All files of a user count as one group, so
// that a checkpoint takes no more for having many.
//
// Groups alternate burst by burst. Were each to send its weight's worth in a row, one round could
// outlast a timeout on a very slow link.
//
// A tenant counts as one group, of the default weight at most, or it could take the link by forming
// many. Its control packets and its groups divide that one's turns among them.
class Turns {
 public:
  // Sends the tenant's next control packet, and returns what part of a full packet that was.
  using SendControl = std::function<std::optional<double>(UserId tenant)>;

  void add(Operation& operation, const Request& request);
  void remove(const Operation& operation);
  bool empty() const { return classes_.empty(); }

  // Puts an operation ahead of all groups until it has sent one packet. A tenant's is always ahead
  // of that tenant's groups, but of the others only within the tenant's share.
  //
  // Turns share out the link, but not the windows. A group that uses its turns on one destination
  // may find another's window taken, each time it opens, by a group that waits for nothing else.
  void put_first(Operation& operation, const Request& request);

  // It may have something to send again.
  void wake(const Operation& operation);

  // The tenant has control packets to send.
  void enlist(UserId tenant) { class_of_tenant(tenant); }

  // Acknowledgements cannot wait for a turn, since they open windows that all users share. So their
  // tenant pays for them afterwards, in parts of a full packet.
  void charge_for_ack(UserId tenant, double packets);

  // Offers the link to operations until `transmit(operation)` takes it. Those that decline keep
  // their place in line. Otherwise one that always comes right after another to the same host would
  // always find their shared window just closed.
  //
  // A scout or a reference does not use up a turn, as on a slow link the next may be long in
  // coming.
  template <typename Transmit>
  bool offer(Transmit transmit, const SendControl& send_control) {
    // A crowd of starved operations would take the link and every opening of a window for seconds.
    const bool gives_way = was_out_of_turn_ && first_.size() > Crowd::kFew;
    if (!gives_way && offer_out_of_turn(transmit)) return true;
    return offer_in_turn(transmit, send_control) || (gives_way && offer_out_of_turn(transmit));
  }

 private:
  struct Class {
    std::optional<GroupId> group;  // None for the files.
    Weight weight = 0;
    uint64_t due = 0;    // The virtual time of its next packet.
    int64_t number = 0;  // Orders those that are due together.
    Line line;

    // A tenant's class has these instead of a group, a weight and a line.
    UserId tenant = kOperator;
    std::unique_ptr<Turns> groups;
    double control_sent = 0;   // Since its last data, in full packets.
    double acks_owed = 0;      // Likewise.
    uint64_t due_at_best = 0;  // What `due` would be if its groups had the default weight.
  };
  using Classes = std::list<Class>;
  using InOrder = std::map<std::pair<uint64_t, int64_t>, Classes::iterator>;  // By due and number.

  template <typename Transmit>
  bool offer_in_turn(Transmit& transmit, const SendControl& send_control) {
    for (const auto& [user, tenant] : tenants_) {
      if (offer_early_to_tenant(tenant, transmit, send_control)) return true;
    }
    return find_taker([&](Classes::iterator each) {
      return each->groups != nullptr ? offer_to_tenant(each, transmit, send_control)
                                     : offer_to_group(each, transmit).has_value();
    });
  }

  template <typename Takes>
  bool find_taker(Takes takes) {
    refusals_ = 0;
    for (auto next = awake_.begin(); next != awake_.end();) {
      const auto [order, each] = *next;
      if (takes(each)) return true;
      next = awake_.upper_bound(order);
    }
    // Those that were ahead of them have fallen idle.
    while (!aside_.empty() && !Crowd::stands_aside(classes_.size(), refusals_)) {
      const Classes::iterator each = aside_.begin()->second;
      wake(each);
      if (takes(each)) return true;
    }
    return false;
  }

  template <typename Transmit>
  std::optional<LinkUse> offer_out_of_turn(Transmit& transmit) {
    const std::optional<Line::Taker> taker = first_.offer(transmit);
    if (!taker) return std::nullopt;
    if (taker->use == Use::kSentData) {
      charge(class_of_.at(taker->operation), taker->packets);
      first_.remove(*taker->operation);
      was_out_of_turn_ = true;
    }
    return *taker;
  }

  template <typename Transmit>
  std::optional<LinkUse> offer_to_group(Classes::iterator group, Transmit& transmit) {
    const std::optional<Line::Taker> taker = group->line.offer(transmit);
    if (!taker) {
      note_refusal(group);
      return std::nullopt;
    }
    if (taker->use == Use::kSentData) {
      group->line.send_to_back(*taker->operation);
      charge(group, taker->packets);
    }
    return *taker;
  }

  // However light its groups are, a tenant may use all of its share for what cannot wait.
  template <typename Transmit>
  bool offer_early_to_tenant(Classes::iterator tenant, Transmit& transmit,
                             const SendControl& send_control) {
    if (!has_share_left(*tenant)) return false;
    if (tenant->control_sent < 1 && offer_to_control(tenant, send_control)) return true;
    const std::optional<LinkUse> usage = tenant->groups->offer_out_of_turn(transmit);
    if (usage && usage->use == Use::kSentData) {
      tenant->control_sent = 0;
      charge_share(tenant, usage->packets);
    }
    return usage.has_value();
  }

  // Its control packets go first, but if they fill its turns, its data gets half of the bytes.
  template <typename Transmit>
  bool offer_to_tenant(Classes::iterator tenant, Transmit& transmit,
                       const SendControl& send_control) {
    const uint64_t due = tenant->due;
    const auto offer_control = [&] {
      if (!offer_to_control(tenant, send_control)) return false;
      virtual_time_ = std::max(virtual_time_, due);
      return true;
    };
    if (tenant->control_sent < 1 && offer_control()) return true;
    Turns& own = *tenant->groups;
    std::optional<LinkUse> usage = own.offer_out_of_turn(transmit);
    if (!usage) {
      own.find_taker([&](Classes::iterator group) {
        usage = own.offer_to_group(group, transmit);
        return usage.has_value();
      });
    }
    if (usage && usage->use == Use::kSentData) {
      tenant->control_sent = 0;
      charge(tenant, usage->packets);
    }
    if (usage || offer_control()) return true;
    // Not before its turn has come, or it could leave to come back at the head of the line.
    if (own.empty()) {
      tenants_.erase(tenant->tenant);
      erase(tenant);
    }
    return false;
  }

  bool offer_to_control(Classes::iterator tenant, const SendControl& send_control);
  void add_to_group(Operation& operation, const Request& request);
  Classes::iterator class_of_tenant(UserId tenant);
  Classes::iterator insert(Class made);
  void erase(Classes::iterator gone);
  void wake(Classes::iterator woken);
  void note_refusal(Classes::iterator group);
  void set_weight(Class& changed, Weight weight);
  static uint64_t time_per_packet(const Class& sender);
  bool has_share_left(const Class& tenant) const;
  void charge(Classes::iterator sender, int packets);
  void charge_share(Classes::iterator tenant, double packets);
  void put_off(Classes::iterator sender, uint64_t time);

  Line first_;
  bool was_out_of_turn_ = false;  // The latest data that was charged for.
  std::unordered_map<const Operation*, Classes::iterator> class_of_;
  std::map<UserId, Classes::iterator> tenants_;
  std::map<std::optional<GroupId>, Classes::iterator> groups_;
  Classes classes_;
  InOrder awake_;     // Only these get offers, so groups that wait for a late rank cost nothing.
  InOrder aside_;     // See Crowd::stands_aside().
  int refusals_ = 0;  // In the offer under way.
  int64_t numbers_ = 0;
  Weight total_weight_ = 0;    // Of the groups.
  uint64_t virtual_time_ = 0;  // Of the latest packet.
};

}  // namespace weft
