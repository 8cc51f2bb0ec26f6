"""An open bug: a scratch disk that gives ENOSPC while it reports free bytes."""

import pytest

from support.checker import check_output
from support.compressors import compress_gzip
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.records import Job, make_records


@mark_known_bug(211)
@pytest.mark.parametrize("storage", ["posix"], indirect=True)
def test_disk_without_inodes_is_avoided_after_its_first_error(cluster, storage):
    namespace = cluster.enter_context(Namespace("mount"))
    full_path, other_path = cluster.directory / "full", cluster.directory / "other"
    full_path.mkdir()
    other_path.mkdir()
    # The root, the worker's subdirectory and its identity file take all inodes.
    namespace.run_command("mount", "-t", "tmpfs", "-o", "nr_inodes=3,size=900m", "tmpfs", full_path)
    cluster.prefix = namespace.prefix
    [worker] = cluster.start(1, "--scratch", other_path, scratch_directory=full_path)
    error_counts = []
    for index in range(2):
        records = make_records(1000, seed=2 * index)
        storage.write_file(f"input-{index}/a.dat.gz", compress_gzip(records.tobytes()))
        job = Job(storage, records, (f"input-{index}",), f"output-{index}")
        cluster.run_job(job)
        check_output(job, is_cleaned_up=False)
        error_counts.append(worker.read_log().count("No space left on device"))
    assert error_counts[0] > 0
    with expect_bug():
        assert error_counts[1] == error_counts[0]
