# `weft status` called the first host to finish late, and named bystanders of a send

> **Bugs of 0.4.0.**

An outside test of the operators' tools found both.

- The host with the shortest duration was taken to have entered last. Ends that differ by over 20 ms are now allowed for. The test is `DiagnosisTest.AHostThatEntersFirstAndFinishesFirstIsNotCalledLate`. A step's time is still that of the last host to enter, which may not be the last to finish.
- A stalled message named all the ranks of its peer's host, and now names only its own. That has no test here yet.
