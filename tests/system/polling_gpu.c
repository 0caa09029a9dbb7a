/* Reads a receive's buffer as a GPU does under NCCL's protocol LL128: it takes a line of 16 words
 * as soon as the last of them has changed. Every word of the nth message is n.
 *
 * It looks after each instruction, by the trap flag of x86-64, and so misses nothing. */
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <x86intrin.h>

enum { kWordsInLine = 16, kTrapFlag = 0x100 };

static const uint64_t* volatile watched;
static volatile size_t watched_words;
volatile size_t looks;
volatile size_t stale_reads;

static void look(int signal_number) {
  (void)signal_number;
  ++looks;
  for (size_t word = 0; word < watched_words; ++word) {
    if (watched[word] < watched[word | (kWordsInLine - 1)]) ++stale_reads;
  }
}

/* Calls the plugin's `test`. Returns whether the request is done, or -1. */
int test_while_polling(int (*test)(void*, int*, int*), void* request, const uint64_t* buffer,
                       size_t words) {
  watched = buffer;
  watched_words = words;
  void (*const before)(int) = signal(SIGTRAP, look);
  int is_done = 0;
  __writeeflags(__readeflags() | kTrapFlag);
  const int outcome = test(request, &is_done, NULL);
  __writeeflags(__readeflags() & ~(uint64_t)kTrapFlag);
  signal(SIGTRAP, before);
  return outcome == 0 ? is_done : -1;
}
