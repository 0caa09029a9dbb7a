# The PyTorch backend drew from the script's generator

> **Bugs of 9d21989: PyTorch and Python.** Ranks with one seed shuffled differently, with no error.

**How it showed.** A tester of the clients seeded `random` alike on two ranks, let one be a second late for a tagged message, and had each take its half of a shuffle. About 225 of 1,000 samples went unused, and none under Gloo.

**The cause.** The watcher's thread chose the ranks to ask after with `random.sample`, which advances the generator that the script uses.

**The mend.** It has a generator of its own. Nothing else in the package draws. **Test:** the case `the_scripts_draws_are_its_own` in `tests/python`. **The cost:** none.
A second tester ran the first case again, and no sample went unused.
