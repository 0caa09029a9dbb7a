/* Forks while other threads are inside weft_group_create. Each child forms a group of its own. */
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#include <weft/weft.h>

static weft_status form(int attempts) {
  weft_client* client = NULL;
  weft_group* group = NULL;
  weft_group_id id;
  if (weft_connect(NULL, &client) != WEFT_OK || weft_draw_group_id(client, &id) != WEFT_OK)
    _exit(2);
  const int host = weft_host(client);
  const weft_status first = weft_group_create(client, &id, 0, 1, &host, 100, &group);
  /* The library itself refuses an id that it has seen, so these never wait for the daemon. */
  while (--attempts > 0) weft_group_create(client, &id, 0, 1, &host, 100, &group);
  return first;
}

static void* keep_forming(void* unused) {
  form(2000000000);
  return unused;
}

int main(void) {
  pthread_t thread;
  for (int count = 0; count < 3; ++count) pthread_create(&thread, NULL, keep_forming, NULL);
  for (int count = 0; count < 200; ++count) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      _exit(form(1));
    }
    int status = 0;
    if (waitpid(child, &status, 0) != child || status != 0) _exit(1);
  }
  _exit(0);
}
