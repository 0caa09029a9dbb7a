# Seeing load, history and jobs

> **State and trust.** Load without switches' counters, a cable's history, and why a job's name is not in its description.

On kernel and external switches the page's maps were all question marks, since load came only from the
counters of our own switch processes. The page also had no host cables, which are half of all cables, and
no past; and it painted a drained link purple whether or not it had failed.

## Load without counters

| option | |
|---|---|
| read real switches by gNMI or SNMP | sees other tenants too, but needs a client for each vendor and a real switch to test it on |
| multiply each host's bytes by its path weights | free, but weights say where packets should go, and a fault is when they do not |
| **count each packet against the links in its address** | exact for whatever Weft sends, probes included |

Only the last was built. The test compares it with the kernel's own counters on every link of a small
fabric, one of them drained, and allows 10%.

Hosts report running totals, so a lost report loses nothing. They count by link and not by path, which
at 64 leaves and 32 spines is about 2,000 numbers either way, and spares the controller from knowing which
plan a host was using. A full report is some 20 KB; that size has not been tried on a real management
network. The counters are atomic so that several sending threads can share them, and are not kept at all
where switches are polled, which includes the simulator.

## History

The controller keeps each link's load for 600 polls, in two bytes each: 10 MB at 2,048 hosts. Reading it
from Prometheus would have made the page depend on it. Events now carry the link or node that they are
about, so that finding a cable's events needs no search of their text.

With 2,048 daemons on one busy machine, `/api/status` is 110 to 160 KB and takes 12 to 19 ms, and `/metrics` is
45,000 lines. Looking at that page showed what four hosts had not: on one scale with the hosts' cables,
the links between switches were all equally pale. Each kind now has its own.

## A job's name

An operation's description looked like the place for it. But ranks compare descriptions to find out that
they disagree, so two ranks with different environments would have failed a job over a label. The name
travels beside it, from client to daemon to controller, and never between hosts.
