"""Open bugs in which a valid command is refused."""

import os

import numpy as np

from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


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


def check_acceptance(cluster, job):
    cluster.start(1)
    error = cluster.run_job(job, expected_status=None)["error"]
    assert not error or "scans-" in error["message"]
    with expect_bug():
        assert not error


@mark_known_bug(723)
def test_records_with_a_line_feed_in_two_fields_are_accepted(cluster, storage):
    records = np.random.default_rng(1).integers(ord("a"), ord("z"), (1000, 100), np.uint8)
    records[:, [49, 99]] = ord("\n")
    check_acceptance(cluster, create_job(storage, records))


@mark_known_bug(724)
def test_complete_sparse_file_is_accepted(cluster, storage):
    records = make_records(2000)
    records[1000:] = 0
    job = create_job(storage, records[:1000], file_count=1)
    os.truncate(storage.root / storage.list_files("input")[0], records.size)
    check_acceptance(cluster, job.replace(records=records))
