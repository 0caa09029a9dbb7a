#include "daemon/clients/file_dispatcher.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>

#include "core/files/file_stream.h"
#include "io/clock.h"
#include "io/disk/file_threads.h"

namespace weft::clients {
namespace {

// Each daemon waits anew for a slow disk. That is progress, but only so many times. Otherwise
// daemons that never live to deliver a byte would hold the request for ever.
constexpr uint64_t kMostFreshStarts = 4;

static_assert(kLongestTurn <= SendNotes::kTurnBytes);

constexpr Duration kLineCheckPeriod = 20ms;
constexpr int kNotesPerTimeout = 64;  // Of a waiting order's progress, in its slot.

// This also counts files that a thread is stuck on, long after their transfers have failed.
size_t descriptors_left_to(const User& user) {
  constexpr size_t kMost = FileService::kMostTransfers / 2;
  return user.is_tenant() ? kMost - std::min(kMost, user.closer().shared()) : SIZE_MAX;
}

// Each send keeps its source open. Under a low limit of descriptors, more must wait for a place.
size_t count_places() {
  constexpr rlim_t kForTheDisk = 512;
  constexpr rlim_t kFewest = 16;
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  const rlim_t left = descriptors.rlim_cur - std::min(descriptors.rlim_cur, kForTheDisk);
  return std::clamp<rlim_t>(left / 3 * 2, kFewest, FileService::kMostTransfers);
}

uint64_t owner_of(TransferId id) {
  return mix(id, kFileSequence) | 1;
}

// Every daemon gives a request its whole timeout. So the slot, which outlives them, keeps what
// they have achieved, and the request ends here if they come and go for a timeout without headway.
bool survives_arrival(Slot& slot, const FileRequest& request, Instant now) {
  const uint64_t owner = owner_of(request.id);
  // Transfers are tried again under one identity, and every library clears this word.
  std::optional<LastProgress> kept =
      slot.incarnation == 0 ? std::nullopt : slot.last_progress(owner, now);
  if (!kept) slot.file_bytes_saved = 0;
  if (kept && !kept->note_restart(now)) return now < kept->counted_from() + request.timeout;
  slot.set_last_progress(owner, kept.value_or(LastProgress{now}));
  slot.incarnation = kept ? slot.incarnation + 1 : 1;
  return true;
}

// A request that has outlasted its timeout under one daemon has made progress of some kind, such as
// that of a slow disk's queue.
HeadwayWatcher watch_headway(const FileRequest& request, const Reply& reply, Instant arrival) {
  return [memory = reply.account().memory, slot = &reply.slot(), owner = owner_of(request.id),
          notes = &reply.send_notes(),
          proven_at = arrival + request.timeout](const Headway& headway, Instant now) {
    if (slot->is_concluded()) return;
    notes->turn_deadline = headway.turn_deadline;
    const uint64_t known = slot->file_bytes_saved;
    const bool is_lasting = headway.is_new || headway.bytes > known;
    const bool is_working = now > proven_at && slot->incarnation <= kMostFreshStarts;
    if (!is_lasting && !is_working) return;
    if (is_lasting) slot->incarnation = 1;
    slot->file_bytes_saved = std::max(known, headway.bytes);
    slot->set_last_progress(owner, {now});
  };
}

FileRequest request_of(const User& user, const FileOrder& order, std::string_view name,
                       const Reply& reply, Instant now) {
  FileRequest request{
      .id = user.transfer_id(order.transfer),
      .receiver = static_cast<HostId>(std::min<uint32_t>(order.receiver, 0xffff)),
      .name = std::string(name),
      .timeout = std::chrono::milliseconds(order.timeout_ms),
      .action = order.kind == MessageKind::kCancelFile ? FileAction::kCancel : FileAction::kQuery,
      .user = user.id()};
  // The library concludes the slot itself when it gives up on this daemon. A client that merely
  // leaves does not, so its memory is kept until the transfer has its turn.
  request.was_given_up = [memory = reply.account().memory, slot = &reply.slot()] {
    return slot->is_concluded();
  };
  const SourceStamp source = reply.slot().source();
  request.source_version = source.version;
  request.source_size = source.size;
  request.source_digest = source.digest;
  request.receiver_key = reply.slot().receiver_key();
  request.note_receiver_key = [memory = reply.account().memory, slot = &reply.slot()](HostKey key) {
    slot->set_receiver_key(key);
  };
  SendNotes& notes = reply.send_notes();
  request.turn = notes.turn();
  request.note_turn = [memory = reply.account().memory, &notes](const std::string& turn) {
    notes.set_turn(turn);
  };
  request.is_let_go = [memory = reply.account().memory, &notes] { return notes.is_let_go != 0; };
  const Instant latest = now + time_suspended() + request.timeout;
  const bool has_times = notes.ordered_at.load() > Instant();
  request.called_at = has_times ? std::min(notes.ordered_at.load(), now) : now;
  request.turn_deadline.emplace(has_times ? std::min(notes.turn_deadline.load(), latest) : latest,
                                request.timeout, time_suspended);
  return request;
}

// The slot keeps it for when the order is given again.
void put_off_lateness(FileRequest& request, const Reply& reply, Instant progress) {
  request.turn_deadline->note_progress(progress);
  reply.send_notes().turn_deadline = request.turn_deadline->at();
}

// The library may have ended an order that was offered a place, and then never gives it again.
bool is_offer_open(const Slot& slot) {
  const int32_t place = slot.found;
  return !slot.is_concluded() &&
         (place == kPlaceOffered || place == kPlaceClaimed || place == kPlaceDetached);
}

Slot::FileState state_of(FilePhase phase) {
  if (phase == FilePhase::kUnknown) return Slot::FileState::kUnknown;
  if (phase == FilePhase::kCancelled) return Slot::FileState::kCancelled;
  return phase == FilePhase::kSaved ? Slot::FileState::kSaved : Slot::FileState::kPartial;
}

}  // namespace

FileDispatcher::FileDispatcher(EventLoop& loop, const Daemon& daemon, AbortLogs& logs)
    : daemon_(daemon),
      places_(count_places()),
      records_(loop, daemon, logs),
      proof_timer_(loop, [this, &loop] { follow_proofs(loop.now()); }),
      line_timer_(loop, [this, &loop] { follow_line(loop.now()); }) {
  daemon_.host.files().failures().set_client_finder([weak = std::weak_ptr(self_)](TransferId id) {
    const auto self = weak.lock();
    return self ? (*self)->client_of(id) : nullptr;
  });
}

ClientTag FileDispatcher::client_of(TransferId id) const {
  for (auto [each, end] = waiters_.equal_range(id); each != end; ++each) {
    if (each->second.action == FileAction::kSend) return &each->second.reply.account();
  }
  return nullptr;
}

// They must not use up the daemon's descriptors, since the kernel drops one that arrives when there
// is none left. A tenant could mark all its orders so, and must not stop others' for good.
//
// Half of the descriptors go to whoever comes first. A user whose socket is not read waits for its
// slowest send, so there is a reserve, of which each may take no more than it leaves.
bool FileDispatcher::has_room_for_detached(const User& user) {
  constexpr size_t kFirstFiles = 4;
  constexpr size_t kDescriptorsPerFile = 2;
  const size_t own = user.closer().shared();
  if (own < kFirstFiles) return true;
  if (user.is_tenant() && own >= 2 * FileService::kMostTransfers) return false;
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  const size_t common = descriptors.rlim_cur / 2;
  const size_t reserve = descriptors.rlim_cur / 8;
  const size_t taken = Closer::descriptors_shared_by_all();
  return taken < common || taken + kDescriptorsPerFile * own < common + reserve;
}

void FileDispatcher::order(const User& user, const FileOrder& order, std::string_view name,
                           Descriptor& source, Reply reply, Instant now) {
  FileRequest request = request_of(user, order, name, reply, now);
  const auto offer = offered_.extract(&reply.slot());
  const bool is_send = request.action != FileAction::kCancel && source.is_open();
  if (is_send) {
    reply.send_notes().pass_to_daemon();
    records_.intents().hold(user.id(), reply.slot().send());
  }
  if (is_send && reply.slot().is_taken_back()) {
    return records_.fail(request, reply, records_.loss_of(reply.slot(), name), now);
  }
  if (!survives_arrival(reply.slot(), request, now)) {
    const Error error{ErrorCode::kTimedOut,
                      fmt::format("a request about a file made no progress for {:g} s: {}",
                                  to_seconds(request.timeout), keeps_restarting(daemon_.self)),
                      daemon_.self};
    return is_send ? records_.fail(request, reply, error, now) : reply.conclude(error);
  }
  request.note_headway = watch_headway(request, reply, now);
  if (request.action == FileAction::kCancel) {
    const auto mark = [&](auto& each) {
      each.is_cancelled |=
          each.request.id == request.id && each.request.receiver == request.receiver;
    };
    for (auto& [number, each] : unproven_) mark(each);
    std::ranges::for_each(line_, mark);
  }
  // A timeout of 0 is refused by the file service, which says why.
  if (!is_send || request.timeout == 0s) {
    return submit(request, std::move(reply), now);
  }
  request.has_place = true;  // By the time that the file service sees it.
  const bool was_offered =
      offer && offer.mapped() == sequence_of(request, reply) && reply.slot().found != kPlaceWanted;
  const bool is_newcomer = !was_offered && !daemon_.host.files().progress(request.id);
  const bool must_queue =
      is_newcomer && (!line_.empty() || offered_sequences().contains(sequence_of(request, reply)));
  if (must_queue || !has_place_for(user, request)) {
    return join_line(user, std::move(request), source, std::move(reply), was_offered, now);
  }
  take_place(
      {std::move(request), std::move(reply), user, now, user.closer().share(std::move(source))},
      now);
}

void FileDispatcher::refuse(const User& user, const FileOrder& order, std::string_view name,
                            const Reply& reply, const Error& error, Instant now) {
  reply.send_notes().pass_to_daemon();
  records_.fail(request_of(user, order, name, reply, now), reply, error, now);
}

void FileDispatcher::take_place(Order order, Instant now) {
  order.proof = run_on<ProvenSource>(
      file_threads(), [file = std::move(order.source)] { return prove_source(file); }, now);
  order.advanced_at = now;
  proof_timer_.set(order.proof->deadline());
  unproven_.emplace(++places_given_, std::move(order));
}

size_t FileDispatcher::places_used() const {
  return daemon_.host.files().places_used() + unproven_.size();
}

size_t FileDispatcher::places_used_by(const User& user) const {
  if (!user.is_tenant()) return 0;  // The operator has no share to keep to.
  return daemon_.host.files().places_used_by(user.id()) +
         std::ranges::count(unproven_, user.share_id(),
                            [](const auto& entry) { return entry.second.user.share_id(); });
}

bool FileDispatcher::fits(const User& user, size_t own, size_t used) const {
  return is_within_share(user.id(), own, places_ - std::min(places_, used));
}

bool FileDispatcher::has_place_for(const User& user, const FileRequest& request) const {
  return descriptors_left_to(user) > 0 && (daemon_.host.files().progress(request.id) ||
                                           fits(user, places_used_by(user), places_used()));
}

void FileDispatcher::join_line(const User& user, FileRequest request, Descriptor& source,
                               Reply reply, bool was_offered, Instant now) {
  if (line_.empty()) line_timer_.set(now + kLineCheckPeriod);
  const int32_t place = reply.slot().found.exchange(kPlaceAwaited);
  std::shared_ptr<Descriptor> kept;
  if (place == kPlaceDetached) {
    reply.account().has_just_detached = true;
    kept = user.closer().share(std::move(source));
    reply.slot().found = kPlaceDetached;
  }
  // One that was offered a place, and found it taken, keeps its turn.
  line_.insert(was_offered ? line_.begin() : line_.end(),
               {std::move(request), std::move(reply), user, now, std::move(kept)});
}

// As at a receiver, the progress of the sends that have places counts for those that wait.
void FileDispatcher::follow_line(Instant now) {
  offer_places(now);
  // For one order in each round, since the descriptor of a send that ends is not closed at once.
  std::set<UserId> asked;
  for (const Order& order : line_) {
    if (order.request.has_waiter() && asked.insert(order.user.share_id()).second &&
        !has_place_for(order.user, order.request)) {
      daemon_.host.files().make_room_for(order.user.id(), now);
    }
  }
  hand_out_completions();
  Instant ahead = std::max(daemon_.host.files().last_progress(), send_ended_at_);
  for (const auto& [number, order] : unproven_) ahead = std::max(ahead, order.advanced_at);
  line_.remove_if([&](Order& order) {
    const Duration timeout = order.request.timeout;
    if (ahead > order.advanced_at + timeout / kNotesPerTimeout ||
        (ahead > order.advanced_at && now >= order.advanced_at + timeout)) {
      order.advanced_at = ahead;
      order.reply.slot().set_last_progress(owner_of(order.request.id), {ahead});
      put_off_lateness(order.request, order.reply, ahead);
    }
    if (now < order.advanced_at + timeout || !order.request.has_waiter()) return false;
    records_.fail(
        order.request, order.reply,
        Error{ErrorCode::kTimedOut,
              fmt::format("{} has no room for {}, and none of the files that it is sending has "
                          "advanced for {:g} s; check their receivers",
                          daemon_.name(), order.request.name, to_seconds(timeout)),
              daemon_.self},
        now);
    return true;
  });
  if (!line_.empty()) line_timer_.set(now + kLineCheckPeriod);
}

std::set<FileDispatcher::Sequence> FileDispatcher::offered_sequences() {
  std::erase_if(offered_, [](const auto& entry) { return !is_offer_open(*entry.first); });
  std::set<Sequence> sequences;
  for (const auto& [slot, sequence] : offered_) sequences.insert(sequence);
  return sequences;
}

// No place is kept for them, since a client that is stopped would never claim it.
void FileDispatcher::offer_places(Instant now) {
  struct Usage {
    size_t places = 0;
    size_t descriptors_left = 0;
  };
  std::map<UserId, Usage> shares;
  const std::set<Sequence> unclaimed = offered_sequences();
  std::set<Sequence> held_up = unclaimed;
  std::set<Sequence> moving;
  size_t used = places_used();
  for (auto order = line_.begin(); order != line_.end() && used < places_;) {
    const User& user = order->user;
    const auto [share, is_new] = shares.try_emplace(user.share_id());
    Usage& usage = share->second;
    if (is_new) usage = {places_used_by(user), descriptors_left_to(user)};
    const Sequence sequence = sequence_of(order->request, order->reply);
    // It waits only for its own client, which may be stopped.
    if (unclaimed.contains(sequence)) order->advanced_at = now;
    if (moving.contains(sequence)) put_off_lateness(order->request, order->reply, now);
    if (held_up.contains(sequence) || (usage.descriptors_left == 0 && !order->source) ||
        !fits(user, usage.places, used)) {
      held_up.insert(sequence);
      ++order;
      continue;
    }
    ++used;
    ++usage.places;
    put_off_lateness(order->request, order->reply, now);
    if (order->source) {
      take_place(std::move(*order), now);
    } else {
      --usage.descriptors_left;
      Slot& slot = order->reply.slot();
      slot.incarnation = 0;  // Its coming again is no sign of a restart.
      order->reply.send_notes().pass_to_library();
      slot.found = kPlaceOffered;
      offered_[&slot] = sequence;
      moving.insert(sequence);
      held_up.insert(sequence);
    }
    order = line_.erase(order);
  }
}

void FileDispatcher::follow_proofs(Instant now) {
  // For each name, the first order that stays.
  std::map<std::tuple<UserId, HostId, std::string>, uint64_t> firsts;
  Instant next = kNever;
  // Each is looked up afresh, since passing one on may end others.
  for (uint64_t number = 0; unproven_.upper_bound(number) != unproven_.end();) {
    number = unproven_.upper_bound(number)->first;
    Order& order = unproven_.at(number);
    const FileRequest& request = order.request;
    uint64_t& first = firsts[{request.user, request.receiver, request.name}];
    const Order* const earlier = unproven_.contains(first) ? &unproven_.at(first) : nullptr;
    if (const Status status = follow_proof(order, earlier, now); !status) {
      records_.fail(request, order.reply, status.error(), now);
      unproven_.erase(number);
    } else if (order.proof != nullptr || first != 0) {
      if (first == 0) first = number;
      next = std::min(next, order.proof ? order.proof->deadline() : now + kLineCheckPeriod);
    } else {
      Order proven = std::move(unproven_.extract(number).mapped());
      submit(std::move(proven.request), std::move(proven.reply), now);
    }
  }
  proof_timer_.set(next);
}

// `earlier` is the first order for the same name, if that is another.
Status FileDispatcher::follow_proof(Order& order, const Order* earlier, Instant now) const {
  FileRequest& request = order.request;
  if (const std::optional<Result<ProvenSource>> proven = take_outcome(order.proof, now)) {
    if (!proven->ok()) return proven->error();
    if (request.source_digest == Digest()) {
      return Error{ErrorCode::kInvalid, "a send must give its source's digest"};
    }
    request.action = FileAction::kSend;
    request.source = (*proven)->path;
    request.source_device = (*proven)->device;
    request.source_inode = (*proven)->inode;
    request.opened = (*proven)->file;
    order.advanced_at = now;
  }
  put_off_lateness(request, order.reply, order.advanced_at);
  if (order.proof == nullptr && earlier == nullptr) return {};
  order.advanced_at = std::max(
      order.advanced_at, order.proof ? order.proof->last_progress(now) : earlier->advanced_at);
  if (now < order.advanced_at + request.timeout) return {};
  return Error{
      ErrorCode::kTimedOut,
      fmt::format("{} cannot send {}: the disk that holds {} does not respond", daemon_.name(),
                  request.name, order.proof ? "it" : "an earlier file for that name")};
}

// The file may have been saved under an earlier order, or by an earlier daemon. Then these orders
// go on, and hear that for themselves.
void FileDispatcher::cancel_unbegun(const FileCompletion& cancellation) {
  const auto cancel = [&](auto& order) {
    if (order.request.id != cancellation.id || order.request.receiver != cancellation.asked ||
        !std::exchange(order.is_cancelled, false) ||
        cancellation.progress.phase == FilePhase::kSaved) {
      return false;
    }
    records_.fail(order.request, order.reply,
                  error_of_cancelled_send(daemon_.self, order.request.name, cancellation.status),
                  clock_now());
    return true;
  };
  for (auto order = unproven_.begin(); order != unproven_.end();) {
    order = cancel(order->second) ? unproven_.erase(order) : std::next(order);
  }
  line_.remove_if(cancel);
}

void FileDispatcher::submit(FileRequest request, Reply reply, Instant now) {
  if (request.action != FileAction::kQuery) daemon_.host.files().end_if_moved(request, now);
  // An earlier order's outcome, still in the queue, must not be taken for this one's.
  hand_out_completions();
  request.caller = ++last_caller_;
  const bool is_send = request.action == FileAction::kSend;
  if (is_send) {
    request.note_journaled = [weak = std::weak_ptr(self_), user = request.user,
                              send = reply.slot().send()](Instant then) {
      if (const auto self = weak.lock()) (*self)->records_.note_journaled(user, send, then);
    };
  }
  if (Status taken = daemon_.host.files().send(request, now); !taken) {
    return is_send ? records_.fail(request, reply, taken.error(), now) : reply.conclude(taken);
  }
  if (is_send) {
    reply.slot().found = kPlaceTaken;
    records_.note_taken(request, reply, now);
    for (const auto& [id, waiter] : waiters_) {
      if (&waiter.reply.account() == &reply.account() && id != request.id &&
          waiter.receiver == request.receiver && waiter.name == request.name) {
        daemon_.host.files().note_replaced(id);
      }
    }
  }
  if (!request.is_awaited) return;
  waiters_.emplace(request.id, Waiter{std::move(reply), request.action, request.caller,
                                      request.receiver, request.name});
}

void FileDispatcher::hand_out_completions() {
  while (std::optional<FileCompletion> completion = daemon_.host.files().take_completion()) {
    daemon_.host.explain_refusal(completion->status);
    complete(*completion);
  }
}

void FileDispatcher::complete(const FileCompletion& completion) {
  if (completion.action == FileAction::kCancel) cancel_unbegun(completion);
  if (completion.action == FileAction::kSend) {
    send_ended_at_ = clock_now();
    records_.note_end(completion.id, send_ended_at_);
  }
  auto [waiter, end] = waiters_.equal_range(completion.id);
  while (waiter != end) {
    const CallerId caller = waiter->second.caller;
    const HostId receiver = waiter->second.receiver;
    if (waiter->second.action != completion.action ||
        completion.asked.value_or(receiver) != receiver ||
        completion.only_for.value_or(caller) != caller) {
      ++waiter;
      continue;
    }
    Slot& slot = waiter->second.reply.slot();
    slot.file_state = state_of(completion.progress.phase);
    slot.file_bytes_saved = completion.progress.bytes_saved;
    slot.file_bytes_in_all = completion.progress.bytes_in_all;
    waiter->second.reply.conclude(completion.status);
    waiter = waiters_.erase(waiter);
  }
}

void FileDispatcher::forget(const User& user, const Account& account, Instant now) {
  hand_out_completions();
  records_.collect_from(user, account, now);
  std::erase_if(offered_, [&](const auto& entry) {
    return std::get<const Account*>(entry.second) == &account;
  });
  const auto leave = [&](auto& order) {
    if (&order.reply.account() == &account) records_.note_left(order.request);
  };
  for (auto& [number, order] : unproven_) leave(order);
  std::ranges::for_each(line_, leave);
  line_.remove_if([&](const Order& order) {
    if (order.request.is_awaited || order.source) return false;
    records_.fail(order.request, order.reply,
                  records_.loss_of(order.reply.slot(), order.request.name), now);
    return true;
  });
  std::erase_if(waiters_, [&](const auto& entry) {
    const auto& [id, waiter] = entry;
    if (&waiter.reply.account() != &account) return false;
    daemon_.host.files().leave(id, waiter.action, waiter.caller);
    return true;
  });
  daemon_.host.files().failures().note_gone(&account);
}

}  // namespace weft::clients
