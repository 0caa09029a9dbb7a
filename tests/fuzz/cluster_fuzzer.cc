// The cluster file. Whatever is accepted must be written in a form that reads back the same.
#include <netdb.h>

#include "config/cluster_file.h"
#include "input.h"

// The linker sends look-ups here, so that no made-up name ever reaches a name server.
extern "C" decltype(getaddrinfo) __real_getaddrinfo;
extern "C" int __wrap_getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                                  addrinfo** found) {
  addrinfo numeric = hints != nullptr ? *hints : addrinfo{};
  numeric.ai_flags |= AI_NUMERICHOST;
  return __real_getaddrinfo(name, service, &numeric, found);
}

namespace weft {

void fuzz(Input input) {
  const Result<ClusterPlan> plan = parse_cluster_file(input.text(), "cluster.toml");
  if (!plan) return;
  const std::string text = format_cluster_file(*plan);
  WEFT_CHECK(format_cluster_file(*parse_cluster_file(text, "again.toml")) == text);
}

}  // namespace weft
