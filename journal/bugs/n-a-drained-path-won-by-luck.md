# A drained path won a search by luck

> **Bugs of 9d21989: the controller and keys.** A lossy cable of a host put data on a drained link.

**How it showed.** One of two spines was drained, and the receiver's own cable lost 98% of full-size packets. Hundreds of data packets crossed the drained spine. A tester of the operator's tools found it in 0.3.1; 0.3.0 had no path search.

**The cause.** Both paths delivered equally seldom. If two scouts crossed the drained one first, the search set the other aside, which ranks below drained. Path checks drew control packets there in the same way.

**The fix.** While any path is neither drained nor failed, a drained one needs ten times as many crossings as those, counting one more for them, or six path checks in a row. The lead of three that a failed path needs would come by luck in one search of eight.
Reading found a sibling: paths that were set aside stayed so when the path that data kept to was drained. They now return, as they do when it fails.

**Test.** Three tests of `Paths` in `path_group_test.cc`.

**The cost.** If the paths in service are stuck and only a drained one delivers, data takes it after 11 rounds of the search instead of 3: at most about 45% of the timeout instead of 20%.
The search's scouts still cross drained links, as probes do: that is how a transfer survives in that case.
