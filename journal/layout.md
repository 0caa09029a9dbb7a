# Separating the product from the lab

> **The two drivers.** What ships is in `src/`, what stands in for a datacenter is in `lab/`, and a test keeps them apart.

## The problem

Weft is meant to run on switches that are not ours. At `fcc8199` it could not, because the daemon did not
start without its test rig. It needed a block of shared memory that only our launcher could hand it, looked
for fault orders on every wake, passed every packet through the fault injector, and passed every disk write
through the log that emulates power cuts. libweft linked all of that too. Product and rig lay mixed in the 103
files of `src/runtime`, so the folder listing could not tell a newcomer what ships.

## What we chose

**Three places** (`ae471e2`). `src/core` is the protocol, the rest of `src/` makes programs and a library of
it, and `lab/` holds the switch, the faults, the simulator and the testbed. That commit only moves and
renames, in 653 files at once, so that later work did not have to be carried across a series of moves.

**The rig goes round the daemon, not inside it** (`d6ffeb4`). `HostDaemon` is given a NIC, a disk and an
observer. `weftd` gives it plain ones. The testbed gives it a NIC that shapes, breaks and meters the link, and
a disk that is wrapped in the power-cut emulator. The NIC's interface has four methods.

**The switch is lab,** although it is as free of I/O as the core. An operator brings their own switches.

**`weft` links both.** Its commands stay as they were, and one program still starts a fabric and asks it questions.

## What we did not choose

These were weighed, not built or measured.

| option | why not |
|---|---|
| One daemon, with its rig behind a flag or `#ifdef` | The code that drops packets and undoes writes would still ship, or else the tests would run another build. |
| A separate daemon for the testbed | Fault tests would then say little about the loop that ships. |
| Two commands, one to operate and one for the lab | Every document and script would change, and nothing on a host's data path would get smaller. |

## How we know that it holds

- `tests/repository/test_layers.py` reads the symbols of `weftd`, `weft-controller` and `libweft.so`, and finds
  none from `lab/`. It must find them in `weft`, which shows that it can fail.
- `tests/system/test_product_programs.py` carries an all-reduce and a file on the programs that ship, with only
  the switches from the lab.

## What it cost, and what we guessed wrong

- We expected about 1,500 lines fewer. From just before `ae471e2` to `032c256`, `src/` and `lab/` grew by 1,258,
  which includes some fixes that the soak called for. The separation alone (`d6ffeb4`) added 912 with its tests:
  the product now needs entry points and a NIC of its own.
- The testbed's fault tests run `HostDaemon`, but not `weftd`'s `main` or its plain UDP NIC. Those have only the
  system test above.
