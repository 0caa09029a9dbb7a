// What the C API tells a job of unreachable hosts.

#include "client/api/handles.h"

using namespace weft;
using namespace weft::clients;

weft_status weft_is_cut_off(weft_client* owner, double timeout_seconds, int* is_cut_off) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (is_cut_off == nullptr) return invalid("a null pointer was given for the answer");
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    const Result<bool> answer = client.is_cut_off(*timeout);
    if (!answer) return answer.error();
    *is_cut_off = *answer ? 1 : 0;
    return {};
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
