"""Open bugs of a dataset's transactions: wrong aborts, and those that block others."""

import contextlib

import pytest

from support.commits import (DatasetJob, abort_transaction, create_dataset_job,
                             fail_with_unknown_commit, submit_job)
from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug
from support.nights import DAYS, Nights


@mark_known_bug(556)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_abort_keeps_the_files_of_a_moved_manifest(cluster, storage):
    job = create_dataset_job(cluster)
    coordinator = cluster.start_coordinator(faults="publish.done=kill")
    job_id = submit_job(cluster, job)
    worker = cluster.start_worker()
    coordinator.wait_for_kill("publish.done")
    worker.kill()
    range_paths = {path for path in storage.list_files(job.output) if "/part-" in path}
    assert range_paths and storage.read_file(f"{job.output}/_manifest.json")
    storage.delete_file(f"{job.output}/_manifest.json")
    abort_transaction(cluster)
    coordinator.start()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "transaction_aborted"
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    with expect_bug():
        assert range_paths <= set(storage.list_files(job.output))


@mark_known_bug(681)
def test_unknown_commit_does_not_block_an_unrelated_night(cluster, storage):
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{DAYS[0]}/a.dat")
    fail_with_unknown_commit(cluster, DatasetJob(storage, records, output=f"sorted/{DAYS[0]}"))
    dataset.deliver_file(f"{DAYS[1]}/b.dat")
    assert "holds data that this job" in dataset.run_sync(expected_status=None).stderr
    with expect_bug():
        assert dataset.list_outputs() == [DAYS[1]]


@mark_known_bug(737)
def test_slow_submission_keeps_its_transaction(cluster):
    cluster.start(1)
    nights = Nights(cluster)
    nights.declare_sparse_dates()
    nights.sort_new_files("2027-02-28/a.dat")
    nights.add_files(f"{DAYS[0]}/own.dat", f"{DAYS[19]}/own.dat", "shared/common.dat")
    nights.options = ("--input", nights.get_file_url("shared"))
    gate = cluster.create_gate()
    first = nights.start_nightly(DAYS[0], faults=gate.make_rule("dataset.after_begin"))
    first.wait_for_fault("dataset.after_begin")
    second = nights.start_nightly(DAYS[19])
    with contextlib.suppress(AssertionError):  # It may wait for the first command instead.
        second.wait_for_log("writing output")
    gate.open()
    first.wait_for_exit()
    second.wait_for_exit()
    history = nights.run_command("history").stdout
    with expect_bug():
        assert b"abort" not in history


@mark_known_bug(738)
def test_mount_point_with_a_file_is_no_deletion_of_the_dataset(cluster, storage):
    """A link stands for a mount on a file server, which changes no mount table of the cluster."""
    bare_path, mount_path = cluster.directory / "bare", storage.root / "mount"
    bare_path.mkdir()
    (bare_path / "README").touch()
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.cleanup"))
    cluster.start(1, faults="output.create=enospc")
    dataset = Dataset(cluster, root="mount/sorted")
    dataset.deliver_file("night/a.dat")
    dataset.run_sync(expected_status=1)
    [job] = cluster.run_client("status")["jobs"]
    client = cluster.start_process("cancel", *cluster.get_coordinator_option(), job["job_id"])
    coordinator.wait_for_fault("coordinator.cleanup")
    mount_path.rename(cluster.directory / "volume")
    mount_path.symlink_to(bare_path)
    gate.open()
    assert client.wait_for_exit() == 0  # It returns at the cleanup's end or first error.
    with expect_bug():
        assert not cluster.get_status(job["job_id"])["cleaned_up"]
