// One Gloo rank. Usage: gloo_rank DIR BYTES STEPS RANK SIZE ring|ring-apart|hd ADDRESS INSTANCES
#include <gloo/allreduce.h>
#include <gloo/allreduce_halving_doubling.h>
#include <gloo/barrier.h>
#include <gloo/rendezvous/context.h>
#include <gloo/rendezvous/file_store.h>
#include <gloo/transport/tcp/device.h>
#include <sched.h>

#include <filesystem>
#include <thread>

#include "steps.h"

// With a device, and so a thread and connections, of its own.
std::shared_ptr<gloo::Context> connect(const std::string& dir, const char* address, int rank,
                                       int size) {
  gloo::transport::tcp::attr attr;
  attr.hostname = address;
  attr.ai_family = AF_INET;
  auto device = gloo::transport::tcp::CreateDevice(attr);
  std::filesystem::create_directories(dir);
  gloo::rendezvous::FileStore store(dir);
  auto context = std::make_shared<gloo::rendezvous::Context>(rank, size);
  context->setTimeout(std::chrono::minutes(30));  // PyTorch's default.
  context->connectFullMesh(store, device);
  return context;
}

// The call that PyTorch's Gloo backend makes: in place, default (ring) algorithm.
void ring(const std::shared_ptr<gloo::Context>& context, float* data, size_t count, uint32_t tag) {
  gloo::AllreduceOptions options(context);
  options.setOutput(data, count);
  options.setReduceFunction(
      [](void* c, const void* a, const void* b, size_t n) { gloo::sum<float>(c, a, b, n); });
  options.setTag(tag);
  gloo::allreduce(options);
}

// Keeps this thread, and those that it starts, to one of `cores`.
void take_core(const cpu_set_t& cores, int number) {
  cpu_set_t one{};
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && number-- == 0) CPU_SET(core, &one);
  }
  sched_setaffinity(0, sizeof(one), &one);
}

int main(int argc, char** argv) {
  if (argc != 9) return 2;
  const std::string dir = argv[1], algorithm = argv[6];
  std::vector<float> tensor(std::stoul(argv[2]) / sizeof(float));
  const int steps = std::stoi(argv[3]), rank = std::stoi(argv[4]), size = std::stoi(argv[5]);

  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  if (algorithm == "ring-apart") take_core(cores, 0);  // For the device's thread.
  const size_t instances = std::stoul(argv[8]);
  std::vector<std::shared_ptr<gloo::Context>> contexts;
  while (contexts.size() < instances) {
    contexts.push_back(connect(dir + "/" + std::to_string(contexts.size()), argv[7], rank, size));
  }
  const std::shared_ptr<gloo::Context> context = contexts.front();
  if (algorithm == "ring-apart") take_core(cores, 1);

  uint32_t tag = 1 << 20;  // Clear of the slots that halving-doubling takes.
  auto barrier = [&] {
    gloo::BarrierOptions options(context);
    options.setTag(tag++);
    gloo::barrier(options);
  };
  if (algorithm == "hd") {
    gloo::AllreduceHalvingDoubling<float> allreduce(context, {tensor.data()}, tensor.size());
    run_steps(rank, size, steps, dir, tensor.data(), tensor.data(), tensor.size(), barrier,
              [&] { allreduce.run(); });
  } else {
    const auto reduce_part = [&](size_t part) {
      const size_t first = tensor.size() * part / instances;
      const size_t end = tensor.size() * (part + 1) / instances;
      ring(contexts[part], tensor.data() + first, end - first, tag);
    };
    run_steps(rank, size, steps, dir, tensor.data(), tensor.data(), tensor.size(), barrier, [&] {
      std::vector<std::thread> others;
      for (size_t part = 1; part < instances; ++part) others.emplace_back(reduce_part, part);
      reduce_part(0);
      for (std::thread& other : others) other.join();
      ++tag;
    });
  }
}
