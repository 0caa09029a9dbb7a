# Testing the package under systemd and Slurm

> **The two drivers.** The package runs under the real systemd and Slurm in containers made of plain namespaces.

**The problem.** The units and the Slurm script in `deploy/` had never run. A test of them must boot the real systemd, and
must leave the machine that runs it as it was.

| option | |
|---|---|
| The referee's virtual machine | It is emulated, and imports PyTorch far too slowly. It also sees the host's files, so it is no bare system. Not tried. |
| `systemd-nspawn` | It would install systemd on the machine that runs the tests. Not tried. |
| New namespaces, with an overlay on a root that `mmdebstrap` made | Chosen. Four systems boot, install the package and form a fabric in 5 s. Making a root takes about 25 s, once. |

`tests/service/boot.sh` is what a container runtime does, in 30 lines: the kernel's settings and devices are read-only or absent,
and each systemd gets a new cgroup. The package's dependencies are downloaded into the root but not installed, so a
missing one shows.

**What writing and running it showed.**

- The socket's path held the host's name, so no job script could be the same on every machine. The daemon now links it from
  `/run/weft`, where the library looks.
- `deploy/slurm.sh` ran only scenarios, on the ports that the service uses. It now has its own ports, and PyTorch has its own script.
- Slurm 22.05's daemon did not start in a container until it was told to use its plugin for the first version of cgroups.
- `pip install` now compiles the whole command. scikit-build-core calls the compiler by another name than CMake does, so ccache
  missed every file, which cost about ten minutes of processor time until `./dev` named the compiler.

The package restarts the units after it has replaced the files, not before, so that a job waits only for the restart.
