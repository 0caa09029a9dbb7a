"""Fixtures for tests on real processes."""
import re

import pytest

from c_api import Library
from fabrics import Fabric
from product import switches  # A fixture.


@pytest.fixture
def make_fabric(program, tmp_path, pytestconfig, request):
    """Brings up fabrics, given options of `weft up`, and takes them down after the test."""
    fabrics = []

    def make(*options, leaves=2, spines=2, hosts_per_leaf=2):
        fabrics.append(Fabric(program, tmp_path / f"fabric{len(fabrics)}"))
        if pytestconfig.getoption("--dpdk") and not {"--switches", "--nic"} & set(options):
            options += "--nic", "dpdk"
        if pytestconfig.getoption("--ip") and not {"--switches", "--nic"} & set(options):
            fabrics[-1].lacks_its_switches = True
            if marker := request.node.get_closest_marker("needs_switches"):
                fabrics[-1].need_switches(*marker.args)
            if {"--planes", "--cabling"} & set(options):
                fabrics[-1].need_switches("it has planes or a cabling plan")
            # Tests that act in the middle of a transfer count on the usual rate.
            options += "--switches", "ip", *(() if re.search("--link-rate|--unshaped", str(options)) else ("--link-rate", "100Mbps"))
        switches = () if "ip" in options else ("--spines", spines)
        fabrics[-1].up("--leaves", leaves, *switches, "--hosts-per-leaf", hosts_per_leaf, *options)
        return fabrics[-1]

    yield make
    for fabric in fabrics:
        fabric.close()


@pytest.fixture
def fabric(make_fabric):
    """A running fabric of 4 hosts, 2 leaves and 2 spines."""
    return make_fabric()


@pytest.fixture
def library(program):
    """libweft.so. Its clients are disconnected after the test."""
    loaded = Library(program.with_name("libweft.so"))
    yield loaded
    loaded.close()
