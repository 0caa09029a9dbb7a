#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>

#include "core/transport/line.h"
#include "core/transport/request.h"

namespace weft {

// Shares the host's outgoing link by start-time fair queueing: among groups in proportion to their
// weights, and evenly among the operations of one group. All files of a user count as one group, so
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

  // Offers the link to operations until `transmit(operation)` takes it. Those that decline keep
  // their place in line. Otherwise one that always comes right after another to the same host would
  // always find their shared window just closed.
  //
  // A scout or a reference does not use up a turn, as on a slow link the next may be long in
  // coming.
  template <typename Transmit>
  bool offer(Transmit transmit, const SendControl& send_control) {
    if (offer_out_of_turn(transmit)) return true;
    for (const auto& [user, tenant] : tenants_) {
      if (offer_early_to_tenant(tenant, transmit, send_control)) return true;
    }
    for (auto next = classes_.begin(); next != classes_.end();) {
      const auto each = next++;
      if (each->groups != nullptr ? offer_to_tenant(each, transmit, send_control)
                                  : offer_to_group(each, transmit).has_value()) {
        return true;
      }
    }
    return false;
  }

 private:
  struct Class {
    std::optional<GroupId> group;  // None for the files.
    Weight weight = 0;
    uint64_t due = 0;  // The virtual time of its next packet.
    Line line;

    // A tenant's class has these instead of a group, a weight and a line.
    UserId tenant = kOperator;
    std::unique_ptr<Turns> groups;
    double control_sent = 0;   // Since its last data, in full packets.
    uint64_t due_at_best = 0;  // What `due` would be if its groups had the default weight.
  };
  using Classes = std::list<Class>;

  template <typename Transmit>
  std::optional<LinkUse> offer_out_of_turn(Transmit& transmit) {
    const std::optional<Line::Taker> taker = first_.offer(transmit);
    if (!taker) return std::nullopt;
    if (taker->use == Use::kSentData) {
      charge(class_of_.at(taker->operation), taker->packets);
      first_.remove(*taker->operation);
    }
    return *taker;
  }

  template <typename Transmit>
  std::optional<LinkUse> offer_to_group(Classes::iterator group, Transmit& transmit) {
    const std::optional<Line::Taker> taker = group->line.offer(transmit);
    if (!taker) return std::nullopt;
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
    for (auto next = own.classes_.begin(); !usage && next != own.classes_.end();) {
      usage = own.offer_to_group(next++, transmit);
    }
    if (usage && usage->use == Use::kSentData) {
      tenant->control_sent = 0;
      charge(tenant, usage->packets);
    }
    if (usage || offer_control()) return true;
    // Not before its turn has come, or it could leave to come back at the head of the line.
    if (own.empty()) {
      tenants_.erase(tenant->tenant);
      classes_.erase(tenant);
    }
    return false;
  }

  bool offer_to_control(Classes::iterator tenant, const SendControl& send_control);
  void add_to_group(Operation& operation, const Request& request);
  Classes::iterator class_of_tenant(UserId tenant);
  void set_weight(Class& changed, Weight weight);
  static uint64_t time_per_packet(const Class& sender);
  bool has_share_left(const Class& tenant) const;
  void charge(Classes::iterator sender, int packets);
  void charge_share(Classes::iterator tenant, double packets);
  void put_off(Classes::iterator sender, uint64_t time);

  Line first_;
  std::unordered_map<const Operation*, Classes::iterator> class_of_;
  std::map<UserId, Classes::iterator> tenants_;
  Classes classes_;            // The next in line first.
  Weight total_weight_ = 0;    // Of the groups.
  uint64_t virtual_time_ = 0;  // Of the latest packet.
};

}  // namespace weft
