# A dead host took every request for the plan

> **Bugs of 9d21989: the controller and keys.** A controller with an old cabling never caught up if one host died just then.

One host at a time is asked for a newer plan. All are polled in step, so a host that died after its first answer took the turn every time, and the controller never served.
Now only a host that answered its last poll is asked. `CatchingUpTest.AHostThatDiesAfterItsFirstAnswer...` shows it. On a lossy management network the plan may come
one poll later; that was not measured.

**A second reader** tried a controller with an empty disk after the cabling had changed, and it caught up. Its file was current and no host died, so the fix itself was only read.
