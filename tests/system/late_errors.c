/* Reads and replaces the last error, short and long, as a thread ends and as the process does. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <weft/weft.h>

static char* expected;

static void fail(size_t length_of_path) {
  char path[4000] = {0};
  memset(path, 'x', length_of_path);
  weft_client* client = NULL;
  if (weft_connect(path, &client) == WEFT_OK || !strstr(weft_last_error(), path)) abort();
  free(expected);
  expected = strdup(weft_last_error());
}

static void check(void) {
  if (strcmp(weft_last_error(), expected) != 0) abort();
  fail(10);
}

static void check_as_key_goes(void* value) {
  (void)value;
  check();
}

static void* run_thread(void* length_of_path) {
  pthread_key_t key;
  pthread_key_create(&key, check_as_key_goes);
  pthread_setspecific(key, length_of_path);
  fail(*(size_t*)length_of_path);
  return NULL;
}

int main(void) {
  for (size_t length = 30; length <= 3000; length *= 100) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_thread, &length) != 0) abort();
    pthread_join(thread, NULL);
  }
  fail(3000);
  return atexit(check);
}
