import pytest

from support.datasets import REBUILD, RETRACT
from support.nights import Nights


@pytest.fixture(params=[RETRACT, REBUILD], ids=["retract", "rebuild"])
def correction_option(request):
    return request.param


@pytest.fixture
def nights(cluster):
    """An empty dataset on a cluster with one worker."""
    cluster.start(1)
    return Nights(cluster)
