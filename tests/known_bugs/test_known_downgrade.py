"""The open part of a downgrade: release 1.0 without the manual's policy."""

import json

import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(40)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_no_published_file_is_subject_to_the_cleanup_of_release_1_0(cluster, storage):
    cluster.start(1)
    job_id = cluster.run_job(create_job(storage, make_records(1000)))["job_id"]
    manifest = json.loads(storage.read_file("output/_manifest.json"))
    paths = [entry["path"] for entry in manifest["checksum_files"]]
    assert paths
    # Release 1.0 deletes each key below _data/JOB_ID except the ranges and the input list.
    with expect_bug():
        assert not any(path.startswith(f"_data/{job_id}/") for path in paths)
