// Sends files to its own host, which fails, and waits for none of them.

#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <weft/weft.hpp>

int main(int, char** arguments) {
  weft::Client client;
  const char* const path = arguments[0];
  static_cast<void>(client.send_file("1", 0, path, "flushed"));
  try {
    client.flush_files();
  } catch (const weft::Failure& failure) {
    std::puts(failure.what());
    std::fflush(stdout);
  }
  static_cast<void>(client.send_file("2", 0, path, "dropped"));
  weft_request* held = nullptr;
  weft::check(weft_send_file(client.get(), "3", 0, path, "held", 0, &held));
  while (weft_peek(held) == WEFT_PENDING) usleep(1000);
  // The child must not repeat its parent's failures. Only exit() flushes this line.
  if (int status = 0; fork() > 0 && wait(&status) > 0)
    std::printf("the child exited with %d\n", status);
  std::exit(0);
}
