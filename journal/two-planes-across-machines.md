# Two planes across machines

**The question.** With one plane, 2,048 hosts on 225 VMs took 1.5 to 2.0 of their ideal, probably because one leaf's VM was starved. With two planes, does a slow or dead leaf's machine still set the pace?
One machine cannot tell: there all nodes starve together, and none loses power alone.

**The plan.** First an eighth of `run-planes-many-machines`, with the same load on each machine: 8 racks, a VM for each leaf, one for every 8 spines and one for every 16 hosts. That is enough to starve and kill a leaf's
machine on purpose, and to find how few cores will do. The whole scenario follows only if that keeps its limits.
