// The ways in which a backend gets other ranks, or gives rise to one that has.

#include <numeric>

#include "backend.h"
#include "interruptible.h"
#include "reconfigure_handles.h"

namespace weft::pytorch {

Backend::Backend(std::shared_ptr<Group> group, std::string socket)
    : c10d::Backend(group->rank(), group->size()),
      socket_(std::move(socket)),
      handle_(draw_handle(group->handles()->connection, rank_)),
      group_(std::move(group)) {
  init();
}

void Backend::await_reconfiguring(int rank, int size) {
  handle_ = draw_handle(group_->handles()->connection, rank);
  renumber(rank, size);
  is_formed_ = false;
}

void Backend::renumber(int rank, int size) {
#ifdef C10D_BACKEND_HAS_RECONFIGURE
  rank_ = rank;
  size_ = size;
#else
  require(rank == rank_ && size == size_, "this version of PyTorch cannot reconfigure groups");
#endif
}

std::shared_ptr<Group> Backend::group() const {
  const std::lock_guard lock(mutex_);
  return group_;
}

std::shared_ptr<Group> Backend::formed_group() const {
  require(is_formed_, "a group made with enable_reconfigure has no ranks until _reconfigure()");
  return group();
}

// The group may have been aborted, or its connection have given a frozen daemon up.
Connection Backend::working_connection(Timeouts timeouts) const {
  const Connection own = group()->connection();
  return weft_is_broken(own.get()) != 0 ? connect(socket_, timeouts) : own;
}

// Aborts what is unfinished in the old one.
void Backend::replace_group(std::shared_ptr<Group> next) {
  std::unique_lock lock(mutex_);
  renumber(next->rank(), next->size());
  collectives_ = 0;
  is_formed_ = true;
  const std::shared_ptr<Group> old = std::exchange(group_, std::move(next));
  lock.unlock();
  old->close();
  interpreter::note_new_ranks();
}

c10::intrusive_ptr<c10d::Backend> Backend::split(const c10::intrusive_ptr<c10d::Store>&,
                                                 const std::vector<int>& ranks,
                                                 const c10::intrusive_ptr<Options>& options) {
  if (std::ranges::find(ranks, rank_) == ranks.end()) return nullptr;
  const std::shared_ptr<Group> whole = formed_group();
  const Seconds timeout = options ? Seconds(options->timeout) : whole->timeout();
  return c10::make_intrusive<Backend>(whole->subset(ranks, timeout), socket_);
}

// PyTorch itself then aborts or destroys this one, as the flags say.
c10::intrusive_ptr<c10d::Backend> Backend::shrink(const std::vector<int64_t>& excluded, int,
                                                  const c10::intrusive_ptr<Options>& options) {
  std::set<int> rest;
  for (int rank = 0; rank < size_; ++rank) rest.insert(rank);
  for (const int64_t rank : excluded) {
    require(rank >= 0 && rank < size_ && rank != rank_, "rank ", rank_, " of ", size_,
            " cannot exclude rank ", rank);
    rest.erase(static_cast<int>(rank));
  }
  return split(nullptr, {rest.begin(), rest.end()}, options);
}

#ifdef C10D_BACKEND_HAS_RECONFIGURE
Backend::WorkPtr Backend::reconfigure(const c10d::ReconfigureOptions& options) {
  using List = std::vector<std::string>;
  List handles =
      std::visit([](const auto& all) { return List(all.begin(), all.end()); }, options.handles);
  if (!std::holds_alternative<List>(options.handles)) std::ranges::sort(handles);
  const std::vector<int> hosts = hosts_in(handles);
  const auto rank = static_cast<int>(std::ranges::find(handles, handle_) - handles.begin());
  require(rank < std::ssize(handles), "this rank's own handle is not among those of the new group");
  require(!used_uuids_.contains(options.uuid), "uuid ", options.uuid,
          " has been used: each _reconfigure() needs a new one");

  const Timeouts timeouts = group()->timeouts();
  Timeouts to_connect = timeouts;
  if (options.timeout) to_connect.without_progress = *options.timeout;
  interpreter::without_gil([&] {
    replace_group(Group::join(working_connection(to_connect), socket_,
                              group_id_of(options.uuid, handles), rank, hosts, timeouts));
  });
  used_uuids_.insert(options.uuid);
  interpreter::note_reordering(handle_, handles, first_ranks_in(handles));
  return issue({c10d::OpType::BARRIER, "weft:reconfigure", {}, {}},
               {.kind = WEFT_BARRIER, .waiting = {options.timeout.value_or(c10d::kUnsetTimeout)}});
}
#endif

uint64_t Backend::go_on_with_survivors(uint64_t held, Seconds grace) {
  auto [survivors, least_held] = formed_group()->vote_on_survivors(held, grace);
  replace_group(std::move(survivors));
  return least_held;
}

std::string Backend::admit(const std::vector<weft_ticket>& tickets) {
  replace_group(formed_group()->admit(tickets));
  return group()->invitation();
}

weft_ticket Backend::draw_ticket() {
  if (weft_is_broken(ticket_holder_.get()) != 0) {
    interpreter::without_gil([&] { ticket_holder_ = working_connection(group()->timeouts()); });
  }
  return interruptibly([connection = ticket_holder_] {
    weft_ticket ticket;
    check(weft_draw_ticket(connection.get(), &ticket));
    return ticket;
  });
}

void Backend::accept(const std::string& invitation) {
  require(ticket_holder_ != nullptr, "no ticket has been drawn for this invitation");
  replace_group(Group::accept(ticket_holder_, invitation, group()->timeouts()));
  ticket_holder_ = nullptr;
}

}  // namespace weft::pytorch
