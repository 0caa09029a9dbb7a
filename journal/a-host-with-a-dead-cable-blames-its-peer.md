# A host that had found its own cable dead blamed its peer

Seed 820137008 of the soak found it, and is the test. Behind a backlog no echo is sent, so the host never suspected itself.

**Mend.** A timeout names this host, and no silent peer, if both directions of its own cable are held to be blackholed. It costs nothing.

In seeds 700055257 and 820059569, the host that is named has a cable at a tenth of its rate and has restarted. Those were not mended.
