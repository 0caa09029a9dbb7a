#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <thread>

#include "client/at_exit.h"
#include "client/call_engine.h"
#include "client/intent_writer.h"
#include "client/invitation.h"
#include "client/named_types.h"
#include "client/notifier.h"
#include "client/send_log.h"
#include "client/source_reader.h"
#include "client/spinner.h"
#include "client/surroundings.h"
#include "core/base/lru_map.h"
#include "core/files/turn_deadline.h"

namespace weft::clients {

// An application's connection to its host's daemon, which outlasts the daemon's restarts.
//
// Callers talk to the daemon themselves, and finish the calls that they wait for, so those cross no
// thread of ours. The progress thread (progress.cc) drives the calls for which nobody waits. The
// watchdog (watchdog.cc) watches the daemon's health and reconnects.
class Client final : private CallEngine::Driver {
 public:
  enum class Need { kEssential, kSpare };  // A spare connection leaves the last places to others.
  static Result<std::unique_ptr<Client>> connect(const std::filesystem::path& socket,
                                                 Need need = Need::kEssential);
  bool is_broken();
  ~Client();

  // A client without threads, which does nothing unless its owner takes their turns for them.
  // These never block, and nor do begin_join(), start(), peek(), release(), abort() and leave().
  static Result<std::unique_ptr<Client>> make(const std::filesystem::path& socket,
                                              Surroundings surroundings);
  void watch_daemon();
  void drive_calls();
  // The same in three turns, of which the second is CallEngine::copy().
  Operation* take_copy();
  void finish_copy(Operation& call, const Status& status);
  bool has_met_daemon() const { return welcome_.racks > 0; }
  bool has_socket() const { return link_.is_open(); }

  // The end of the process is then no death of its ranks, even if the destructor never runs.
  void prepare_exit();

  HostId host() const { return static_cast<HostId>(welcome_.host); }
  const std::string& name() const { return name_; }  // That host's.
  Shape shape() const { return welcome_.shape_of_plane(); }
  double link_rate() const { return welcome_.link_rate.bits_per_second(); }
  double link_latency() const {
    const double nominal = 8.0 * static_cast<double>(welcome_.round_trip_bytes) / link_rate();
    return std::max(nominal, to_seconds(round_trip_)) / 2;
  }
  const std::string& device() const { return device_; }

  Duration round_trip() const { return round_trip_; }  // For new groups, as of connecting.

  // In a child of the process that connected, nothing else may be called, not even the destructor.
  bool is_inherited() const { return fork_depth_ != DaemonLink::fork_depth(); }

  void name_job(std::string_view name);

  Result<void*> allocate(uint64_t bytes, Arena::Contents wanted);
  Status free(void* buffer);
  Status set_pinning(const weft_pinning& pinning);

  Result<int> name_type(Element element, std::string_view name);
  const NamedType* find_type(int number);  // Null if it has named none so.

  // For a rank whom the group's others know already. `hand_down` fills its record before the daemon
  // hears of it.
  struct Inheritance {
    Incarnation incarnation = 0;
    std::function<Status(Membership& heir)> hand_down;
  };
  Result<std::shared_ptr<Membership>> join(const GroupKey& key, int rank, std::vector<HostId> hosts,
                                           Duration timeout,
                                           const std::optional<Inheritance>& inheritance = {});
  // Its two halves. The second is for when the request has ended, and releases it.
  Result<Operation*> begin_join(const GroupKey& key, int rank, std::vector<HostId> hosts,
                                Duration timeout,
                                const std::optional<Inheritance>& inheritance = {});
  Result<std::shared_ptr<Membership>> finish_join(Operation& join);
  // `ranks` are distinct ranks of the parent, and include its own.
  Result<std::shared_ptr<Membership>> join_subset(Membership& parent, std::span<const int> ranks);
  void set_weight(Membership& membership, Weight weight);
  Duration timeout_of(const Membership& membership);
  void set_timeout(Membership& membership, Duration timeout);
  void set_unreachable_timeout(Membership& membership, Duration timeout);
  void abort(Membership& membership, const Error& error);
  void save_aborts();  // Waits for the disk.
  void leave(Membership& membership);
  bool has_failed(const Membership& membership);  // As far as the library has heard.

  // Waits for the successor to be decided. To end that, set `is_interrupted` and call the second.
  // If the call's barrier has passed elsewhere, the result may tell only that all hold as much.
  Result<membership::Successor> vote(Membership& membership, const membership::Call& call,
                                     const std::atomic<bool>& is_interrupted);
  void interrupt_vote(Membership& membership);
  void set_standing_call(Membership& membership, std::optional<uint64_t> held);  // It never falls.
  bool has_started_a_collective(const Membership& membership);
  bool has_requests(const Membership& membership);  // That have not been released.
  void copy_settings(const Membership& from, Membership& to);
  // Until none of the group's calls has yet to read or write any of these bytes.
  void await_users_of(const Buffers& buffers, const Membership& membership);
  void await_calls_of(const Membership& failed);  // Until all have ended.
  Result<std::shared_ptr<Membership>> join_successor(const Membership& parent,
                                                     const membership::Successor& decided);
  Ticket draw_ticket();
  Invitation invitation_to(const Membership& membership);
  Result<std::shared_ptr<Membership>> join_as_newcomer(const Invitation& invitation);

  Result<Operation*> start(const std::shared_ptr<Membership>& membership, Call call);
  SpoiltOutputs& spoilt_outputs() { return spoilt_; }
  void hold_timeout(Operation& call, bool is_held);
  bool is_dormant(const Operation& call);
  void notify(Operation& call, std::function<void(const Status&)> tell);

  // Reads the whole file first, and gives up if `go_on`, which it asks now and then, says no.
  Result<Operation*> send_file(const FileOrder& order, const std::string& path,
                               std::string_view name, const std::function<bool()>& go_on);
  Result<Operation*> order_file(FileOrder order, std::string_view name = {}, Source source = {},
                                bool is_late = false, uint64_t intent = 0);

  // Returns whether every send of a file has ended, or goes on without this client.
  bool await_delivery_of_files(Instant deadline);
  // Names every send that has failed, unless release() has told of that.
  Status check_delivery_of_files();
  // As release(), for a caller who ignores the outcome.
  void discard(Operation& operation);
  // The application has been told of a failure that was released, or flushed, as unseen.
  void forget_failure_of_file(const FileOrder& order);

  // These wait for the daemon's answer: a host or a rank, or -1 if there is none yet.
  Result<int> find_caller(const GroupKey& key, Duration timeout);
  Result<int> find_host(std::string_view name, Duration timeout);
  Result<int> find_sender(const Membership& membership, uint32_t tag, Instant deadline = kNever);
  Result<int> find_tag(const Membership& membership, int least);  // Or FindTag::kNone.

  Result<bool> is_cut_off(Duration timeout, std::optional<HostId> from = {});
  Result<bool> has_left(const Membership& membership, int rank);
  Result<bool> offer_send(Membership& membership, int receiver, bool announces);

  // Returns whether the operation has ended. Then release() gives its outcome.
  bool wait(Operation& operation, Instant deadline);
  bool peek(Operation& operation);
  using Outcome = SpoiltOutputs::Release;
  Status outcome_of(const Operation& operation);  // Which the application is not given.
  Status release(Operation& operation, Outcome outcome = Outcome::kSeen);
  Slot& slot_of(const Operation& operation) const { return requests_.slot_of(operation); }

 private:
  Client(Arena arena, const std::filesystem::path& socket, Surroundings surroundings);

  template <typename Question>
  Result<int> ask(Question question, Duration timeout, std::string_view tail = {},
                  Duration unreachable_timeout = Duration::max());

  // A call of find_sender(). If that ends before its answer, the next with its tag inherits it.
  struct SenderSearch {
    MemberNumber member;
    uint32_t tag;
    Operation* question = nullptr;
    std::set<int> taken;  // Senders whose receives the daemon may not know of when it answers.
    int last_named = -1;
    int late_answer = -1;  // To an earlier call. It is given if there is no time for a new one.
    bool has_caller = false;
  };
  Result<int> pursue(SenderSearch& search, const Membership& membership, Instant deadline,
                     std::unique_lock<std::mutex>& lock);
  bool make_room_for_search(std::unique_lock<std::mutex>& lock);
  Status ask_for_sender(SenderSearch& search, const Membership& membership);
  void note_in_searches(const Membership& membership, const Call& call);
  void collect_late_answers();

  // A call of send_file() that has yet to return.
  struct SendCall {
    FileOrder order;
    std::string_view name;
    SourceReader* reader = nullptr;
    TurnDeadline turn_deadline;
    std::thread::id caller = std::this_thread::get_id();
    std::optional<Result<Operation*>> ordered;
    bool has_intent = false;  // One that is durable.
  };
  static constexpr Duration kReadingGlance = 20ms;  // So often it asks whether to go on.
  Status await_journal(Operation& send, const std::function<bool()>& go_on);
  void await_folder_of_intents(Duration at_most);
  LeftSend write_intent(SendCall& send);
  void order_once_read(SendCall& send);
  std::optional<uint64_t> await_reading(const SendCall& send);
  void report_lost_sends_at_exit();

  // All of these need the lock.
  Result<Operation*> take_slot(Requests::Kind kind, Duration timeout,
                               std::shared_ptr<Membership> membership = nullptr);
  void launch(Operation& operation, Outgoing message) override;
  void send(Outgoing message) override;
  void watch_more_often(Duration timeout);
  void fail(Membership& membership, const Error& error);
  Status check_start(Membership& membership, const Call& call);
  void save_outcomes(bool with_successes);
  void abort_if_unfinished(Membership& membership);
  void depart(Membership& membership, std::unique_lock<std::mutex>& lock);
  void forget(Membership& membership);
  void reuse_records();
  Incarnation draw_incarnation() const { return surroundings_.draw() | uint64_t{1} << 63; }

  // Driving calls.
  void abort_for(Operation& call, std::string_view what_failed, const Error& cause) override;
  void tell(std::list<Notification>& notifications) override;
  bool make_copy(Operation* only, std::unique_lock<std::mutex>& lock);
  void release_buffers(const Membership& membership, std::unique_lock<std::mutex>& lock);
  void end_all_calls(std::unique_lock<std::mutex>& lock);
  bool help_to_copy(const Membership* only, std::unique_lock<std::mutex>& lock);
  void drive_while(const Membership& membership, const std::function<bool()>& is_needed);
  bool has_ended(const Operation& operation) const;
  void run_progress();
  void await_work(uint32_t rings, bool has_memory, std::unique_lock<std::mutex>& lock);
  void provide_stand_in(const Operation& copied);
  void run_stand_in();

  // The watchdog.
  Status meet_daemon();
  void accept(const Welcome& welcome);
  void run_watchdog();
  void log_notice();
  void wake_watchdog();
  void prepare_workspace();
  void tend_link(Instant now);
  void reintroduce();
  void join_alone(const Join& join);
  void repeat_announcements();
  Instant end_of_patience(const Operation& operation, Instant silent_since, Duration least,
                          double part) const;
  void watch_silence(Instant now);
  bool give_up_alone(Operation& overdue, const Error& error, Instant now);
  void give_up(const Error& error, bool daemon_may_wake);
  void declare_all_left();
  uint64_t messages_unread() const;
  bool is_about_to_give_up(Instant now);

  // Handing sends over.
  SendNotes& notes_of(const Operation& send) const { return arena_.table().sends[send.slot]; }
  void take_charge_of(std::span<Operation* const> operations);
  void note_folder_of_intents();  // At each welcome.
  void greet_new_daemon();
  void reintroduce_sends();
  std::vector<Operation*> unsettled_sends() const;
  void log_sends(Instant ordered_by);
  void notify_daemon(const FailureNotice& notice, std::string_view name = {});
  void note_waiter(Operation& send, Instant deadline);
  bool needs_this_client(const Operation& operation, bool may_detach);
  bool hand_over_files(bool may_detach);
  std::optional<Error> failure_of_send(const Operation& operation) const;
  std::vector<Error> take_failures_of_sends(Outcome outcome);
  void note_failure_seen(const Operation& send);
  void report_lost_sends();
  void tend_sends(Instant now);

  const Surroundings surroundings_;
  std::mutex mutex_;
  Arena arena_;
  DaemonLink link_;
  Welcome welcome_;
  Duration round_trip_{};
  std::string device_;  // Never changed, since callers keep pointers into it.
  std::string name_;
  int fork_depth_ = DaemonLink::fork_depth();
  std::optional<Error> broken_;
  std::string job_;
  NamedTypes types_;

  Requests requests_{this, arena_};
  SpoiltOutputs spoilt_;
  CallEngine calls_{arena_, requests_, spoilt_, welcome_, *this};
  Spinner spinner_;
  std::list<SenderSearch> searches_;
  LruMap<std::pair<MemberNumber, uint32_t>, int> last_senders_;  // That were found, by tag.
  std::unique_ptr<Notifier> notifier_;                           // Made for the first who asks.
  bool is_closing_ = false;
  std::thread progress_;
  std::vector<std::thread> stand_ins_;  // For our threads that are inside an accessor.
  size_t busy_stand_ins_ = 0;
  std::mutex stand_in_duty_;  // So that only one is woken. It is taken before `mutex_`.

  MemberNumber members_made_ = 0;
  std::map<MemberNumber, std::shared_ptr<Membership>> memberships_;
  std::set<Incarnation> unused_tickets_;
  std::map<Incarnation, Join> groups_of_tickets_;  // See draw_ticket().

  // By number: which host find_host() last found there. A file call means that host, though the
  // number may be another's by the time that a daemon sees the call.
  std::map<uint32_t, uint64_t> keys_of_hosts_found_;

  std::list<SendCall> send_calls_;         // In the order of their calls.
  std::vector<Error> discarded_failures_;  // Of sends of files, until they are reported.
  SendLog send_log_;
  IntentWriter intents_;
  IntentWriter outcome_writer_;  // Apart, so that a slow sync costs no file its intent.
  std::mutex saving_;            // It is taken before `mutex_`.
  std::map<std::pair<uint64_t, uint32_t>, std::string> unsent_notices_;  // For the next daemon.

  // The groups last left. A peer may yet ask a restarted daemon how their operations ended, or
  // wait for a rank whose leaving no daemon has heard of.
  struct Departure {
    MemberNumber number = 0;
    FormerMember member;
    Successes succeeded;
    std::optional<Error> failure;
    Unsaved unsaved;
    std::string join;  // Only with a failure, which a daemon takes from none but a member.
  };
  std::deque<Departure> departed_;

  Descriptor doorbell_;
  bool is_stopping_ = false;
  bool is_exiting_ = false;
  bool has_unsettled_sends_ = false;
  Duration tick_ = 1s;
  Duration retry_delay_{};
  std::optional<Instant> silent_since_;
  std::optional<Instant> lost_at_;  // The daemon, and none that has come since has answered.
  uint64_t heartbeat_ = 0;
  uint64_t notices_ = 0;
  uint64_t messages_read_ = 0;
  uint64_t read_before_welcome_ = 0;  // By earlier daemons.
  std::thread watchdog_;
  AtExit at_exit_{[this] { report_lost_sends_at_exit(); }};
};

std::string encode_abort(const Membership& failed);
std::string encode_join(const Membership& membership, uint32_t slot, Extent record);

}  // namespace weft::clients
