# A resumed send kept its identity from its receiver's new number

> **Bugs of 0.4.0.**

An outside test found it. The sender restarted after its receiver had moved, and the host with the old number was down. Sending again was refused, since "another transfer is under way".

**Cause.** A daemon that has just started may have an old plan, so it lets the answer of the host with that number decide. None came.

**Mend.** A send or a cancellation that names the same host by another number ends the earlier send. Left alone, that one still waits for the silent host, for up to a day, and is then listed. It costs nothing.

**Test.** `test_a_resumed_send_gives_way_to_one_to_its_receivers_new_number` fails without the mend.
