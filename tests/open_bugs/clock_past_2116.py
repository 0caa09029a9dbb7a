"""src/core/base/calendar.h says that a wrong wall clock costs only time. A host whose clock is past 2116 can talk to nobody.

The daemon of one host is started again with its wall clock 100 years ahead. In the control that is 50 years."""
import os
import sys

import sitelib
import wlib

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  static long years;
  if (!real) years = atol(getenv("YEARS")), real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += years * 365 * 86400;
  return result;
}
"""


def can_meet(years):
    with sitelib.Site(sys.argv[1], near=0, far=3) as site:
        site.stop("far")
        site.start("far", env={"LD_PRELOAD": sitelib.preload(site.root, SHIM), "YEARS": str(years)})
        clients, group = [wlib.Client(f"{site.dir}/{name}/socket", 20) for name in ("near", "far")], os.urandom(16)
        groups = [client.join(group, rank, [0, 3], 5) for rank, client in enumerate(clients)]
        outcomes = wlib.wait_all([each.barrier() for each in groups], 20)
        print(f"{years} years ahead: {outcomes}")
        return outcomes == ["OK", "OK"]


wlib.load(sys.argv[1])
sys.exit(2 if not can_meet(50) else not can_meet(100))
