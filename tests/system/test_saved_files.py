"""Files as people type and save them are read right and whole, or refused with the cause and the line."""
from collections.abc import Callable
from pathlib import Path

import pytest

from halls import Hall

PLAN = """graph hall {
  // Two racks.
  "gpu-a" [mgmt_ip="127.0.1.1"]
  "gpu-b" [mgmt_ip="127.0.1.10"]
  "leaf-a":"swp1" -- "gpu-a":"eth1"
  "leaf-b":"swp1" -- "gpu-b":"eth1"
  "leaf-a":"swp31" -- "spine-x":"swp1" [key=0]
  "leaf-b":"swp31" -- "spine-x":"swp2"
}
"""
SECOND_UPLINK = '"leaf-a":"swp32" -- "spine-x":"swp3"'


def with_line(line: str) -> str:
    return PLAN.replace("}", line + "\n}")


@pytest.fixture
def hall(program: Path, tmp_path: Path) -> Hall:
    return Hall(program, tmp_path / "fabric")


def init(hall: Hall, plan: str | bytes, status: int = 0) -> str:
    path = hall.directory.with_name("plan.dot")
    path.write_bytes(plan.encode() if isinstance(plan, str) else plan)
    return hall.run("init", "--force", "--switches", "external", "--link-rate", "100Gbps", "--mtu", 9000, "--cabling", path,
                    "127.0.0.1", status=status).stderr


@pytest.mark.parametrize("plan", [
    "\ufeff" + PLAN,
    PLAN.replace("\n", "\r\n"),
    PLAN.replace("\n", "\r"),
    PLAN + "// graph annex { }\n/* } */\n",
    PLAN.replace("}", "};"),
    with_line('label="a \\" } – b" tooltip=<it\'s <b>x-1</b> }> comment=Zürich size=-1.5'),
    "strict " + with_line('"spine-x":"swp1" -- "leaf-a":"swp31"')], ids=range(7))
def test_a_plan_reads_the_same(hall: Hall, plan: str) -> None:
    init(hall, PLAN)
    expected = hall.run("cabling", "show").stdout
    init(hall, plan)
    assert hall.run("cabling", "show").stdout == expected


BAD_PLANS = {
    "10: this follows the } that ends the graph on line 9": PLAN + SECOND_UPLINK,
    "11: this follows the }": PLAN + "\ngraph annex { }",
    "10: this comment has no end": PLAN + "/* " + SECOND_UPLINK,
    '4: the address "127.000.001.010" is ambiguous': PLAN.replace("127.0.1.10", "127.000.001.010"),
    '4: the address "127.1.10" is ambiguous': PLAN.replace("127.0.1.10", "127.1.10"),
    "9: leaf-a and spine-x are already joined": "strict " + with_line(SECOND_UPLINK),
    "9: leaf-a and spine-x are already joined, on line 7": with_line(SECOND_UPLINK + " [key=0]"),
    "9: gpu-1 needs quotes": with_line('"leaf-a":swp2 -- gpu-1:eth1'),
    "5: the character U+2013": PLAN.replace("--", "–"),
    "3: the character U+00A0": PLAN.replace("[", "[\xa0"),
    '3: "gpu–a" cannot be a name (it has the character U+2013)': PLAN.replace("gpu-a", "gpu–a"),
    "3: DOT has no single quotes": PLAN.replace('"', "'"),
    '3: "Mgmt_IP" would be ignored': PLAN.replace("mgmt_ip", "Mgmt_IP"),
    '9: gpu-a already has mgmt_ip="127.0.1.1", on line 3': with_line('"gpu-a" [mgmt_ip="127.0.1.3"]'),
    "7: this gives formerly to a cable": PLAN.replace("key=0", "formerly=old"),
    "1: this does not begin with `graph`": "leaf-a,swp1,gpu-a,eth1\n",
    "1: this has a zero byte, as UTF-16": PLAN.encode("utf-16"),
    "10: this has a zero byte": PLAN + "\0" + SECOND_UPLINK}


@pytest.mark.parametrize("complaint", BAD_PLANS)
def test_a_plan_is_refused_with_the_cause_and_the_line(hall: Hall, complaint: str) -> None:
    assert "plan.dot:" + complaint in init(hall, BAD_PLANS[complaint], status=2)
    assert not hall.directory.exists()


@pytest.mark.parametrize("machines, complaint", [("127.0.0.010", "is ambiguous"), ("127.0.0.1,127.0.0.1", "is listed twice")])
def test_a_bad_list_of_machines_is_refused(hall: Hall, machines: str, complaint: str) -> None:
    assert complaint in hall.run("init", machines, status=2).stderr


def test_a_machine_may_have_a_padded_port_and_a_carriage_return(hall: Hall) -> None:
    hall.run("init", "127.0.0.1:017000\r", "\r")
    assert "port = 17000" in (hall.directory / "cluster.toml").read_text()


def test_a_fabric_runs_on_files_that_windows_saved(make_fabric: Callable[..., Hall]) -> None:
    fabric = make_fabric()
    fabric.run("drain", "spine1")
    fabric.run("down")
    for name in "cluster.toml", "key", "token", "salt":
        path = fabric.directory / name
        path.write_text("\n" + path.read_text(), encoding="utf-8-sig", newline="\r\n")
    fabric.up()
    assert fabric.json("undrain", "spine0")["drains"] == ["spine1"]
