# A host that had found its own cable dead blamed its peer

> **Bugs of 0.4.0.**

Seed 820137008 of the soak found it, and `tests/open_bugs/known_soak_seeds.py` shows it. **It is still open.** Behind a backlog no echo is sent, so the host never suspected itself.

**Tried and undone.** A timeout named this host, and no silent peer, if both directions of its own cable were held to be blackholed. That mended this seed.
But 10 of the first 47,381 then blamed the host itself where the fault was a peer's or a leaf's, as did nine runs of other modes.

In seeds 700055257 and 820059569, the host that is named has a cable at a tenth of its rate and has restarted. Those were not mended.
