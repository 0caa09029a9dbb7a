# The scripts for Slurm failed in a job that was requeued, or had several tasks on a node

> **Bugs of 0.4.0.**

An outside test of the operator's tools found it, with `repro_slurm_scripts_fail_when_requeued_or_given_tasks.py`.

**The cause.** The directory went by the job's id alone, and `srun` inherited the number of tasks.

**The mend.** The directory's name has the count of restarts, and `srun` is given `--ntasks`.

**The cost.** None.

**The test.** The script, which needs the real Slurm. The project has none for these two cases.
