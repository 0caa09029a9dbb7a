# Copies and memory

> **Collectives and clients.** Ordinary memory is copied slice by slice beside the transfer, and idle pages are freed.

Large inputs have since come to [pass through frames](one-copy.md).

An all-reduce in place in ordinary memory took 1.88 of Gloo's time, and DDP 2.2 times its memory.

## What a copy costs

In ns for 4 KiB, in slices of 512 KiB, on one core of a busy machine:

| | 25 MiB | 256 MiB |
|---|---|---|
| `pwrite`, which turned a bad pointer into an error | 1,036 | 1,147 |
| `memcpy` | 443 | 719 |
| streaming stores, the floor here | 283 | 555 |
| `MADV_POPULATE_WRITE` on present pages, which now checks the pointer | 41 | 70 |
| `memcpy` into new shared pages | 3,066 | 3,363 |
| freeing them | 321 | 493 |

Where rank and daemon share a core, only the cheaper copy can help. At 25 MiB the whole took 1.19 of Gloo's time on one core (1.11 to 1.27), and 1.28 on two, on a machine at a load of 50.
One run beside other busy processes on the same core took 5.3, against 0.98 from shared memory. That was not explained. The gain of the overlap alone was not measured.
In one run on that machine, PyTorch's rows of 128 MiB had a geometric mean of 0.91 of Gloo's time. All-reduce took 1.59, broadcast 1.81, the uneven all-to-all 1.47 and messages 1.44.

## Copying beside the transfer

| option | |
|---|---|
| cut a large call into several operations | changes the plans, and costs large groups their efficiency |
| one mark of how far the input has come | plans read from several places at once |
| **a state for each slice** (`staging_board.h`) | works for any plan. The daemon marks what it waits for, and polls until the input is whole |

A change of plan may write the output again, so a finished slice carries the number of its round. In place, the output goes over the input only once that is copied whole, and an error restores it.
A send must give up its input when that is copied, and not when it ends: otherwise two ranks that swap a buffer deadlock.

## Memory

A fault costs five copies, so blocks are kept for three seconds. But DDP's first step reduces all gradients in one call, and two kept copies of 540 MB would be 1.5 of Gloo's peak.
So a block of 64 MiB or more is kept only if its size has recurred, and such a call in place frees its input's copy as the output's grows.
The peak is 2,359 MB against Gloo's 2,125, or 1.11. What makes up the rest was not found.

The client maps single blocks, and small ones in windows of 16 MiB. It never maps scratch, unless it is a tenant.

## Not done

- An output that overlaps an input in shared memory is still copied at the end.
- Of a strided buffer only the ends, and the first row of each slice, are checked. A hole elsewhere is a crash.
- `weft_disconnect` in the middle of a call in place does not restore the input.
