# TLS between the commands and the machine agents

> **The two drivers.** TLS with a pre-shared key replaces a home-made authenticated channel.

`weft run` and `weft fault` can kill any node, so an agent must know that its client holds the operator's token. We first
wrote that ourselves: a random challenge from each end, and an HMAC on every message. It passed its tests, but nobody else
had reviewed it, and it sent scenarios in clear.

| option | for | against |
|---|---|---|
| TLS 1.3 with a pre-shared key, from OpenSSL (chosen) | We link OpenSSL already, and the token stays the only secret | We still frame the messages. The code is about 90 lines longer than ours was |
| TLS with certificates | The usual way | A certificate authority to make and hand out, for a test rig |
| gRPC | It would do the framing too | It has no pre-shared keys, and brings its own threads to a process that forks nodes |

Only the first was built. OpenSSL works on memory buffers here, because its own socket writes raise `SIGPIPE`.

A peer without the token gets no more than before: at most 64 connections, of which the oldest unauthenticated one makes
room, and 5 s each. It could make us hold 1 MiB; OpenSSL refuses a first message above 128 KiB. Ranks reach their agent over a
socket pair that nobody else can open, so they use no TLS.

Two traps:

- A server may ignore the offered key and present a certificate, which an OpenSSL client accepts by default. The client
  therefore verifies against an empty list of authorities, and a test plays that impostor.
- Turning verification on at the server too made every handshake fail, and most of the tests that expect a refusal still
  passed. Those that start from a finished handshake now check that it worked.
