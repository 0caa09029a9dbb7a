# With two leaders, or a dead standby, the page said "All is well"

> **Bugs of 0.4.0.**

**Found by** an outside test of the operator's tools. It breaks P311: `/api/status` is what `weft status --json` prints.

**How it showed.** Two controllers led, on different etcds. The command said so, but the API listed no problem, no alert could fire, and either leader confirmed a `POST /api/drain`.

**Cause.** Only the command asked the other controllers.

**Mend.** The question has one home, `src/controller/controller_problems.cc`. A leader asks it every second, and anew for a fresh status. Its problems are in `/api/status`, on the page, and in `weft_controller_problems`, with an alert.
A leader that knows of another refuses drains and cablings. The command still asks too, since it may reach a controller that the leader cannot. The page also counts the failed sends for which the command exits 1.

**Cost.** With standbys, a thread, and one request to each a second. A leader must reach their HTTP ports. A paused standby delays `weft status` by 4 s, where it was 2 s.

**Tests.** `test_two_leaders_are_named_and_given_no_order` and `test_the_api_and_the_command_name_a_dead_standby_alike`, in `tests/system/test_wrong_files.py`. Both fail without the mend.

**What that mend broke.** An outside test found that a handover took up to 2 s longer for each hung standby. The thread that asks them was joined before the lease was given up. A leader that stops now gives up the lease first, and only its process lingers.
`test_a_leader_that_stops_hands_over_before_its_hung_standbys_answer`, in `tests/system/test_controller.py`, fails without that.
