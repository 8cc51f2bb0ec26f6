"""Open bug: the commit does not read the staged ranges."""

import pathlib

import pytest

from support.gated_job import GatedJob
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records

RANGE_COUNT = 4


@mark_known_bug(55)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_range_that_is_damaged_before_the_commit_is_not_published(cluster, storage, minio_server):
    job = create_job(storage, make_records(40_000), "--ranges", RANGE_COUNT)
    gated = GatedJob(cluster, "reduce.start", RANGE_COUNT, job)
    gated.add_workers(1)
    gated.submit()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] == RANGE_COUNT - 1)
    # The publisher reads from the first range, so damage there would block the commit.
    key = [key for key in storage.list_files(job.output) if key.endswith(".dat")][-1]
    version = storage.get_version(key)
    drive_directory = pathlib.Path(minio_server.process.log_path).parent / "data"
    [drive_path] = (drive_directory / storage.bucket / key).glob("*/part.1")
    content = bytearray(drive_path.read_bytes())
    content[len(content) // 2] ^= 1
    drive_path.write_bytes(content)
    assert storage.get_version(key) == version
    gated.gate.open()
    status = cluster.wait_for_job(gated.job_id, expected_status=None)
    # The job may fail, or write the range again under another key.
    with expect_bug():
        assert status["state"] == "failed" or key not in storage.list_files(job.output)
