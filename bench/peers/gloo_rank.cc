// One Gloo rank. Usage: gloo_rank DIR BYTES STEPS RANK SIZE ring|hd ADDRESS
#include <gloo/allreduce.h>
#include <gloo/allreduce_halving_doubling.h>
#include <gloo/barrier.h>
#include <gloo/rendezvous/context.h>
#include <gloo/rendezvous/file_store.h>
#include <gloo/transport/tcp/device.h>

#include "steps.h"

int main(int argc, char** argv) {
  if (argc != 8) return 2;
  const std::string dir = argv[1], algorithm = argv[6];
  std::vector<float> tensor(std::stoul(argv[2]) / sizeof(float));
  const int steps = std::stoi(argv[3]), rank = std::stoi(argv[4]), size = std::stoi(argv[5]);

  gloo::transport::tcp::attr attr;
  attr.hostname = argv[7];
  attr.ai_family = AF_INET;
  auto device = gloo::transport::tcp::CreateDevice(attr);
  gloo::rendezvous::FileStore store(dir);
  auto context = std::make_shared<gloo::rendezvous::Context>(rank, size);
  context->setTimeout(std::chrono::minutes(30));  // PyTorch's default.
  context->connectFullMesh(store, device);

  uint32_t tag = 1 << 20;  // Clear of the slots that halving-doubling takes.
  auto barrier = [&] {
    gloo::BarrierOptions options(context);
    options.setTag(tag++);
    gloo::barrier(options);
  };
  if (algorithm == "hd") {
    gloo::AllreduceHalvingDoubling<float> allreduce(context, {tensor.data()}, tensor.size());
    run_steps(rank, size, steps, dir, tensor, barrier, [&] { allreduce.run(); });
  } else {
    // The call that PyTorch's Gloo backend makes: in place, default (ring) algorithm.
    run_steps(rank, size, steps, dir, tensor, barrier, [&] {
      gloo::AllreduceOptions options(context);
      options.setOutput(tensor.data(), tensor.size());
      options.setReduceFunction(
          [](void* c, const void* a, const void* b, size_t n) { gloo::sum<float>(c, a, b, n); });
      options.setTag(tag++);
      gloo::allreduce(options);
    });
  }
}
