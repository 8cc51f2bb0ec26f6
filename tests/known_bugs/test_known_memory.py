"""An open bug: memory that grows with the number of outputs."""

import re
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.records import make_records

MIB = 2**20


@mark_known_bug(80)
@pytest.mark.large
def test_memory_of_a_read_does_not_grow_with_the_number_of_outputs(cluster):
    urls = [get_output_url(publish_records(cluster, make_records(30_000, seed=index), 1,
                                           directory=f"input-{index}", output=f"output-{index}"))
            for index in range(60)]

    def measure_read(output_count):
        reader = subprocess.Popen([BINARY, "read", *urls[:output_count]], stdout=subprocess.PIPE)
        with reader:
            assert len(reader.stdout.read(10 * MIB)) == 10 * MIB
            status = Path(f"/proc/{reader.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024

    growth_bytes = measure_read(60) - measure_read(30)
    with expect_bug():
        assert growth_bytes <= 16 * MIB
