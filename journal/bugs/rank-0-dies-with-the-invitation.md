# An `ElasticJob` stopped when rank 0 died between admitting and inviting

> **Bugs of 0.4.0.**

**Found by:** An outside test of going on without lost hosts, with `repro_rank_0_dies_with_the_invitation.py`. Three of its four hosts were alive.

**Cause:** Only rank 0 wrote the invitation.

**Mend:** The first ranks of up to eight hosts do.

**Cost:** Nothing measurable.

**Test:** `test_an_invitation_outlives_rank_0` in `tests/python/test_torch_survivors.py`.
