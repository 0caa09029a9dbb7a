# No check crashed a real send at every point

> **Bugs of 0.4.0.**

The simulator's soak has neither the library's sends nor the daemon's dispatcher. `tests/system/test_send_crash_points.py` has both, as real processes.
A seed draws a script of sends, waits, flushes and cancellations. A preloaded library counts the changes to disks and the local messages, and stops the application or a daemon at a chosen one. Then it is killed, loses its power, or is paused while another host takes the names.

    WEFT_SEND_SEEDS="1 2 3" pytest --timeout 0 tests/system/test_send_crash_points.py

CI tries two points for each of seven faults. Processes race, so a point's number does not always mean the same call.

It catches two planted bugs. With no intents, a send vanishes in a power cut. With a receiver that allows every turn, a name goes back to an older send, and a late send replaces another host's file.
Seeds 1 and 2 kept every promise at all points for a killed application, at about the first 60 for pauses, and at about the first 25 for the other faults.
At `34377adb`, seed 1 ran to its end: it kept every promise at every point of all seven faults, in 16 minutes with four at a time on a busy machine.

It showed that an application which dies between its intent and its order leaves that intent behind, even if the send is then made again. The daemon now removes such intents when it journals their transfer.
