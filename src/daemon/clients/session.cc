#include "daemon/clients/session.h"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cctype>

#include "core/base/text.h"
#include "core/collective/counts.h"
#include "core/collective/opening.h"
#include "core/topology/labels.h"
#include "io/process.h"

namespace weft::clients {
namespace {

// The kernel counts a descriptor against the daemon's limit until the client reads it, which a
// tenant need never do. One that has left so many unread is passed no more.
constexpr int kMostUnreadWelcomes = 16;

Error out_of_descriptors(const Daemon& daemon) {
  return {ErrorCode::kUnavailable,
          fmt::format("the daemon of {} has run out of descriptors: try again, or raise its limit "
                      "(ulimit -n)",
                      daemon.name())};
}

Error unknown_rank(const Daemon& daemon) {
  return {
      ErrorCode::kUnavailable,
      fmt::format("the daemon of {} no longer knows this rank: form a new group", daemon.name())};
}

}  // namespace

void turn_away(int socket, std::string_view reason) {
  send_message(socket, encode(Refusal{}, reason));
}

Received Session::receive(std::span<char> buffer) {
  if (account_ == nullptr) return receive_message(socket(), buffer);
  if (const auto message = pop_from_ring(buffer)) return {Transfer::kDone, *message};
  Received received = receive_message(socket(), buffer);
  if (received.transfer == Transfer::kClosed && !ring().is_empty()) {
    received.transfer = Transfer::kDone;
    received.message = pop_from_ring(buffer).value_or("");
  }
  return received;
}

std::optional<std::string_view> Session::pop_from_ring(std::span<char> buffer) {
  std::span<const char> touched;
  const std::optional<std::string_view> message = ring().pop(buffer, &touched);
  if (loans_ != nullptr) loans_->note_use(std::as_bytes(touched));
  return message;
}

std::optional<Reply> Session::open_reply(uint32_t slot) {
  std::optional<Reply> reply = Reply::open(account_, slot);
  if (reply && loans_ != nullptr) loans_->note_use(std::as_bytes(std::span(&reply->slot(), 1)));
  return reply;
}

Status Session::borrow(std::initializer_list<Loans::Bytes> parts) {
  return loans_ != nullptr ? loans_->take(parts) : Status();
}

bool Session::handle(Received& received, Instant now) {
  const std::string_view message = received.message;
  if (account_ == nullptr) return greet(received, now);
  ++account_->memory->table().messages_read;
  account_->has_just_detached = false;
  std::string_view front = message;
  switch (take<MessageKind>(front).value_or(MessageKind::kHello)) {
    case MessageKind::kPing:
      ++account_->memory->table().heartbeat;
      return true;
    case MessageKind::kNameJob:
      return name_job(front);
    case MessageKind::kJoin:
      return join(message, now);
    case MessageKind::kPastSuccesses:
      return restore(message, now);
    case MessageKind::kSubmit:
      return submit(message, now);
    case MessageKind::kReviewTimeouts:
      return review_timeouts(message, now);
    case MessageKind::kDependency:
      return note_dependency(message);
    case MessageKind::kOutputSettled:
      return note_output_settled(message, now);
    case MessageKind::kAbort:
    case MessageKind::kWithdrawReceives:
      return abort(message, now);
    case MessageKind::kLeave:
      return leave(message, now);
    case MessageKind::kAskForVote:
      return ask_for_vote(message, now);
    case MessageKind::kFile:
    case MessageKind::kCancelFile:
    case MessageKind::kFindFileFailure:
      return order_file(received, now);
    case MessageKind::kRecordFileFailure:
    case MessageKind::kForgetFileFailure:
      return take_failure_notice(message, now);
    case MessageKind::kFindCaller:
      return answer<FindCaller>(message, now);
    case MessageKind::kFindSender:
      return answer<FindSender>(message, now);
    case MessageKind::kFindTag:
      return answer<FindTag>(message, now);
    case MessageKind::kFindHost:
      return answer<FindHost>(message, now);
    case MessageKind::kOfferSend:
      return answer<OfferSend>(message, now);
    case MessageKind::kSendEcho:
      return answer<SendEcho>(message, now);
    default:
      return false;
  }
}

bool Session::must_wait_for_room() const {
  return account_ != nullptr && account_->has_just_detached &&
         !FileDispatcher::has_room_for_detached(user_);
}

bool Session::has_left_all() const {
  return account_ != nullptr && account_->memory->table().has_left_all != 0;
}

void Session::close(Instant now) {
  const bool has_left = has_left_all();
  for (const auto& [number, member] : members_) {
    release(member, has_left ? Departure::kLeft : Departure::kLost, now);
  }
  members_.clear();
  if (account_ == nullptr) return;
  services_.files.forget(user_, *account_, now);
  services_.aborts.take_back(user_.id());
  int unread = 0;
  if (user_.is_tenant() && ioctl(socket(), SIOCOUTQ, &unread) == 0 && unread > 0) {
    user_.note_unread_welcome();
  }
}

void Session::release(const Member& member, Departure how, Instant now) {
  ++account_->budget->members;
  account_->budget->roster_ranks += member.group->roster().ranks();
  services_.groups.depart({member.group->id(), member.rank}, user_.id(), how, now);
}

void Session::stop_if_overdrawn(Instant now) {
  const Status within_share = standing();
  if (within_share) return;
  for (const auto& [number, member] : members_) member.group->fail(within_share.error(), now);
}

Result<std::shared_ptr<ClientMemory>> Session::map_memory(const Received& received) {
  if (received.lost_attachment) return out_of_descriptors(services_.daemon);
  Result<std::shared_ptr<ClientMemory>> mapped = ClientMemory::map(received.attachment.get());
  if (!mapped) return mapped;
  std::shared_ptr<ClientMemory> memory = services_.reclaimer.adopt(std::move(*mapped), place_);
  if (!user_.is_tenant() || services_.holes == nullptr) return memory;
  const Result<HoleFiller::Adopted> adopted =
      services_.holes->adopt(std::move(memory), received.attachment.get(), user_.share_id());
  if (!adopted) return adopted.error();
  loans_ = adopted->loans;
  return adopted->memory;
}

bool Session::greet(const Received& received, Instant now) {
  std::string_view message = received.message;
  const std::optional<Hello> hello = take<Hello>(message);
  if (!hello || hello->kind != MessageKind::kHello) return false;
  if (hello->version != kProtocolVersion) {
    turn_away(socket(), fmt::format("it speaks version {} of the protocol and the library version "
                                    "{}: use the library that came with it",
                                    kProtocolVersion, hello->version));
    return false;
  }
  Result<std::shared_ptr<ClientMemory>> mapped = map_memory(received);
  if (!mapped) {
    turn_away(socket(), mapped.error().message);
    return false;
  }
  account_ =
      std::make_shared<Account>(Account{std::move(*mapped), user_.id(), user_.budget_for_client()});
  owner_ = {process_of_peer(socket()), take<Presence>(message).value_or(Presence{})};
  auto& host_name = account_->memory->table().host_name;
  services_.daemon.name().copy(host_name.data(), host_name.size());
  auto& device = account_->memory->table().device;
  services_.daemon.device.copy(device.data(), device.size());
  account_->memory->table().round_trip = services_.daemon.host.round_trip_for_new_group();
  account_->memory->table().must_allocate_loans = user_.is_tenant() ? 1 : 0;
  account_->memory->table().loans_count_for_good =
      loans_ != nullptr && !services_.holes->sees_holes() ? 1 : 0;
  account_->memory->table().is_crowded = services_.is_crowded ? 1 : 0;
  services_.files.records().welcome(user_, *account_, now);
  const Welcome welcome = make_welcome(services_.daemon.self, services_.daemon.settings);
  const std::shared_ptr<const Descriptor> log = services_.aborts.lend(user_.id());
  const bool may_pass = user_.unread_welcomes() < kMostUnreadWelcomes;
  // The kernel refuses a descriptor if the daemon's user has too many in flight.
  return (may_pass && send_message(socket(), encode(welcome), log->get()) == Transfer::kDone) ||
         send_message(socket(), encode(welcome)) == Transfer::kDone;
}

// Names reach terminals and the labels of metrics, so only harmless characters are kept.
bool Session::name_job(std::string_view name) {
  job_ = name.substr(0, kLongestJobName);
  for (char& letter : job_) {
    const bool is_plain = std::isalnum(static_cast<unsigned char>(letter)) != 0;
    if (!is_plain && letter != '.' && letter != '-') letter = '_';
  }
  for (const auto& [number, member] : members_) member.group->name_job(job_);
  return true;
}

bool Session::join(std::string_view message, Instant now) {
  const std::optional<Join> join = take<Join>(message);
  std::vector<HostId> hosts(message.size() / sizeof(HostId));
  if (!join || members_.contains(join->member) || hosts.empty() || hosts.size() > kMostRanks) {
    return false;
  }
  std::memcpy(hosts.data(), message.data(), hosts.size() * sizeof(HostId));
  if (join->slot == kNoSlot) {
    // If this is refused, the rank hears of it with its next operation.
    static_cast<void>(admit(*join, hosts, now));
    return true;
  }
  const std::optional<Reply> reply = open_reply(join->slot);
  // A client that has given up on a frozen daemon has been told that its id is still unused.
  if (reply && !reply->slot().is_concluded()) reply->conclude(admit(*join, hosts, now));
  return reply.has_value();
}

Status Session::admit(const Join& join, std::span<const HostId> hosts, Instant now) {
  if (Status within_share = standing(); !within_share) return within_share;
  if (const auto record = account_->memory->find(join.record)) {
    if (Status lent = borrow({*record}); !lent) return lent;
  }
  Budget& budget = *account_->budget;
  if (budget.members == 0 || budget.roster_ranks < std::ssize(hosts)) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("this {} is in too many groups: destroy those that it no longer uses",
                             user_.is_tenant() ? "user" : "client")};
  }
  // A rank that only comes back to a restarted daemon asks for no answer.
  const bool is_replacement =
      join.slot != kNoSlot &&
      services_.groups.has_been_here({user_.group_id(join.key), static_cast<int>(join.rank)});
  Result<LocalGroup*> group = services_.groups.join(user_, owner_, join, hosts, now);
  if (!group) return group.error();
  (*group)->name_job(job_);
  members_[join.member] = {*group, static_cast<int>(join.rank)};
  --budget.members;
  budget.roster_ranks -= std::ssize(hosts);
  attach_record(**group, join, is_replacement, now);
  return {};
}

// A rank that gives none never votes.
void Session::attach_record(LocalGroup& group, const Join& join, bool is_replacement, Instant now) {
  const auto memory = account_->memory->find(join.record);
  if (!memory || memory->size() < MemberRecord::bytes_for(group.roster()) ||
      join.record.offset % alignof(uint64_t) != 0) {
    return;
  }
  const auto rank = static_cast<int>(join.rank);
  const MemberRecord record =
      MemberRecord::in(memory->data(), group.roster(), rank, join.incarnation);
  if (is_replacement) membership::VoteRecord(record.voter.votes, group.roster()).note_replacement();
  // The rank may not know that an earlier daemon has voted for it, and must pass no more barriers.
  if (record.standing_call->is_made != 0) {
    group.fail({ErrorCode::kAborted, "the group has begun to shrink; make its next step"}, now);
  }
  services_.groups.votes().attach(group, record, now);
}

bool Session::restore(std::string_view message, Instant now) {
  const std::optional<PastSuccesses> past = take<PastSuccesses>(message);
  if (!past || past->first_sequence > past->last_sequence) return false;
  services_.groups.restore(user_, *past, now);
  return true;
}

bool Session::submit(std::string_view message, Instant now) {
  std::optional<Submit> submit = take<Submit>(message);
  if (!submit) return false;
  std::optional<Reply> reply = open_reply(submit->slot);
  const auto input = account_->memory->find(submit->input);
  const auto output = account_->memory->find(submit->output);
  const auto workspace = account_->memory->find(submit->workspace);
  const auto peers = account_->memory->find(submit->peers);
  const auto counts = account_->memory->find(submit->counts);
  const auto board = account_->memory->find(
      submit->staging.bytes > 0 ? Extent{submit->staging.offset, sizeof(StagingBoard)} : Extent{});
  if (!reply || !input || !output || !workspace || !peers || !counts || !board) return false;
  if (submit->timeout_ms == 0 || submit->weight < 1 || submit->weight > kGreatestWeight) {
    return false;
  }

  const auto member = members_.find(submit->member);
  if (member == members_.end()) {
    reply->conclude(unknown_rank(services_.daemon));
    return true;
  }
  LocalGroup* const group = member->second.group;
  const int rank = member->second.rank;
  if (const Status lent = borrow({*input, *output, *workspace, *peers, *counts, *board}); !lent) {
    group->fail(lent.error(), now);
    reply->conclude(lent);
    return true;
  }
  if (!unpack_counts(*counts, group->roster(), rank, submit->collective) ||
      !validate(submit->collective, group->roster()) ||
      submit->number >= most_operations(submit->collective)) {
    return false;
  }
  const std::optional<Finish> finish = take<Finish>(message);
  if (!finish || !is_type_name(message)) return false;
  const size_t words = peer_words(group->roster());
  if (peers->size() < words * sizeof(uint64_t) || submit->peers.offset % alignof(uint64_t) != 0) {
    return false;
  }
  // Each rank has one roll call, which its application has not asked for and cannot count.
  if (submit->collective.kind == CollectiveKind::kRollCall && submit->number == kOpeningSequence) {
    reply->leave_out_of_budget();
  }
  if (account_->budget->requests < 0) {
    group->fail({ErrorCode::kUnavailable,
                 fmt::format("user {} has too many operations in flight on {}: keep fewer",
                             user_.id(), services_.daemon.name())},
                now);
  }
  RankMemory buffers{*input, *output, submit->factor};
  if (submit->staging.bytes > 0) {
    if (submit->staging.offset % alignof(StagingBoard) != 0) return false;
    const auto wake = [&table = account_->memory->table(), slot = submit->slot] {
      table.announce(slot);
    };
    buffers.staging.push_back({reinterpret_cast<StagingBoard*>(board->data()), wake});
  }
  Part part{.reply = std::move(*reply),
            .rank = rank,
            .receives = submit->receives != 0,
            .description = describe(submit->collective, group->roster(), message),
            .pair_counts = std::exchange(submit->collective.pair_counts, {}),
            .buffers = std::move(buffers),
            .workspace = *workspace,
            .incarnation = submit->incarnation,
            .peers = {reinterpret_cast<uint64_t*>(peers->data()), words},
            // A tenant could keep a helper from its cores, and so make the packet thread wait.
            .process = user_.is_tenant() ? 0 : owner_.process};
  const Instant due = services_.groups.add(*group, *submit, *finish, std::move(part), now);
  services_.next_expiry = std::min(services_.next_expiry, due);
  return true;
}

bool Session::review_timeouts(std::string_view message, Instant now) {
  const std::optional<ReviewTimeouts> review = take<ReviewTimeouts>(message);
  if (!review) return false;
  if (const auto member = members_.find(review->member); member != members_.end()) {
    if (const std::optional<Sequence> let_go = take<Sequence>(message)) {
      if (const std::optional<Instant> ahead = take<Instant>(message)) {
        member->second.group->note_progress_before_receive(member->second.rank, *let_go,
                                                           std::min(*ahead, now));
      }
      LocalGroup& group = *member->second.group;
      if (group.is_dormant(*let_go) && receiving_rank(*let_go) == member->second.rank) {
        const Instant due = services_.groups.look_by(group, group.review(*let_go, now));
        services_.next_expiry = std::min(services_.next_expiry, due);
        return true;
      }
      services_.daemon.host.look_at_queue_by({group.id(), *let_go}, now);
      return true;
    }
    const Instant due = services_.groups.review_timeouts(*member->second.group, now);
    services_.next_expiry = std::min(services_.next_expiry, due);
  }
  return true;
}

bool Session::note_dependency(std::string_view message) {
  const std::optional<Dependency> dependency = take<Dependency>(message);
  if (!dependency) return false;
  if (const auto member = members_.find(dependency->member); member != members_.end()) {
    const auto [group, rank] = member->second;
    group->dependencies().note(rank, *dependency, take<Instant>(message), account_->budget);
  }
  return true;
}

bool Session::note_output_settled(std::string_view message, Instant now) {
  const std::optional<OutputSettled> settled = take<OutputSettled>(message);
  if (!settled) return false;
  if (const auto member = members_.find(settled->member); member != members_.end()) {
    services_.daemon.host.storage_advanced({member->second.group->id(), settled->sequence}, now);
  }
  return true;
}

bool Session::abort(std::string_view message, Instant now) {
  const std::optional<Abort> abort = take<Abort>(message);
  if (!abort || abort->code > ErrorCode::kStorage) return false;
  if (const auto member = members_.find(abort->member); member != members_.end()) {
    const auto [group, rank] = member->second;
    const Error error{abort->code, as_one_line(message.substr(0, kLongestReason))};
    abort->kind == MessageKind::kAbort ? group->fail(error, now)
                                       : group->withdraw_receives(rank, error, now);
  }
  return true;
}

bool Session::leave(std::string_view message, Instant now) {
  const std::optional<Leave> leave = take<Leave>(message);
  if (!leave) return false;
  if (const auto member = members_.extract(leave->member)) {
    release(member.mapped(), Departure::kLeft, now);
  } else if (const std::optional<FormerMember> former = take<FormerMember>(message)) {
    if (former->rank < 0 || former->rank >= kMostRanks || --account_->budget->past_departures < 0) {
      return false;
    }
    services_.groups.depart({user_.group_id(former->key), static_cast<int>(former->rank)},
                            user_.id(), Departure::kUnseen, now);
  }
  return true;
}

bool Session::ask_for_vote(std::string_view message, Instant now) {
  const std::optional<AskForVote> asked = take<AskForVote>(message);
  if (!asked) return false;
  const auto member = members_.find(asked->member);
  VoteRequests& votes = services_.groups.votes();
  const auto voter = [&] { return GroupRank{member->second.group->id(), member->second.rank}; };
  if (asked->slot == kNoSlot) {
    if (member != members_.end()) votes.end_if_interrupted(voter());
    return true;
  }
  membership::Call call{.held = asked->held, .timeout = asked->timeout_ms * 1ms};
  if (asked->grace_ms > 0) call.grace = asked->grace_ms * 1ms;
  while (const std::optional<Ticket> ticket = take<Ticket>(message)) {
    call.newcomers.push_back({static_cast<HostId>(ticket->host), ticket->incarnation});
  }
  if (const std::optional<uint64_t> barrier = take<uint64_t>(message)) call.barrier = *barrier;
  std::optional<Reply> reply = open_reply(asked->slot);
  if (!reply || asked->timeout_ms == 0) return false;
  if (member == members_.end()) {
    reply->conclude(unknown_rank(services_.daemon));
  } else {
    votes.ask(voter(), std::move(call), std::move(*reply), now);
  }
  return true;
}

template <typename Question>
bool Session::answer(std::string_view message, Instant now) {
  const std::optional<Question> question = take<Question>(message);
  const std::optional<Reply> reply = open_reply(question ? question->slot : kNoSlot);
  if (!reply) return false;
  bool is_known = true;
  if constexpr (requires { question->member; }) is_known = members_.contains(question->member);
  const Answer found = is_known ? answer_to(Asked<Question>{*question, message, reply->slot(), now})
                                : unknown_rank(services_.daemon);
  if (!found) return false;
  reply->slot().found = found->ok() ? **found : -1;
  reply->conclude(found->ok() ? Status() : found->error());
  return true;
}

Session::Answer Session::answer_to(const Asked<FindCaller>& asked) const {
  const std::optional<HostId> caller = services_.groups.caller_of(user_, asked.question.key);
  return caller ? *caller : -1;
}

Session::Answer Session::answer_to(const Asked<FindSender>& asked) const {
  const auto [group, rank] = members_.at(asked.question.member);
  std::string_view tail = asked.tail;
  const std::optional<AskAfter> other = take<AskAfter>(tail);
  if (!other) {
    return group->next_sender_to(rank, asked.question, asked.slot.unreachable_timeout(),
                                 account_->memory->table(), asked.now);
  }
  if (other->rank < 0 || other->rank >= group->roster().ranks()) return std::nullopt;
  const Result<bool> has_left =
      group->has_left(other->rank, rank, asked.slot.unreachable_timeout(), asked.now);
  if (!has_left) return has_left.error();
  return *has_left ? AskAfter::kHasLeft : -1;
}

Session::Answer Session::answer_to(const Asked<FindTag>& asked) const {
  const auto [group, rank] = members_.at(asked.question.member);
  return group->next_tag_sent_to(rank, asked.question.least, asked.now);
}

Session::Answer Session::answer_to(const Asked<OfferSend>& asked) const {
  const OfferSend& offer = asked.question;
  const auto [group, rank] = members_.at(offer.member);
  const Collective send{.kind = CollectiveKind::kSend, .root = rank, .peer = offer.receiver};
  if (send.peer < 0 || send.peer >= group->roster().ranks() ||
      offer.number >= most_operations(send)) {
    return std::nullopt;
  }
  const Result<bool> is_awaited =
      group->offer_send(sequence_of(send, offer.number), offer.announces != 0, asked.now);
  if (!is_awaited) return is_awaited.error();
  return *is_awaited ? 1 : 0;
}

Session::Answer Session::answer_to(const Asked<FindHost>& asked) const {
  const Host& host = services_.daemon.host;
  const PathSet& paths = host.path_set();
  // A blank path set reads "host3" as a number, which under a cabling plan may be another host's.
  const bool knows_names = host.has_path_set() || !has_given_names();
  if (const auto found = knows_names ? paths.host_called(asked.tail) : std::nullopt) {
    const auto label = paths.labels.find(NodeId::host(*found));
    asked.slot.set_receiver_key(label != paths.labels.end() ? label->second.key() : *found);
    return *found;
  }
  // The library asks again, since a newer path set may have the name.
  if (!host.has_path_set() || paths.may_be_old) {
    return host.admissibility() ? Result<int>(-1) : host.admissibility().error();
  }
  return Error{
      ErrorCode::kRefused,
      fmt::format("{} does not know {}: the cabling that it has been given has no such host",
                  services_.daemon.name(), as_one_line(asked.tail.substr(0, kLongestName)))};
}

Session::Answer Session::answer_to(const Asked<SendEcho>& asked) const {
  std::string_view tail = asked.tail;
  if (const std::optional<HostId> host = take<HostId>(tail)) {
    if (*host >= services_.daemon.settings.shape.hosts()) return 0;
    return static_cast<int>(
        services_.daemon.host.membership().ping(*host, user_.share_id(), asked.now) & INT32_MAX);
  }
  services_.daemon.host.send_echo(asked.now);
  return static_cast<int>(services_.daemon.host.liveness().answers() & INT32_MAX);
}

bool Session::order_file(Received& received, Instant now) {
  std::string_view message = received.message;
  const std::optional<FileOrder> order = take<FileOrder>(message);
  if (!order || order->slot >= kFileSlots) return false;
  std::optional<Reply> reply = open_reply(order->slot);
  if (!reply) return false;
  if (order->kind == MessageKind::kFindFileFailure) {
    services_.files.records().find_failure(user_, *order, *reply);
  } else if (received.lost_attachment) {
    // Without its file the order would read as a question, whose answer is a success.
    services_.files.refuse(user_, *order, message, *reply, out_of_descriptors(services_.daemon),
                           now);
  } else {
    services_.files.order(user_, *order, message, received.attachment, std::move(*reply), now);
  }
  return true;
}

bool Session::take_failure_notice(std::string_view message, Instant now) {
  const std::optional<FailureNotice> notice = take<FailureNotice>(message);
  if (!notice || notice->slot >= kFileSlots) return false;
  services_.files.records().take_notice(user_, *account_, *notice, message, now);
  return true;
}

}  // namespace weft::clients
