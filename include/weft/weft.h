/* Weft: collectives, messages and durable file transfers over a host-steered fabric.
 *
 * An application connects to its host's daemon, joins a group, starts operations and waits for
 * them. docs/api.md is the guide; this file is the reference.
 *
 * Every function may be called from any thread, but a handle must not be destroyed while another
 * thread uses it. Handles do not survive fork(). A daemon that is killed and started again costs
 * only time: the library reconnects, and unfinished operations go on from where they were.
 */
#ifndef WEFT_WEFT_H
#define WEFT_WEFT_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define WEFT_API __attribute__((visibility("default")))

/* ---- Errors -------------------------------------------------------------------------------- */

typedef enum weft_status {
  WEFT_OK = 0,
  WEFT_PENDING = 1,     /* Not an error: the request has not finished yet. */
  WEFT_INVALID = 2,     /* The call itself is wrong. */
  WEFT_REFUSED = 3,     /* The destination is not known to this host. */
  WEFT_MISMATCH = 4,    /* Ranks disagree about what they are doing. */
  WEFT_TIMED_OUT = 5,   /* No progress for as long as the timeout allows. */
  WEFT_PEER_LOST = 6,   /* A rank, or its memory, is gone. */
  WEFT_ABORTED = 7,     /* Somebody gave up on purpose. */
  WEFT_UNAVAILABLE = 8, /* The daemon, or memory, cannot be had. */
  WEFT_STORAGE = 9,     /* A disk is full or failing, or a file changed. */
  WEFT_EXCLUDED = 10    /* The group goes on without this rank, if it goes on. */
} weft_status;

/* What happened, to whom, and how to mend it, for the last call of this thread that failed. Valid
 * until its next one fails. Never NULL. */
WEFT_API const char* weft_last_error(void);

/* A word or two, such as "timed out". */
WEFT_API const char* weft_status_name(weft_status status);

/* ---- The daemon ---------------------------------------------------------------------------- */

typedef struct weft_client weft_client;

/* Connects to the daemon that listens on `socket_path`, or on $WEFT_SOCKET if that is NULL, or
 * without either to the service, at /run/weft/socket. Fails at once with WEFT_UNAVAILABLE if none
 * does. */
WEFT_API weft_status weft_connect(const char* socket_path, weft_client** client);

/* weft_connect, for a process that has a client already and could share it. Gives WEFT_REFUSED if
 * the daemon takes no more, or needs its remaining places for other processes. */
WEFT_API weft_status weft_connect_spare(const char* socket_path, weft_client** client);

/* Whether the client can never work again, as after giving a frozen daemon up. Connect again. */
WEFT_API int weft_is_broken(weft_client* client);

/* Destroys the client's groups, requests and buffers too. NULL is allowed. Sends of files go on: if
 * the daemon is down or frozen, this first waits as weft_flush_files does, with no limit. A send
 * that has failed by then is named on standard error, unless its request or weft_flush_files has
 * told of that, and the process then exits with 1 where it would have with 0. exit() does the same
 * for a client that is still connected, but waits 1 s at most. */
WEFT_API void weft_disconnect(weft_client* client);

/* For a process that may end without weft_disconnect, because another thread is still in a call or
 * buffers are still in use. Its ranks then count as having left, and not as dead. Groups with
 * unfinished operations fare as in weft_group_destroy, and no more can be started. Nothing is
 * freed, and it never waits for the daemon. */
WEFT_API weft_status weft_prepare_exit(weft_client* client);

/* Names the job that this process belongs to, for `weft status`, the page and the metrics. Until
 * then the name is $WEFT_JOB, or else Slurm's name for the job. The first 64 characters count, and
 * any but letters, digits and ".-_" are shown as "_". Ranks need not agree. */
WEFT_API weft_status weft_name_job(weft_client* client, const char* name);

/* The number of the daemon's host: 5 for host5. */
WEFT_API int weft_host(const weft_client* client);

/* The number of the host called `name`, in the cabling plan that is in force. A host that moves to
 * another leaf gets a new number, and its old one may go to another host, so ask before each use.
 * This client's file calls to that number then reach that host or fail, until another name gives
 * it. Fails with WEFT_REFUSED if there is none. */
WEFT_API weft_status weft_find_host(weft_client* client, const char* name, double timeout_seconds,
                                    int* host);

/* Whether this host is cut off: nothing that it sends to its leaves comes back. Such a host should
 * stay out of new groups. A "yes" takes about a second. `timeout_seconds` only limits the wait for
 * this host's daemon. */
WEFT_API weft_status weft_is_cut_off(weft_client* client, double timeout_seconds, int* is_cut_off);

/* Likewise, whether no full packet gets to `host` and back. That also shows a wrong MTU, a leaf
 * without spines, and a daemon there that is down. */
WEFT_API weft_status weft_is_cut_off_from(weft_client* client, int host, double timeout_seconds,
                                          int* is_cut_off);

/* Of all the host's ports together, in bits per second. */
WEFT_API double weft_link_rate(const weft_client* client);

/* How long a packet takes to another rack, in seconds, as far as the daemon knew at connecting. */
WEFT_API double weft_link_latency(const weft_client* client);

/* The folder under /sys/devices of the first port's adapter, or NULL if it is no device. */
WEFT_API const char* weft_link_device(const weft_client* client);

/* ---- Memory -------------------------------------------------------------------------------- */

/* Zeroed, page-aligned memory that the daemon shares, so that operations on any part of it copy
 * nothing. Any other pointer works too, at the price of one copy. */
WEFT_API weft_status weft_alloc(weft_client* client, size_t bytes, void** buffer);

/* weft_alloc for a tensor allocator. The bytes may hold anything: buffers that were freed in the
 * last seconds are used again, with no system call and no page fault. */
WEFT_API weft_status weft_alloc_uninitialized(weft_client* client, size_t bytes, void** buffer);

/* Fails, and frees nothing, if an operation that has not ended uses the buffer. */
WEFT_API weft_status weft_free(weft_client* client, void* buffer);

/* ---- Groups -------------------------------------------------------------------------------- */

typedef struct weft_group weft_group;

/* Plain bytes. Whoever has them can join the group, and nobody else. */
typedef struct weft_group_id {
  unsigned char bytes[16];
} weft_group_id;

/* One rank draws an id and gives it to the others by any means. An id forms one group, once: using
 * it again is an error, even after that group has failed or been destroyed. If a daemon's restart
 * hides that from weft_group_create, the error comes from the first operation that meets a rank of
 * the old group. */
WEFT_API weft_status weft_draw_group_id(weft_client* client, weft_group_id* id);

/* Joins a group as `rank` of `size`. `hosts[r]` is the weft_host() of rank r, and is the same list
 * on every rank. Does not wait for the other ranks.
 *
 * An operation fails after `timeout_seconds` without progress, be it for a rank that does not
 * arrive, a path or a daemon; 0 means 10 seconds. Progress counts on any host that it waits for,
 * and in any operation that is queued before it: the collectives are one queue, and the sends from
 * one rank to another are one. It also counts in an operation whose buffer it waits for.
 * A group fails as a whole: once one operation has,
 * all others do, on every rank, with the same reason. Destroy it and form another, or see
 * weft_step. */
WEFT_API weft_status weft_group_create(weft_client* client, const weft_group_id* id, int rank,
                                       int size, const int* hosts, double timeout_seconds,
                                       weft_group** group);

/* Forms a group whose rank i is rank `ranks[i]` of `parent`. Only those ranks call this, each with
 * the same list. The two groups fail and are destroyed independently. A rank's nth subset of one
 * list meets the others' nth. A call that fails does not count, so try it again before the next. */
WEFT_API weft_status weft_group_subset(weft_group* parent, const int* ranks, int size,
                                       weft_group** group);

/* For a group of two, when only the other rank knows both hosts, as when connecting to a listener.
 * Once that rank has created the group and started a barrier or a send, this gives its host, so
 * that the group can be created here. Until then it returns WEFT_PENDING. `timeout_seconds` only
 * limits the wait for this host's daemon. */
WEFT_API weft_status weft_find_caller(weft_client* client, const weft_group_id* id,
                                      double timeout_seconds, int* host);

WEFT_API int weft_group_rank(const weft_group* group);
WEFT_API int weft_group_size(const weft_group* group);

/* Groups that compete for a host's link, in either direction, share it in proportion to their
 * weights: from 1 to 256, and 16 unless set. All file transfers together have a weight of 1. It
 * applies to the operations that are started afterwards. Give every rank the same. */
WEFT_API weft_status weft_group_set_weight(weft_group* group, int weight);

/* Replaces the timeout of weft_group_create, for the operations that are started afterwards. */
WEFT_API weft_status weft_group_set_timeout(weft_group* group, double timeout_seconds);

/* For a job that can go on without a host. Operations that are started afterwards fail once a host
 * that holds them up has been unreachable for so long, however long their timeout. The error names
 * it, and is WEFT_TIMED_OUT, or WEFT_PEER_LOST if it is back without its ranks. Ranks that are only
 * late still get the whole timeout. 0, the default, sets no such limit, and any other is at least
 * a second. Subsets and successors inherit it.
 *
 * With or without this, a process that waits for such a host names it on standard error in 5 s. */
WEFT_API weft_status weft_group_set_unreachable_timeout(weft_group* group, double seconds);

/* Whether this host knows that `rank` has left, for those who wait for it in some other way. Asking
 * makes the daemon find out, so ask again. Returns the group's error if it has failed, and sets
 * `has_left` even then. It does not fail the group, and waits only for this host's daemon. A rank
 * whose host has rebooted has left once it has been asked after for the group's shorter timeout. */
WEFT_API weft_status weft_group_has_left(weft_group* group, int rank, int* has_left);

/* Fails the group on every rank with WEFT_ABORTED, quoting `reason`, which may be NULL. Requests
 * must still be waited for. It waits up to 2 s for the disk, so that no power cut loses that. */
WEFT_API void weft_group_abort(weft_group* group, const char* reason);

/* Leaves. Ranks that are still finishing are not disturbed, unless this one has unfinished
 * sends or collectives, or a message has begun to arrive, in which case the group is aborted. Its
 * receives end with WEFT_ABORTED, but for those that have arrived whole, which are delivered. Once
 * this returns, its calls touch no memory but that from weft_alloc. A call that still needs it
 * fails the group with WEFT_PEER_LOST, naming it. A process that ends without leaving counts as
 * dead: the other ranks get that error at once. NULL is allowed. */
WEFT_API void weft_group_destroy(weft_group* group);

/* ---- Requests ------------------------------------------------------------------------------ */

/* An operation in flight. A client may have any number, and they advance whether or not anybody
 * waits. A group's calls take effect as if in their order, so one may read or overwrite what an
 * unfinished one uses. Those that share no memory overlap. Collectives end in their order.
 *
 * Otherwise leave an operation's buffers alone, inputs too, until it has ended: until weft_wait or
 * weft_test has returned something other than WEFT_PENDING, which releases the request, or
 * weft_peek or weft_notify has told so. After an error inputs are intact, in place too, but for
 * bytes that a later call has overwritten with success. Other outputs hold anything. Of requests
 * about files, a client may have 1,024 at once.
 *
 * The output of a failed call is spoilt until weft_wait or weft_test has returned its error, or
 * another call overwrites it. A call of this client that reads any of it fails with WEFT_ABORTED,
 * on every rank. docs/api.md has the details. */
typedef struct weft_request weft_request;

#define WEFT_FOREVER (-1.0)

/* Sleeps until the operation ends, and returns its outcome; or returns WEFT_PENDING after
 * `seconds`, and the operation goes on. Even with WEFT_FOREVER, the group's timeout applies. */
WEFT_API weft_status weft_wait(weft_request* request, double seconds);

/* weft_wait for profilers. If a collective or a message has succeeded, `*seconds_for_peers` is how
 * much of its time went in waiting for other ranks, with nothing to send and nothing arriving. */
WEFT_API weft_status weft_wait_measured(weft_request* request, double seconds,
                                        double* seconds_for_peers);

/* weft_wait for no time. */
WEFT_API weft_status weft_test(weft_request* request);

/* Waits for the end and releases the request, for a caller who cannot use the outcome, such as a
 * destructor. If a send of a file has failed, weft_flush_files or weft_disconnect tells of it. */
WEFT_API void weft_discard(weft_request* request);

/* weft_wait for a wrapper that keeps the outcome until its application asks. That may never happen,
 * so the daemon keeps its record of a failed send of a file until weft_forget_file_failure. */
WEFT_API weft_status weft_reap(weft_request* request, double seconds);

/* weft_reap, but a request that has failed is kept, and so its output stays spoilt. Release it with
 * weft_wait when the application is given the error, or with weft_reap once it cannot be. */
WEFT_API weft_status weft_reap_success(weft_request* request, double seconds);

/* These bytes are spoilt no more: they have been filled anew, or are about to be freed. It is for
 * the outputs of requests that were discarded or reaped. weft_free does this by itself. */
WEFT_API weft_status weft_forget_failed_output(weft_client* client, const void* data, size_t bytes);

/* WEFT_PENDING while the operation goes on, and WEFT_OK once it has ended, well or badly. Unlike
 * weft_test, it does not release the request. */
WEFT_API weft_status weft_peek(weft_request* request);

/* Has `done` called exactly once, when a collective or a message has ended and its output is in
 * place. `message` is as from weft_last_error, and lasts until `done` returns. The request must
 * still be released: by `done` or by any thread, before or after.
 *
 * A client's functions run one at a time on a thread of its own, in the order in which their
 * operations end, and at the latest in weft_disconnect. They may start operations and wait for
 * them, but must not disconnect or wait for one another. */
WEFT_API weft_status weft_notify(weft_request* request,
                                 void (*done)(void* context, weft_status status,
                                              const char* message),
                                 void* context);

/* For a send or a receive that is started long before it is needed. It goes on as ever, but its
 * timeout stands still, as does that of those queued behind it. Once it is let go, the timeout
 * runs from the beginning, within a second. A timeout of less than a second is never held, nor is
 * that for a daemon which is down or frozen. */
WEFT_API weft_status weft_hold_timeout(weft_request* request, int is_held);

/* ---- Collectives --------------------------------------------------------------------------- */

typedef enum weft_type {
  WEFT_FLOAT32 = 0,
  WEFT_FLOAT64 = 1,
  WEFT_BFLOAT16 = 2,
  WEFT_FLOAT16 = 3,
  WEFT_INT32 = 4,
  WEFT_INT64 = 5,
  WEFT_BYTES = 6, /* Reduced as unsigned 8-bit integers. */
  WEFT_INT8 = 7,
  WEFT_INT16 = 8,
  WEFT_UINT16 = 9,
  WEFT_UINT32 = 10,
  WEFT_UINT64 = 11,
  WEFT_BOOL = 12,             /* Bytes of 0 or 1. Their sum is their "or". */
  WEFT_TYPES_END = 0x7fffffff /* No type. Those of weft_name_type lie below it. */
} weft_type;

/* For data of a type that is not listed, such as "int4". Gives a type that is counted, moved and
 * reduced as `base`, but that agrees only with one of the same base and name, so that ranks which
 * differ get WEFT_MISMATCH. It holds for this client's groups. Asking again gives the same. */
WEFT_API weft_status weft_name_type(weft_client* client, weft_type base, const char* name,
                                    weft_type* type);

/* An average never overflows or wraps. That of integers is rounded towards zero. */
typedef enum weft_reduction {
  WEFT_SUM = 0,
  WEFT_AVERAGE = 1,
  WEFT_PRODUCT = 2,
  WEFT_MIN = 3,
  WEFT_MAX = 4,
  /* Bit by bit, for all but floats. */
  WEFT_AND = 5,
  WEFT_OR = 6,
  WEFT_XOR = 7,
  /* For floats, by weft_start: the sum of each rank's input times that rank's `factor`. */
  WEFT_PREMUL_SUM = 8
} weft_reduction;

typedef enum weft_algorithm {
  /* Follows the topology and the size, and spares hosts whose cables are slow. All ranks get equal
   * bits, but a floating-point sum may be rounded differently while a cable is slow, and a small
   * one in a group whose id carries another measured round trip. */
  WEFT_AUTO = 0,
  WEFT_RING = 1,
  WEFT_HALVING_DOUBLING = 2,
  /* As WEFT_AUTO, but with the same bits on every run. It spares a slow host less. */
  WEFT_AUTO_FIXED = 3,
  /* The other patterns among which WEFT_AUTO chooses. */
  WEFT_RECURSIVE_DOUBLING = 4,
  WEFT_CIRCULANT = 5,
  WEFT_TWO_LEVEL = 6
} weft_algorithm;

/* Every rank starts the same collectives in the same order. Counts are in elements. An input and
 * an output may overlap in any way. If `request` is NULL, the call waits for the outcome. */

/* Every rank gets the same bits. */
WEFT_API weft_status weft_allreduce(weft_group* group, const void* input, void* output,
                                    size_t count, weft_type type, weft_reduction reduction,
                                    weft_algorithm algorithm, weft_request** request);

/* The input is `size` parts of `count`. Rank r gets the reduction of everyone's part r. */
WEFT_API weft_status weft_reduce_scatter(weft_group* group, const void* input, void* output,
                                         size_t count, weft_type type, weft_reduction reduction,
                                         weft_request** request);

/* The output is `size` parts of `count`. Part r is rank r's input. */
WEFT_API weft_status weft_allgather(weft_group* group, const void* input, void* output,
                                    size_t count, weft_type type, weft_request** request);

/* Copies the root's buffer to every other rank's. */
WEFT_API weft_status weft_broadcast(weft_group* group, void* buffer, size_t count, weft_type type,
                                    int root, weft_request** request);

/* Both are `size` parts of `count`. Part r of rank s's input becomes part s of rank r's output. */
WEFT_API weft_status weft_alltoall(weft_group* group, const void* input, void* output, size_t count,
                                   weft_type type, weft_request** request);

/* Only the root gets the reduction. The others' `output` may be NULL. */
WEFT_API weft_status weft_reduce(weft_group* group, const void* input, void* output, size_t count,
                                 weft_type type, weft_reduction reduction, int root,
                                 weft_request** request);

/* The root's output is `size` parts of `count`. Part r is rank r's input. */
WEFT_API weft_status weft_gather(weft_group* group, const void* input, void* output, size_t count,
                                 weft_type type, int root, weft_request** request);

/* The root's input is `size` parts of `count`. Part r becomes rank r's output. */
WEFT_API weft_status weft_scatter(weft_group* group, const void* input, void* output, size_t count,
                                  weft_type type, int root, weft_request** request);

/* Ends on no rank before every rank has started it. */
WEFT_API weft_status weft_barrier(weft_group* group, weft_request** request);

/* ---- Messages ------------------------------------------------------------------------------ */

/* The nth send from one rank to another meets the nth receive there from that rank, whatever else
 * either does in between. Count and type must agree. A send succeeds only once the receiver's
 * memory holds every byte. If `request` is NULL, the call waits for the outcome. */
WEFT_API weft_status weft_send(weft_group* group, const void* input, size_t count, weft_type type,
                               int to_rank, weft_request** request);
WEFT_API weft_status weft_receive(weft_group* group, void* output, size_t count, weft_type type,
                                  int from_rank, weft_request** request);

/* For receiving from any rank: gives one whose send waits here for a weft_receive that has not been
 * started. Senders take turns. Returns WEFT_PENDING if there is none yet, and the group's error if
 * it has failed. Once every other rank has left it gives WEFT_PEER_LOST. To one who keeps asking,
 * it gives WEFT_TIMED_OUT once all the rest have been unreachable for the group's limit. Neither
 * fails the group. It waits only for this host's daemon. */
WEFT_API weft_status weft_find_sender(weft_group* group, int* from_rank);

/* weft_find_sender sees only tag 0. For other tags, see weft_start. */
WEFT_API weft_status weft_find_sender_with_tag(weft_group* group, int tag, int* from_rank);

/* The same, but it also returns WEFT_PENDING if the daemon has not answered within `seconds`. The
 * next call with that tag then takes up the same question, so even a limit of 0 serves to poll. It
 * gives that late answer only if it has no time for a new one. */
WEFT_API weft_status weft_find_sender_within(weft_group* group, int tag, double seconds,
                                             int* from_rank);

/* For one who awaits many tags: the lowest, from `least` on, with which a send may be waiting.
 * Returns WEFT_PENDING if there is none, and the group's error if it has failed. */
WEFT_API weft_status weft_find_tag(weft_group* group, int least, int* tag);

/* For one who has more sends to make than requests, and must start first those that will end.
 * Tells whether the receive that will meet its next send to `to_rank` is known to have started,
 * which may take a second. With `announces` it also promises that send, at the price of a packet,
 * so that weft_find_sender names this rank there. That may be lost: repeat it each second or so.
 * It waits only for this host's daemon. */
WEFT_API weft_status weft_offer_send(weft_group* group, int to_rank, int announces,
                                     int* is_awaited);

/* ---- Any collective or message: uneven parts, lists of buffers, tags ----------------------- */

typedef enum weft_kind {
  WEFT_ALLREDUCE = 0,
  WEFT_REDUCE_SCATTER = 1,
  WEFT_ALLGATHER = 2,
  WEFT_BROADCAST = 3,
  WEFT_ALLTOALL = 4,
  WEFT_BARRIER = 5,
  WEFT_SEND = 6,
  WEFT_RECEIVE = 7,
  WEFT_GATHER = 8,
  WEFT_SCATTER = 9,
  WEFT_REDUCE = 10
} weft_kind;

typedef struct weft_axis {
  size_t count;
  ptrdiff_t stride; /* In bytes. */
} weft_axis;

/* `count` elements in a row. With axes, that row is repeated along each, the outermost first. */
typedef struct weft_buffer {
  void* data;
  size_t count;
  const weft_axis* axes;
  size_t num_axes;
} weft_buffer;

/* Fill it with zeros, and then set what the kind uses. The rest is ignored. */
typedef struct weft_call {
  weft_kind kind;
  weft_type type;

  /* The input is these buffers end to end, and so is the output. They may be cut anywhere, and
   * differently on each rank. Only the root has an input in a broadcast or a scatter, and an output
   * in a gather or a reduce. The root of a broadcast has no output. */
  const weft_buffer* inputs;
  size_t num_inputs;
  const weft_buffer* outputs;
  size_t num_outputs;

  /* For an input or an output that has a part for each rank: the elements in each part, or NULL if
   * all are equal. In an all-gather or a reduce-scatter all ranks give the same counts. Otherwise
   * the two ends of each part must agree. Any that do not get WEFT_MISMATCH. */
  const size_t* input_counts;
  const size_t* output_counts;

  weft_reduction reduction;
  weft_algorithm algorithm;
  double factor; /* For WEFT_PREMUL_SUM. */

  int rank; /* The root, or the other end of a message. */
  int tag;  /* Any but INT_MIN. A message meets only those with its tag. weft_send's is 0. */

  /* NULL, or any text, such as the tensors' shapes. Ranks that differ in it get WEFT_MISMATCH. */
  const char* label;

  double timeout_seconds; /* For this call alone, or 0 for the group's. */
} weft_call;

/* Starts the call, which is copied with its lists. It meets the same call made by one of the
 * functions above. If `request` is NULL, it waits for the outcome. */
WEFT_API weft_status weft_start(weft_group* group, const weft_call* call, weft_request** request);

/* weft_start for a receive that may never be needed. It takes its message as soon as that is sent,
 * but until then it is dormant: no timeout runs for it, or for the receives behind it, and it fails
 * only with its group, even if its sender leaves or any daemon is down. After that its timeout is
 * held. The first weft_hold_timeout makes it a receive like any other, so call that before you
 * wait. With a timeout of less than a second it is never dormant. */
WEFT_API weft_status weft_post_receive(weft_group* group, const weft_call* call,
                                       weft_request** request);

/* Whether such a receive is still dormant, and has not ended. It asks no daemon. */
WEFT_API weft_status weft_is_dormant(weft_request* request, int* is_dormant);

/* Copies to and from memory that the processor cannot address, such as a GPU's. `offset` counts the
 * bytes of a call's input, or of its output, end to end. The functions return once the copy is
 * made, or return 0, which aborts the group. They may block, but must not call this library. */
typedef struct weft_accessor {
  int (*read)(void* context, size_t offset, void* to, size_t bytes);
  int (*write)(void* context, size_t offset, const void* from, size_t bytes);
  void* context;
} weft_accessor;

/* weft_start, with an accessor for the input, the output or both; the other is NULL. The buffers'
 * addresses then only tell which calls overlap. Until the call ends, its accessors are called one
 * at a time, on any thread, and slice by slice beside the transfer. An input is written only to
 * restore it after an error. An output that lies over an input may first be read, for the same
 * purpose. */
WEFT_API weft_status weft_start_with_accessors(weft_group* group, const weft_call* call,
                                               const weft_accessor* input,
                                               const weft_accessor* output, weft_request** request);

/* The same, for a caller who waits for the request next. Its copies are then left to that wait, and
 * no other thread is woken for them. So the call, and those behind it, may stand still until the
 * request is first waited for, tested, peeked at or given to weft_notify. */
WEFT_API weft_status weft_start_awaited(weft_group* group, const weft_call* call,
                                        const weft_accessor* input, const weft_accessor* output,
                                        weft_request** request);

/* An accessor for a device that copies by itself. None of its functions may block or call this
 * library. They are called one at a time, on any thread. */
typedef struct weft_polled_accessor {
  /* Whether the device has finished the work that comes before this call. Until it has, the call
   * counts as not yet made: it takes no thread or memory, and its timeout does not run. Copies must
   * still order themselves behind that work, since a later receive into the same buffer may need
   * one sooner. */
  int (*is_ready)(void* context);

  /* These begin a copy, or return 0, which aborts the group. Several may run at once. */
  int (*start_read)(void* context, size_t offset, void* to, size_t bytes);
  int (*start_write)(void* context, size_t offset, const void* from, size_t bytes);

  /* WEFT_PENDING while any copy runs. Then WEFT_OK, or any error if one has failed. */
  weft_status (*poll)(void* context);
  void* context;
} weft_polled_accessor;

/* weft_start_with_accessors for such accessors, or weft_start_awaited unless `is_awaited` is 0. No
 * copy runs any more when the call ends. */
WEFT_API weft_status weft_start_polled(weft_group* group, const weft_call* call,
                                       const weft_polled_accessor* input,
                                       const weft_polled_accessor* output, int is_awaited,
                                       weft_request** request);

/* Registers memory with a device, as cudaHostRegister does, so that polled accessors can copy to
 * and from it directly. The library pins each block before such an accessor first gets any of it,
 * and neither frees nor moves its pages until it has unpinned it: when it has been idle for some
 * seconds, or in weft_disconnect. Each copy lies in one block, but for those that save an input
 * from a later call, which lie in ordinary memory. The functions run on any thread, perhaps at
 * once, and must not call this library. Never register the library's memory in any other way. */
typedef struct weft_pinning {
  void (*pin)(void* context, void* memory, size_t bytes);
  void (*unpin)(void* context, void* memory, size_t bytes);
  void* context;
} weft_pinning;

/* For the calls that follow. A client takes only one. */
WEFT_API weft_status weft_set_pinning(weft_client* client, const weft_pinning* pinning);

/* ---- Going on without a lost host ---------------------------------------------------------- */

/* The hosts of a group vote on who stays in its successor, and no partition, pause or second death
 * gives it two. It takes a majority: more than half of the group's hosts, or half with that of rank
 * 0. A host stays or goes with all its ranks, and those that stay keep their order. The successor
 * has the group's timeouts and weight. See docs/survivors.md.
 *
 * A rank that was left out gets WEFT_EXCLUDED. One that finds no majority gets WEFT_TIMED_OUT, and
 * may call again. weft_group_abort from another thread ends a wait. */

typedef enum weft_fate {
  WEFT_STAYED = 0,
  WEFT_LOST_BUT_COUNTED = 1, /* Never given: the next step tells of such a loss. */
  WEFT_LOST = 2
} weft_fate;

/* Makes the all-reduces and broadcasts of one step, with one outcome: all ranks that get WEFT_OK
 * have equal bits, made of the same ranks' inputs. If hosts are lost, `group` becomes its
 * successor, so its rank and size may have changed, also after an error. All ranks see that after
 * the same step. The price is one barrier, and a copy of each output that overlaps an input or is a
 * broadcast's. Every call reads its input as it was before the step, and meets only a call of a
 * step. No two may have outputs that overlap. The step ends only when earlier calls of the group no
 * longer need what it overwrites. If an input is spoilt (see weft_request), the step fails on every
 * rank, here with WEFT_ABORTED, and the group can make another.
 *
 * After WEFT_TIMED_OUT or WEFT_UNAVAILABLE the step may yet count, so the next call must be the
 * same step, with the same inputs and roots. If it has counted, any other gets WEFT_INVALID.
 *
 * `contributors` gets the number of ranks whose inputs are in the results. `fates` has an entry for
 * each rank that the group had before the call. Both may be NULL. If the root of a broadcast is
 * lost before it has counted, the step fails on every rank, and the group can make another. Those
 * who named that root get WEFT_PEER_LOST. */
WEFT_API weft_status weft_step(weft_group* group, const weft_call* calls, size_t num_calls,
                               int* contributors, weft_fate* fates);

/* The vote alone, for those who make their own steps. Fails `group` if that has not happened, and
 * gives its successor, which may have lost nobody. Wait for the requests of `group`, and destroy
 * it, as ever.
 *
 * `held` is any number, of which only the first call's counts. `least_held`, which may be NULL,
 * gets the least that any survivor gave. A host that does not answer is left out after
 * `grace_seconds`. With 0 that is the shorter of the group's timeouts, or little more than no time
 * for the host on which the group timed out. A host whose ranks have yet to call is given the
 * timeout, and one that has lost a rank none. */
WEFT_API weft_status weft_group_shrink(weft_group* group, uint64_t held, double grace_seconds,
                                       uint64_t* least_held, weft_group** smaller);

/* weft_group_subset of all but `ranks`, which may be in any order. There is no vote: the caller
 * decides, so it may drop single ranks of a host, or a majority. */
WEFT_API weft_status weft_group_drop(weft_group* group, const int* ranks, int count,
                                     weft_group** smaller);

/* A process joins a running group, or comes back to it, in four calls. Tickets and invitations are
 * plain bytes, to be carried by any means. An invitation is as secret as a group's id. */
typedef struct weft_ticket {
  unsigned char bytes[16];
} weft_ticket;

/* 1. On the newcomer. The ticket makes one rank, and only with this client. */
WEFT_API weft_status weft_draw_ticket(weft_client* client, weft_ticket* ticket);

/* 2. On every rank of the group, with the same list, and with no operation unfinished. `group`
 * becomes its successor, which has the newcomers after its old ranks, and lacks hosts that were
 * lost meanwhile. Its ranks, and its hosts, may double at most. After WEFT_TIMED_OUT the newcomers
 * may yet be admitted. A step or a shrink then gets WEFT_INVALID, until this call is repeated. */
WEFT_API weft_status weft_group_admit(weft_group* group, const weft_ticket* tickets, size_t count);

/* 3. On any one rank, before the group changes again. It serves all those newcomers. */
WEFT_API size_t weft_group_invitation_bytes(const weft_group* group);
WEFT_API weft_status weft_group_invitation(const weft_group* group, void* invitation, size_t bytes);

/* 4. On the newcomer, within the group's timeout. Otherwise the others go on without the
 * newcomers of its host. That host's old ranks stay. */
WEFT_API weft_status weft_group_accept(weft_client* client, const void* invitation, size_t bytes,
                                       weft_group** group);

/* The weft_host() of `rank`, or -1 if there is no such rank. */
WEFT_API int weft_group_host(const weft_group* group, int rank);

/* What `rank` was before the last call that made or changed the group: weft_group_subset or one of
 * those above. It is -1 for a newcomer, and if there is no such rank. */
WEFT_API int weft_group_former_rank(const weft_group* group, int rank);

/* ---- Files --------------------------------------------------------------------------------- */

/* Sends the file at `path` to `to_host`, where it appears as `name` in the directory for received
 * files. Succeeds only once it is there whole, checked and synced.
 *
 * The daemons carry on if this process ends after its daemon has been given the send. One that is
 * down, frozen or far behind may not have been when this returns: see weft_flush_files. Nor is one
 * that is sending 1,024 files already: the send then waits its turn, while those advance. Once the
 * receiver has answered, they also carry on across their own restarts. Before then, a restart of
 * this host's daemon fails the send if this client ends with it. If the client had gone before, the
 * send goes on, but replaces no file. Without a client, a send keeps trying for a day;
 * weft_find_file_failure tells if it has failed. For that, this call syncs a record in the daemon's
 * state directory. If it cannot within 5 s, or half the timeout, it waits until the daemon has
 * recorded the send, and fails if the send does first.
 *
 * What is saved is the file as it was at this call: a later change gives an error, never other
 * bytes. For that, this call reads the whole file for its digest before it returns. It fails with
 * WEFT_TIMED_OUT if the file system does not answer for the timeout, or 1 s if that is longer.
 *
 * One client's sends to one name take effect in the order of their calls. Of different clients'
 * sends, the one that reaches the receiver last wins. An earlier send, such as one
 * that failed and is resumed, never appears after it, and ends with WEFT_ABORTED instead. If the
 * receiver has no record of a failed send (WEFT_FILE_UNKNOWN), calling again makes a new send.
 * A send that stands still for its timeout before the receiver has answered, as on a paused host,
 * fails rather than replace a file that may be newer.
 *
 * `identity` is any text of up to 128 bytes that names this transfer among those from this host.
 * Sending again under the same identity resumes or confirms the transfer, and never delivers twice.
 * `timeout_seconds` and `request` are as for groups and collectives. */
WEFT_API weft_status weft_send_file(weft_client* client, const char* identity, int to_host,
                                    const char* path, const char* name, double timeout_seconds,
                                    weft_request** request);

/* weft_send_file, which calls `go_on(context)` on this thread every 20 ms or so while it reads the
 * file. If that returns 0, nothing is sent, and the call fails with WEFT_ABORTED. But once `go_on`
 * has itself sent a file to the same name, this send has begun before that one. It is also called
 * while the call waits for the daemon's record: 0 then gives WEFT_UNAVAILABLE, and the send goes
 * on. */
WEFT_API weft_status weft_send_file_while(weft_client* client, const char* identity, int to_host,
                                          const char* path, const char* name,
                                          double timeout_seconds, int (*go_on)(void* context),
                                          void* context, weft_request** request);

/* Sleeps until each of the client's sends of files has ended, been journaled by the daemon, or been
 * left to a frozen one. Returns WEFT_PENDING after `seconds`. Even with WEFT_FOREVER, their
 * timeouts apply. If any have failed by then, and nobody has waited for their requests, this
 * returns the status of one, and weft_last_error has a line for each. One that a frozen daemon has
 * not journaled gives WEFT_UNAVAILABLE likewise, but goes on if that wakes. To know that a file is
 * saved, wait for its request.
 *
 * After weft_prepare_exit it hands the sends over as weft_disconnect does: each keeps trying for a
 * day unless its request is used again, and the daemon keeps its records of the failures. */
WEFT_API weft_status weft_flush_files(weft_client* client, double seconds);

typedef enum weft_file_state {
  WEFT_FILE_UNKNOWN = 0, /* The receiver has no record of it. */
  WEFT_FILE_PARTIAL = 1, /* Begun, and not whole: under way, or to be resumed by sending again. */
  WEFT_FILE_SAVED = 2,
  WEFT_FILE_CANCELLED = 3 /* Never to be saved: it was cancelled, or a later file took its name. */
} weft_file_state;

typedef struct weft_file_outcome {
  weft_file_state state;
  uint64_t bytes_saved;
  uint64_t bytes_in_all;
} weft_file_outcome;

/* Asks what became of a transfer from this host, whichever process began it. Also shows the
 * progress of one that is under way. */
WEFT_API weft_status weft_ask_file(weft_client* client, const char* identity, int to_host,
                                   double timeout_seconds, weft_file_outcome* outcome);

/* Asks this host's daemon, and not the receiver, whether a send has failed and no application
 * has been told. After WEFT_OK, `failure` is that send's error, with its message in
 * weft_last_error, or WEFT_OK. Sending again, cancelling, or asking and finding the file saved
 * clears the failure. */
WEFT_API weft_status weft_find_file_failure(weft_client* client, const char* identity,
                                            double timeout_seconds, weft_status* failure);

/* The same for the send to one host, since an identity may have been used for several. -1 is any.
 */
WEFT_API weft_status weft_find_file_failure_to(weft_client* client, const char* identity,
                                               int to_host, double timeout_seconds,
                                               weft_status* failure);

/* Clears that failure too. It is for a wrapper that has now shown its application an outcome from
 * weft_reap, or from a flush after weft_prepare_exit. It never waits for the daemon. -1 is any
 * host that has left the cabling, and so can answer no cancellation. */
WEFT_API weft_status weft_forget_file_failure(weft_client* client, const char* identity,
                                              int to_host);

/* For a wrapper that could only print such a failure. An exit with 0 becomes one with 1. */
WEFT_API void weft_fail_at_exit(void);

/* Cancels a transfer from this host, whichever process began it, and even if it has failed or has
 * not begun. After WEFT_OK the state is WEFT_FILE_CANCELLED: the file has not appeared and never
 * will, and sends under this identity end with WEFT_ABORTED. Or it is WEFT_FILE_SAVED: too late.
 * After an error, with which a send under way fails too, the file may still appear; call again. */
WEFT_API weft_status weft_cancel_file(weft_client* client, const char* identity, int to_host,
                                      double timeout_seconds, weft_file_outcome* outcome);

#ifdef __cplusplus
}
#endif

#endif
