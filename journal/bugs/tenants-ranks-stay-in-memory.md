# A tenant that joined and left large groups grew the daemon by gigabytes, which stayed

> **Bugs of 0.4.0.**

An outside test of files saw 25 MB in 25 s, and left no script.

**Cause.** `MembershipTable` bounded the groups that it remembers after their ranks have gone, and not the ranks.

**Mend and cost.** It remembers 524,288 of a tenant's ranks. So groups with over eight ranks on a host are forgotten sooner.

**Test.** `NextDaemon.ATenantsLargeGroupsAreForgottenSooner`.
