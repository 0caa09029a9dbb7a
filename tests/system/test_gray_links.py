"""A link that loses too little to be failed is named, in simulated time."""
import json
import subprocess

SHALLOW_AND_JITTERY = """seed = 1
fabric = {leaves = 4, spines = 4, hosts_per_leaf = 2, link_rate = "400Gbps", buffer = "64KiB", host_jitter = "4us"}
job = [{kind = "alltoall", placement = "striped", size = "16MiB", steps = 250}]
fault = [{kind = "loss", link = "leaf1>spine1", share = 0.003, at = "2ms"}]
"""


def test_jitter_is_not_taken_for_a_queue_that_explains_the_loss(program, tmp_path):
    scenario, result = tmp_path / "case.toml", tmp_path / "result.json"
    scenario.write_text(SHALLOW_AND_JITTERY)
    subprocess.run([program, "sim", scenario, "--json", result], check=True, capture_output=True)
    assert "leaf1>spine1" in json.loads(result.read_text())["named"]
