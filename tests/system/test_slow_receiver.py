"""Hosts whose links, on paper, are far faster than their processors."""
from collections.abc import Callable

import numpy as np

from c_api import Library, wait_all
from fabrics import Fabric
from namespaces import namespace_of, needs_root


@needs_root
def test_an_incast_overflows_no_socket(make_fabric: Callable[..., Fabric], library: Library) -> None:
    fabric = make_fabric("--switches", "kernel", "--unshaped", "--link-rate", "400Gbps", "--lanes", 1,
                         hosts_per_leaf=4)
    receiver, *senders = library.form(fabric, list(range(8)))
    source = np.arange(8 << 20, dtype=np.int32)
    sources = [each.client.share(source) for each in senders]
    targets = [receiver.client.share(np.zeros_like(source)) for _ in senders]
    wait_all([*(receiver.receive(target, each.rank) for each, target in zip(senders, targets)),
              *(each.send(own, 0) for each, own in zip(senders, sources))])
    assert all(np.array_equal(target, source) for target in targets)
    assert namespace_of(fabric, "host0").counter("Udp6RcvbufErrors") == 0
    logs = [path.read_text() for path in fabric.directory.glob("host*/log")]
    assert len(logs) == 8 and not any("event=verdict" in log for log in logs)
