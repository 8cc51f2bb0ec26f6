"""Open bugs of the state log, of the commit, and of commands that are repeated."""

import pytest

from support.gated_job import run_to_full_output
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_records

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@mark_known_bug(714)
@on_s3
def test_continued_job_deletes_the_ranges_that_it_discards_on_s3(cluster, storage):
    job = create_job(storage, make_records(1000), "--ranges", 8)
    [worker] = cluster.start(1, faults="output.create=enospc@5+")
    cluster.run_job(job, expected_status=1)
    old_paths = {path for path in storage.list_files("output") if "/part-" in path}
    assert old_paths
    worker.restart("output.create=enospc@5+")
    cluster.run_job(job.replace(options=(*job.options, "--compression", "zstd")), expected_status=1)
    with expect_bug():
        assert old_paths.isdisjoint(storage.list_files("output"))


@mark_known_bug(689)
def test_sort_keeps_a_written_range_that_exceeds_its_lower_memory(cluster):
    job = create_job(cluster.storage, make_records(400_000), "--ranges", 2)
    command = ("sort", *job.get_options(), "--workers", 1, "--threads", 1, "--memory")
    faults = "output.create=enospc@2+"  # Each command can write one range.
    first = cluster.start_process(*command, "256MiB", faults=faults)
    assert first.wait_for_exit() == 1 and "output_unwritable" in first.read_log()
    exit_status = cluster.start_process(*command, "16MiB", faults=faults).wait_for_exit()
    with expect_bug():
        assert exit_status == 0


@mark_known_bug(677)
def test_submit_ends_with_its_failed_job_while_the_log_is_unwritable(cluster):
    log_gate, map_gate = cluster.create_gate(), cluster.create_gate()
    log_gate.open()
    coordinator = cluster.start_coordinator(faults=log_gate.make_rule("create.write"))
    [worker] = cluster.start(1, faults=f"{map_gate.make_rule('map.start')},scratch.write=eio")
    job = create_job(cluster.storage, make_records(1000))
    submit = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    worker.wait_for_fault("map.start", "block")
    log_gate.close()
    map_gate.open()
    coordinator.wait_for_log("job_failed")
    submit.wait_for_log("the job then fails with .*EIO")
    # No delay can make this assertion pass.
    with expect_bug():
        wait_until(lambda: not submit.is_running(), "submit exits", timeout_seconds=3)
        assert submit.wait_for_exit() == 1


@mark_known_bug(771)
@on_s3
def test_staged_ranges_of_a_forgotten_job_are_deleted(cluster, storage):
    gated = run_to_full_output(cluster)
    staged_paths = {path for path in storage.list_files("output") if "/part-" in path}
    assert staged_paths
    for process in cluster.processes:
        process.kill()
    cluster.run_command("sort", *gated.job.get_options(), "--workers", 1)
    with expect_bug():
        assert staged_paths.isdisjoint(storage.list_files("output"))
