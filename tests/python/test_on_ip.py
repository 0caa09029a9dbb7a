"""A sample of these tests again, on an ordinary IP network. `pytest --ip` runs all the others so too."""
from collections.abc import Callable

import pytest

from fabrics import Fabric
from test_torch import pytestmark, test_every_collective_gives_gloos_answer  # noqa: F401


@pytest.fixture
def fabric(make_fabric: Callable[..., Fabric]) -> Fabric:
    return make_fabric("--switches", "ip")
