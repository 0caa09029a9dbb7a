# What a byte costs with many peers

> **Placing packets.** Draft.

Questions that need many machines: what holds a starved rack back, its leaf's one thread or the sum of all its processes? What do the tunnel and the column's packets cost there? How long are the hypervisor's freezes?
At full size again: is blame still exact, and what breaks at 500 Mb/s, with small buckets, with striped groups, and when a machine is paused or cut off?
