"""Open bugs in which a valid command is refused."""

import numpy as np

from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job


@mark_known_bug(722)
def test_random_mixture_of_two_record_kinds_is_accepted(cluster, storage):
    generator = np.random.default_rng(8)
    records = generator.integers(256, size=(3000, 100), dtype=np.uint8)
    records[generator.random(len(records)) < 0.5, 13:] &= 1
    job = create_job(storage, records, "--dry-run", file_count=1, key="0:10")
    result = cluster.run_command("sort", *job.get_options(), expected_status=None)
    assert result.returncode == 0 or "period_bytes=" in result.stderr, result.stderr
    with expect_bug():
        assert result.returncode == 0, result.stderr
