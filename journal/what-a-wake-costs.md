# What a wake costs

> **The two drivers.** On a crowded machine a host wakes less often deep in a long call, which saves a fifth of its processor time.

A tick of 20 ms [had slowed sound racks](cost-with-many-peers.md), but only because a turn of the daemon sends at most 60 packets and each turn waited for a tick. A turn that leaves a backlog now goes on at once.
