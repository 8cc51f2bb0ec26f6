"""Range files that no output will list are deleted."""

import pytest

from support.checker import check_output
from support.compressors import make_compressible_records
from support.namespace import Namespace
from support.records import create_job, make_records


def mount_output_disk(cluster, size_bytes):
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.mount_tmpfs(cluster.storage.root / "disk", size_bytes)
    cluster.prefix = namespace.prefix


@pytest.mark.parametrize("change", ["compression", "file"])
def test_continued_job_deletes_the_ranges_that_it_discards(cluster, storage, change):
    mount_output_disk(cluster, 12_000_000)
    cluster.start(1)
    job = create_job(storage, make_compressible_records(200_000), "--ranges", 40,
                     output="disk/output", file_count=1)
    failure = cluster.run_job(job, expected_status=1)
    assert failure["error"]["code"] == "output_unwritable" and failure["reduces"]["completed"] > 10
    if change == "compression":
        job = job.replace(options=(*job.options, "--compression", "zstd"))
    else:
        storage.write_file("input/scans-000000.dat", make_records(100_000).tobytes())
    assert cluster.run_job(job)["job_id"] == failure["job_id"]
    cluster.run_command("verify", storage.get_url(job.output))


@pytest.mark.all_storages
def test_sort_deletes_its_ranges_if_another_job_has_published(cluster, storage):
    job = create_job(storage, make_records(1000), "--ranges", 8)
    command = ("sort", *job.get_options(), "--workers", 1, "--threads", 1)
    first = cluster.start_process(*command, faults="output.create=enospc@5+")
    assert first.wait_for_exit() == 1 and "output_unwritable" in first.read_log()
    assert any("/part-" in path for path in storage.list_files(""))
    cluster.start(1)
    cluster.run_job(job)
    cluster.run_command(*command)
    check_output(job)
