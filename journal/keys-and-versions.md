# Changing the key and the release under a running job

> **State and trust.** Nodes follow the key file through three steps, the fabric speaks one version at a time, and a host that does not fit says so.

## The key

The header had a key number and the codec could hold four keys, but nothing handed out a second. Three ways were weighed, and the last was built.

| option | why not |
|---|---|
| The controller sends the new key, sealed under the old | The usual reason to rotate is that the old key has leaked, and its holder would read the new one. |
| Edit the file and restart each daemon, as for an upgrade | Three restarts of 2,048 daemons, each of which stalls the job. |
| **Nodes follow the file, and a command steps it** | Chosen. The steps are those of Serf's keyring: install, use, remove. |

The file is the rotation's only state, so the command can be killed at any point, and a node that restarts needs nothing else. A node reads it on a
thread of its own, since a shared directory can hang. A file that is half copied must not pass for a ring with fewer keys, so it ends with a line that is required.

Two things had quietly been derived from the key, and would have broken at the first rotation: the switches' secret, and the name under which
controllers find each other in etcd. With two names there would have been two leaders. Both now come from a secret that the file carries along.

## The protocol

Negotiating for each pair of hosts would need a handshake, which [news cannot wait for](replays.md). So the fabric has one version, as a Kafka or
CockroachDB cluster has. It travels in the config that every host keeps, and so survives the controller and its disk.

There is only one version so far. The tests therefore link the real daemon and controller with one other file, which gives them another range, and
take a running job through 3, 3 to 4, and 4. That shows the agreement, the header and the refusals. It cannot show that a future version 4 keeps
version 3's bodies right.

A refused daemon stays up, and does not exit. It can then be asked what it speaks, and joins once the fabric has caught up. The first version also
stopped using its saved path set when a poll named a protocol that it lacked. But then one controller of the wrong release could have kept restarted hosts out of a
running job, which would put the controller on the failure path. Now only a config can refuse a host.

## A wrong key

Watching for bad tags at the controller finds a host that starts with a wrong key, since it says hello. It misses one whose key goes wrong later, as in a
botched rotation, since an admitted host only answers. Hence the protest. Cluster files are compared setting by setting and not by a digest, so that the
operator is told what differs, and so that a release which adds a setting is not reported.
