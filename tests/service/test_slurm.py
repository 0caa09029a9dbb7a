"""The scripts in deploy/, under the real Slurm."""
import json
import re

import pytest

from fabrics import wait_for
from scenarios import TRAIN, outcomes, write_scenario

USER = "alice"
DEPLOY = "/usr/share/doc/weft/deploy"

CONFIGURATION = """
ClusterName=test
SlurmctldHost=head
SlurmUser=slurm
StateSaveLocation=/var/lib/slurm/slurmctld
SlurmdSpoolDir=/var/lib/slurm/slurmd
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd.pid
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
MessageTimeout=60
NodeName=node[0-1] CPUs=2
PartitionName=all Nodes=ALL Default=YES
"""


@pytest.fixture
def slurm(cluster):
    """The machine from which to submit jobs."""
    (cluster.shared / "slurm.conf").write_text(CONFIGURATION)
    for machine, unit in [(cluster.head, "slurmctld"), (cluster.node0, "slurmd"), (cluster.node1, "slurmd")]:
        # The plugin for the second version of cgroups demands controllers, which a container may lack.
        machine.run(f"""cp /shared/slurm.conf /etc/slurm
            echo CgroupPlugin=cgroup/v1 >/etc/slurm/cgroup.conf
            systemctl start {unit}""")
    wait_for(lambda: cluster.head.run("sinfo --noheader --format '%D %t'", status=None) == "2 idle\n",
             "Slurm's nodes")
    return cluster.head


def submit(slurm, script, user=USER):
    """Returns the output of a job on both nodes, which must succeed."""
    return slurm.run(f"""cd /shared
        export PATH=/opt/torch/bin:$PATH PYTHONPATH=/shared/python
        trap 'cat job.out; rm job.out' EXIT
        sbatch --quiet --wait --nodes 2 --exclusive --output job.out {DEPLOY}/{script}""", user)


def test_pytorch_trains_on_the_service(slurm):
    output = submit(slurm, "slurm-torch.sh --nproc-per-node 2 train_ddp.py --steps 40")
    losses = [float(loss) for loss in re.findall(r"step \d+ loss (\S+)", output)]
    assert len(losses) == 40 and sum(losses[-5:]) < 0.8 * sum(losses[:5]), output
    assert "over 4 ranks" in slurm.run("weft status --fabric /etc/weft", status=None)


def test_a_job_runs_a_scenario_on_a_fabric_of_its_own(slurm, cluster):
    write_scenario(cluster.shared, [TRAIN])
    submit(slurm, "slurm.sh scenario.toml")
    [result] = cluster.shared.glob("fabric-*/result.json")
    assert outcomes(json.loads(result.read_text())) == ["ok"] * TRAIN["steps"]
