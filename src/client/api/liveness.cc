// What the C API tells a job of unreachable hosts.

#include "client/api/handles.h"

using namespace weft;
using namespace weft::clients;

namespace {

Status ask_if_cut_off(Client& client, std::optional<HostId> from, double timeout_seconds,
                      int* is_cut_off) {
  if (is_cut_off == nullptr) return invalid("a null pointer was given for the answer");
  const Result<Duration> timeout = to_timeout(timeout_seconds);
  if (!timeout) return timeout.error();
  const Result<bool> answer =
      from == client.host() ? Result<bool>(false) : client.is_cut_off(*timeout, from);
  if (!answer) return answer.error();
  *is_cut_off = *answer ? 1 : 0;
  return {};
}

}  // namespace

weft_status weft_is_cut_off(weft_client* owner, double timeout_seconds, int* is_cut_off) {
  return with_client(client_of(owner), [&](Client& client) {
    return ask_if_cut_off(client, std::nullopt, timeout_seconds, is_cut_off);
  });
}

weft_status weft_is_cut_off_from(weft_client* owner, int host, double timeout_seconds,
                                 int* is_cut_off) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    const Result<HostId> from = to_host(host, client);
    return from ? ask_if_cut_off(client, *from, timeout_seconds, is_cut_off) : from.error();
  });
}

weft_status weft_group_set_unreachable_timeout(weft_group* group, double seconds) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    const Result<Duration> timeout = to_timeout(seconds);
    if (!timeout) return timeout.error();
    client.set_unreachable_timeout(*group->membership(), seconds == 0 ? Duration::max() : *timeout);
    return {};
  });
}
