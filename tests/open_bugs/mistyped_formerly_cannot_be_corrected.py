"""A `formerly` that names no host there ever was is accepted, and the corrected plan is then refused for good.

"gpu-b" is to become "gpu-new", and the plan has formerly="gpu-bb". `update` exits with 0, and overwrites cabling.toml. Nothing is
applied. The corrected plan gets "gpu-new is a name of the host that was first called gpu-bb", also after an update back to the
original plan. Only another copy of the file, or editing it by hand, lets that host take the name.

Promise: P68 (hosts can be renamed), P70.
Cause: find_first_names (src/cabling/numbering.cc) takes any unknown name for a first name, and find_past_names keeps it although
its version was never in force.
The control has no typing mistake.
"""
from operatorlib import Site, dot, verdict


def plan(name, formerly=None):
    return dot([("leaf-a", "gpu-a"), ("leaf-b", name), ("leaf-a", "spine-x"), ("leaf-b", "spine-x")],
               [f'"{name}" [formerly="{formerly}"]'] if formerly else [])


def trial(checkout, mistypes):
    with Site(checkout) as site:
        site.init(plan=plan("gpu-b"))
        for text in [plan("gpu-new", "gpu-bb" if mistypes else "gpu-b"), plan("gpu-b"), plan("gpu-new", "gpu-b")]:
            done = site.show("cabling", "update", site.write("plan.dot", text))
        return done.returncode != 0


verdict(trial)
