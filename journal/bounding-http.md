# Bounding the controller's HTTP port

> **State and trust.** A library's limits each leave something out, so we count the bytes on the wire.

## The problem

Anybody may read the controller's status, so anybody may send it bytes. We had set cpp-httplib's limit
on bodies to 4 KiB and thought the matter closed. An audit sent 300 MB in chunks, without a token, and
the controller grew to 538 MB. Looking for more of the kind, with Debian's version 0.11.4:

| what a stranger sends | what happened |
|---|---|
| 128 MiB as chunks, a chunk's extension, a body of no stated length, a first line, one header or many | the controller grew by 250 to 273 MB, in all six cases |
| `Range` with 500 values | a file of 8 KB came back as 4.2 MB |
| 600 connections that trickle headers, or 200 traces from a dead host | all 16 threads were held, and `weft drain` found no controller |
| in etcd's place, an answer of 128 MiB | the controller read it all |

## The options

- **Keep the library and refuse such requests in a hook.** The hook runs after the headers are read,
  and a thread is given to each connection before that. It would mend two of the ten cases or so.
- **Ask for a proxy in front.** The default would stay unsafe.
- **Boost.Beast with Asio's sockets.** A second event loop in the program, and we would still be
  trusting separate limits for headers and bodies to add up to a limit on everything.
- **Beast's parser alone, on our own event loop.** Chosen. It is headers only, so the program loses a
  shared library. The price is about 500 lines of ours, in `src/io/http/`.

## The rules

One count covers every byte that a request brings, whatever it is for. Nothing is decompressed and no
reply is built from ranges, so nothing is multiplied. Deadlines are for a whole request or reply,
because a timeout for each read is renewed by every byte.

A limit on connections alone would hand the port to whoever opens that many. So the oldest stranger
makes room for a newcomer, as on the launcher's port, and the same rule bounds unsent replies.

Handlers wait for the fabric, some for seconds, so they run on threads, in three lanes with a bounded
queue each: quick answers, slow answers, and requests with the token. `weft drain` shows the token
already when it looks for the leader. Otherwise that first question would queue with the strangers.

## The other ports

The launcher's port already bounded strangers in number, bytes and time, and the daemon's socket its
clients and messages. The management port checked up to 256 datagrams of 64 KiB in one turn of the
packet thread. It now stops after 256 KiB.
