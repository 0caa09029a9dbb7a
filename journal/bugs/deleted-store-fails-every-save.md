# A controller whose database was deleted could save nothing more

> **Bugs of 0.4.0.**

An outside test of the operator's tools noted it, with no script.

**The cause.** SQLite refuses to write to a file that has gone, though the controller's own error says that it may be deleted.

**The mend.** The store opens the file again if it has moved.

**The cost.** One `stat` for each save.

**The test.** `test_the_store_may_be_deleted_under_a_running_controller`, in `tests/system/test_controller.py`.
