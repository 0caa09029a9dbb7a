#pragma once

#include <map>
#include <optional>
#include <vector>

#include "client_protocol/member_record.h"
#include "daemon/clients/local_group.h"
#include "daemon/clients/past_voters.h"

namespace weft::clients {

// Passes the ranks' requests for a successor to the host's membership::Service, which has all the
// rules, and its outcomes back to their slots.
class VoteRequests {
 public:
  VoteRequests(const Daemon& daemon, Instant now);

  // Even before a reboot.
  bool has_called(const GroupRank& rank) const { return past_voters_.contains(rank); }

  // The record's memory must last until detach().
  void attach(const LocalGroup& group, const MemberRecord& record, Instant now);
  void detach(const LocalGroup& group, int rank, Instant now);  // It need not be attached.

  void ask(const GroupRank& rank, membership::Call call, Reply reply, Instant now);
  void end_if_interrupted(const GroupRank& rank);

  // Its ranks' standing calls are made later, once the failure has been told.
  void note_failure(GroupId group);
  bool has_standing_calls_due() const { return !newly_failed_.empty(); }
  void make_standing_calls(Instant now);

  void hand_out_outcomes(Instant now);

 private:
  struct Request {
    membership::Call call;
    Reply reply;
    bool is_passed_on = false;  // Not while an earlier call of the rank's is open.
    LastProgress progress;      // A majority that answers counts as that.
    bool has_restarted_again = false;
    std::optional<HostId> named;
  };
  struct Voter {
    StandingCall* standing_call = nullptr;
    Duration open_timeout{};
    bool has_open_call = false;
    std::unique_ptr<Request> request;
  };

  void pass_on(const GroupRank& rank, Voter& voter, Instant now);
  Status make_call(const GroupRank& rank, Voter& voter, membership::Call call, Instant now);
  void note_round(const GroupRank& rank, const membership::Round& round, Instant now);

  const Daemon& daemon_;
  PastVoters past_voters_;
  std::map<GroupRank, Voter> voters_;
  std::vector<GroupRank> newly_failed_;
};

}  // namespace weft::clients
