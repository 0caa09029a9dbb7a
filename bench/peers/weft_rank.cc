// One Weft rank. The hosts of all are given in rank order.
// Usage: weft_rank DIR BYTES STEPS RANK shared|ordinary SOCKET auto|ring HOST...
#include <weft/weft.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "steps.h"

void must(weft_status status) {
  if (status == WEFT_OK) return;
  std::fprintf(stderr, "%s\n", weft_last_error());
  std::exit(1);
}

int main(int argc, char** argv) {
  if (argc < 10) return 2;
  const std::string dir = argv[1], memory = argv[5];
  const size_t bytes = std::stoul(argv[2]), count = bytes / sizeof(float);
  const int steps = std::stoi(argv[3]), rank = std::stoi(argv[4]), size = argc - 8;
  const weft_algorithm algorithm = std::strcmp(argv[7], "ring") == 0 ? WEFT_RING : WEFT_AUTO;
  std::vector<int> hosts;
  for (int each = 0; each < size; ++each) hosts.push_back(std::stoi(argv[8 + each]));

  weft_client* client;
  must(weft_connect(argv[6], &client));
  weft_group_id id{};
  const size_t name = std::hash<std::string>()(dir);  // Each run has a new folder.
  std::memcpy(id.bytes, &name, sizeof(name));
  weft_group* group;
  must(weft_group_create(client, &id, rank, size, hosts.data(), 0, &group));

  std::vector<float> tensor(memory == "ordinary" ? count : 0);
  void *input = tensor.data(), *output = input;
  if (memory == "shared") {
    must(weft_alloc(client, bytes, &input));
    must(weft_alloc(client, bytes, &output));
  }
  run_steps(
      rank, size, steps, dir, static_cast<float*>(input), static_cast<float*>(output), count,
      [&] { must(weft_barrier(group, nullptr)); },
      [&] {
        must(weft_allreduce(group, input, output, count, WEFT_FLOAT32, WEFT_SUM, algorithm,
                            nullptr));
      });
  weft_disconnect(client);
}
