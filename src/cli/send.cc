#include <fmt/core.h>
#include <unistd.h>
#include <weft/weft.h>

#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "cli/command.h"
#include "cli/fabric_option.h"
#include "client/status.h"
#include "config/node_directory.h"
#include "config/units.h"
#include "core/files/file_request.h"
#include "core/topology/names.h"
#include "io/clock.h"

namespace weft::cli::send_command {
namespace {

using clients::status_of;
using Client = std::shared_ptr<weft_client>;

struct SendOptions {
  std::string fabric;
  std::string file;
  std::string from;
  std::string to;
  std::string name;
  std::string identity;
  std::string timeout = "10s";
  bool ask = false;
  bool cancel = false;
};

// The options, parsed and checked.
struct Transfer {
  Client client;
  HostId to = 0;
  std::string receiver;  // Its name.
  std::string identity;
  double timeout_seconds = 0;
  std::filesystem::path folder;
};

struct Route {
  std::filesystem::path socket;  // If empty, the library finds it.
  std::filesystem::path folder;
};

Result<Route> route_in_fabric(const SendOptions& options) {
  const Result<Cluster> cluster = Cluster::load(options.fabric);
  if (!cluster) return cluster.error();
  const Result<HostId> from = parse_host(options.from, cluster->settings().shape);
  if (!from) return from.error();
  const Result<HostId> to = parse_host(options.to, cluster->settings().shape);
  // With a plan, the receiver may be newer than this machine's copy of it.
  if (!to && !cluster->plan().cabling.is_planned()) return to.error();
  return Route{find_client_socket(*cluster, *from),
               to ? find_state_directory(*cluster, *to) / kReceivedFolder : ""};
}

// No cancellation is answered by the sender itself, or by a host that has left the cabling (-1),
// and nothing else would take such a failed send off the list. Returns whether there was one, and
// is none now.
bool clear_failure(weft_client* client, const std::string& identity, int to,
                   double timeout_seconds) {
  const auto is_listed = [&]() -> std::optional<bool> {
    weft_status failure = WEFT_OK;
    const weft_status status =
        weft_find_file_failure(client, identity.c_str(), timeout_seconds, &failure);
    return status == WEFT_OK ? std::optional(failure != WEFT_OK) : std::nullopt;
  };
  return is_listed() == true && weft_forget_file_failure(client, identity.c_str(), to) == WEFT_OK &&
         is_listed() == false;
}

Result<Transfer> prepare(const SendOptions& options) {
  const Result<Route> route = options.from.empty() ? Route() : route_in_fabric(options);
  if (!route) return route.error();
  const Result<Duration> timeout = parse_duration(options.timeout);
  if (!timeout) return timeout.error();

  weft_client* client = nullptr;
  const weft_status connected =
      weft_connect(route->socket.empty() ? nullptr : route->socket.c_str(), &client);
  if (connected != WEFT_OK) return status_of(connected).error();
  Client owned(client, weft_disconnect);

  // The daemon is asked, since this machine's copy of the plan may give the name another's number.
  int to = 0;
  const weft_status found = weft_find_host(client, options.to.c_str(), to_seconds(*timeout), &to);
  if (found != WEFT_OK) {
    Error error = status_of(found).error();
    if (options.cancel && found == WEFT_REFUSED &&
        clear_failure(client, options.identity, -1, to_seconds(*timeout))) {
      error.message += ". The failed send is no longer listed, but may have been saved there";
    }
    return error;
  }
  return Transfer{
      std::move(owned),
      static_cast<HostId>(to),
      options.to,
      options.identity.empty() ? fmt::format("{:016x}", fresh_seed()) : options.identity,
      to_seconds(*timeout),
      route->folder};
}

Result<weft_file_outcome> ask(const Transfer& transfer) {
  weft_file_outcome outcome{};
  const weft_status status = weft_ask_file(transfer.client.get(), transfer.identity.c_str(),
                                           transfer.to, transfer.timeout_seconds, &outcome);
  if (status != WEFT_OK) return status_of(status).error();
  return outcome;
}

// A question may not have a shorter timeout than the transfer: if a frozen daemon lets one request
// time out, all of the client's fail. So it can take long, and the command must not wait for it.
std::future<Result<weft_file_outcome>> ask_in_background(const Transfer& transfer) {
  std::packaged_task question([transfer] { return ask(transfer); });
  auto answer = question.get_future();
  std::thread(std::move(question)).detach();
  return answer;
}

std::string describe(const weft_file_outcome& outcome) {
  if (outcome.state == WEFT_FILE_UNKNOWN) return "waiting for the receiver to take it";
  if (outcome.state == WEFT_FILE_CANCELLED) return "it will never be saved";
  return fmt::format("{} of {} on the receiver's disk", rounded_bytes(outcome.bytes_saved),
                     rounded_bytes(outcome.bytes_in_all));
}

ExitStatus report_receivers_answer(const Transfer& transfer) {
  const Result<weft_file_outcome> outcome = ask(transfer);
  if (!outcome) return report(outcome.error());
  if (outcome->state == WEFT_FILE_UNKNOWN) {
    fmt::print("unknown: {} has no record of it\n", transfer.receiver);
    return kFailed;
  }
  if (outcome->state == WEFT_FILE_CANCELLED) {
    fmt::print("cancelled, or overtaken by a newer file: {}\n", describe(*outcome));
    return kFailed;
  }
  const bool is_saved = outcome->state == WEFT_FILE_SAVED;
  fmt::print("{}: {}\n", is_saved ? "saved" : "partial", describe(*outcome));
  return is_saved ? kSucceeded : kFailed;
}

// The receiver cannot tell a send that is under way from one that its sender has given up.
ExitStatus report_outcome(const Transfer& transfer) {
  const ExitStatus answered = report_receivers_answer(transfer);
  weft_status failure = WEFT_OK;
  // A file that is not saved may have been sent to its receiver's earlier number.
  const int to = answered == kSucceeded ? transfer.to : -1;
  const weft_status status = weft_find_file_failure_to(
      transfer.client.get(), transfer.identity.c_str(), to, transfer.timeout_seconds, &failure);
  if (status != WEFT_OK && answered != kSucceeded) return report(status_of(status).error());
  // That the file is saved clears any failure but a mismatch. Earlier daemons ignore `to`.
  if (failure == WEFT_OK || (answered == kSucceeded && failure != WEFT_MISMATCH)) return answered;
  fmt::print("failed: {}\n", weft_last_error());
  return kFailed;
}

ExitStatus cancel(const Transfer& transfer) {
  weft_client* const client = transfer.client.get();
  weft_file_outcome outcome{};
  const bool was_to_itself =
      transfer.to == weft_host(client) &&
      clear_failure(client, transfer.identity, transfer.to, transfer.timeout_seconds);
  const weft_status status = was_to_itself
                                 ? WEFT_OK
                                 : weft_cancel_file(client, transfer.identity.c_str(), transfer.to,
                                                    transfer.timeout_seconds, &outcome);
  if (status != WEFT_OK) return report(status_of(status).error());
  if (outcome.state == WEFT_FILE_SAVED) {
    fmt::print("too late: {} has saved it already\n", transfer.receiver);
    return kFailed;
  }
  fmt::print("cancelled: {} has not saved it, and never will\n", transfer.receiver);
  return kSucceeded;
}

weft_status wait_showing_progress(const Transfer& transfer, weft_request* request) {
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const double period = is_terminal ? 0.2 : 1;
  const char* const fresh_line = is_terminal ? "\r\033[K" : "";
  uint64_t saved_before = 0;
  std::future<Result<weft_file_outcome>> answer;
  weft_status status = WEFT_PENDING;
  while ((status = weft_wait(request, period)) == WEFT_PENDING) {
    if (!answer.valid()) answer = ask_in_background(transfer);
    if (answer.wait_for(from_seconds(period)) != std::future_status::ready) continue;
    const Result<weft_file_outcome> outcome = answer.get();
    if (!outcome) continue;  // The transfer's own timeout decides whether that matters.
    if (outcome->bytes_saved < saved_before) {
      fmt::print(stderr, "{}{} has lost bytes that it once held; sending them again\n", fresh_line,
                 transfer.receiver);
    }
    saved_before = outcome->bytes_saved;
    fmt::print(stderr, "{}{}{}", fresh_line, describe(*outcome), is_terminal ? "" : "\n");
  }
  fmt::print(stderr, "{}", fresh_line);
  return status;
}

// A call that waits for the daemon's record has given its order already. Whoever stops it then
// needs the identity.
struct SlowStart {
  static int go_on(void* context) {
    SlowStart& start = *static_cast<SlowStart*>(context);
    if (clock_now() < start.notice_at) return 1;
    start.notice_at = kNever;
    fmt::print(stderr,
               "still preparing {} with --id {}; once the daemon has it, the transfer continues if "
               "this command is stopped\n",
               start.file, start.identity);
    return 1;
  }

  std::string file;
  std::string identity;
  Instant notice_at = clock_now() + 2s;
};

ExitStatus send(const SendOptions& options) {
  if (options.file.empty() && !options.ask && !options.cancel) {
    return report(
        {ErrorCode::kInvalid, "name the file to send, or give --id with --ask or --cancel"});
  }
  if (options.identity.empty() && (options.ask || options.cancel)) {
    return report({ErrorCode::kInvalid, "--id is empty; give the one that the send had"});
  }
  const Result<Transfer> transfer = prepare(options);
  if (!transfer) return report(transfer.error());
  if (options.ask) return report_outcome(*transfer);
  if (options.cancel) return cancel(*transfer);

  const std::filesystem::path file = options.file;
  const std::string name = options.name.empty() ? file.filename().string() : options.name;
  const Instant start = clock_now();
  weft_request* request = nullptr;
  SlowStart slow{options.file, transfer->identity};
  weft_status status = weft_send_file_while(
      transfer->client.get(), transfer->identity.c_str(), transfer->to, file.c_str(), name.c_str(),
      transfer->timeout_seconds, SlowStart::go_on, &slow, &request);
  if (status != WEFT_OK) return report(status_of(status).error());
  fmt::print(stderr, "sending {} with --id {}; the transfer continues if this command is stopped\n",
             options.file, transfer->identity);
  status = wait_showing_progress(*transfer, request);
  if (status != WEFT_OK) return report(status_of(status).error());

  const double seconds = to_seconds(clock_now() - start);
  fmt::print("saved on {} in {}: {}\n", transfer->receiver, rounded_seconds(seconds),
             (transfer->folder / name).string());
  return kSucceeded;
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<SendOptions>();
  CLI::Option* file = command.add_option("file", options->file, "The file to send");
  command.add_option("--from", options->from,
                     "The host that sends it, such as host0 (default: the daemon at $WEFT_SOCKET, "
                     "or this machine's service)");
  command.add_option("--to", options->to, "The host that saves it")->required();
  command.add_option("--as", options->name, "Its name there; by default, its name here");
  CLI::Option* identity = command.add_option(
      "--id", options->identity, "Names the transfer. Sending again with it never delivers twice");
  CLI::Option* asking =
      command.add_flag("--ask", options->ask, "Send nothing; ask what became of the transfer --id")
          ->needs(identity)
          ->excludes(file);
  command.add_flag("--cancel", options->cancel, "Cancel the transfer --id, unless it is saved")
      ->needs(identity)
      ->excludes(file, asking);
  command.add_option("--timeout", options->timeout, "Give up after this long without progress")
      ->capture_default_str();
  declare_fabric_option(command, options->fabric);
  return [options] { return send(*options); };
}

const Command kSend("send", "Move a file between two hosts, durably", declare);

}  // namespace
}  // namespace weft::cli::send_command
