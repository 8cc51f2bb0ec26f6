"""A repeated command, or the job itself, keeps the runs of every file that has not changed."""

import gzip
import json
import shutil

import pytest

from support.checker import check_no_output, check_output, read_manifest
from support.depot_files import FILE_COUNT, DepotFiles
from support.gated_job import RANGE_COUNT, TRACE_RULES, GatedJob, run_to_full_output
from support.process import wait_until
from support.records import Job, create_job, make_records

all_formats = pytest.mark.parametrize("name", ["raw.dat", "gzip.gz", "zstd.zst"])


def start_gated_job(files, point, first_occurrence, worker_count=1, faults=""):
    gated_job = GatedJob(files.cluster, point, first_occurrence, files.get_job())
    gated_job.add_workers(worker_count, faults=faults)
    return gated_job


def finish_job(gated_job, files):
    gated_job.job = files.get_job()
    status = gated_job.run_to_success()
    assert status["late_files"] == status["changed_files"] == []
    return status


@pytest.mark.all_storages
@pytest.mark.parametrize("name", ["gzip.gz", "zstd.zst"])
@pytest.mark.parametrize("remedy", ["repair", "exclude", "delete", "allow"])
def test_one_failure_lists_all_bad_files_and_the_remedy_maps_only_them(cluster, name, remedy):
    files = DepotFiles(cluster, name)
    bad_indexes = [0, 3, 7]
    for index in bad_indexes:
        files.truncate_file(index)
    cluster.start(2, faults=TRACE_RULES)
    failed = cluster.run_job(files.get_job(), expected_status=1)
    bad_urls = [files.get_url(index) for index in bad_indexes]
    assert failed["error"]["code"] == "input_malformed"
    assert [entry["url"] for entry in failed["bad_files"]] == bad_urls
    assert all(url in failed["error"]["message"] for url in bad_urls)
    assert failed["maps"]["completed"] == FILE_COUNT - len(bad_indexes)
    check_no_output(files.get_job())

    cluster.coordinators[0].restart()
    options = {"exclude": ["--exclude", "00-*", "--exclude", "03-*", "--exclude", "07-*"],
               "allow": ["--max-bad-files", 3]}.get(remedy, [])
    for index in bad_indexes:
        if remedy == "repair":
            files.write_file(index)
        elif remedy == "delete":
            files.delete_file(index)
    job = files.get_job(*options, without=() if remedy == "repair" else bad_indexes)
    map_count = files.count_maps()
    status = cluster.run_job(job)
    assert check_output(job)["job_id"] == status["job_id"] == failed["job_id"]
    expected_count = len(bad_indexes) if remedy in ("repair", "allow") else 0
    assert files.count_maps() - map_count == expected_count
    assert status["maps"]["attempts"] - failed["maps"]["attempts"] == expected_count
    for report in (status, read_manifest(job)):
        assert [entry["url"] for entry in report["omitted_files"]] == (
            bad_urls if remedy == "allow" else [])
        assert report["late_files"] == report["removed_sources"] == []


def test_small_neighbors_of_an_omitted_file_are_sorted(cluster):
    files = DepotFiles(cluster, "gzip.gz", file_count=0)
    for index in range(40):
        files.write_file(index, make_records(2000, seed=2 * index + 1))
    files.truncate_file(17)
    cluster.start(2)
    job = files.get_job("--max-bad-files", 1, without=[17])
    status = cluster.run_job(job)
    check_output(job)
    assert [entry["url"] for entry in status["omitted_files"]] == [files.get_url(17)]
    assert status["maps"]["total"] < 20


@pytest.mark.all_storages
@all_formats
@pytest.mark.parametrize("change", ["appended", "corrected", "renamed"])
def test_job_follows_a_file_that_changes_after_its_map(cluster, name, change):
    files = DepotFiles(cluster, name)
    gated_job = start_gated_job(files, "map.start", FILE_COUNT)
    gated_job.submit()
    gated_job.wait_for_status(lambda status: status["maps"]["completed"] == FILE_COUNT - 1)
    for index in (2, 5):  # At most one of them is still to be mapped.
        if change == "appended":
            files.append_record(index)
        elif change == "corrected":
            files.write_file(index, files.records[index][::-1])
        elif cluster.storage.name == "posix":
            files.records[20 + index] = files.records.pop(index)
            (cluster.storage.root / files.get_path(index)).rename(files.get_url(20 + index))
        else:
            files.rename_file(index, 20 + index)
    cluster.coordinators[0].restart()
    status = finish_job(gated_job, files)
    assert status["removed_sources"] == [] and status["input_warning"] is None
    assert files.count_maps() <= FILE_COUNT + 2 + 3


def test_recompressed_file_is_mapped_alone(cluster):
    files = DepotFiles(cluster, "gzip.gz")
    cluster.start(1, faults=f"{TRACE_RULES},output.create=enospc@3+")
    failed = cluster.run_job(files.get_job(), expected_status=1)
    cluster.storage.write_file(files.get_path(4), gzip.compress(files.records[4].tobytes(), 0))
    cluster.workers[0].restart(TRACE_RULES)
    status = cluster.run_job(files.get_job())
    check_output(files.get_job())
    assert status["maps"]["attempts"] - failed["maps"]["attempts"] == 1


@all_formats
@pytest.mark.parametrize("change", ["appended", "renamed"])
def test_worker_loss_after_a_change_of_sealed_files_costs_its_runs_and_those_files(
        cluster, name, change):
    files = DepotFiles(cluster, name)
    gated_job = start_gated_job(files, "reduce.start", 2, worker_count=2, faults="map.done=sleep:0")
    gated_job.run_to_gate()
    victim = max(cluster.workers, key=lambda worker: len(worker.list_run_files()))
    lost_count = gated_job.count_runs([victim])
    sealed_job = files.get_job()
    # The victim holds at least half of the files, so some of these.
    changed_indexes = range(FILE_COUNT // 2 + 1)
    for index in changed_indexes:
        if change == "appended":
            files.append_record(index)
        else:
            files.rename_file(index, 20 + index)
    victim.destroy()
    cluster.coordinators[0].restart()
    if (name, change) == ("raw.dat", "appended"):
        # The files still start with the sealed records.
        gated_job.job = sealed_job
        status = gated_job.run_to_success()
        assert status["changed_files"] == [files.get_url(index) for index in changed_indexes]
        assert files.count_maps() == FILE_COUNT + lost_count
    else:
        status = finish_job(gated_job, files)
        assert gated_job.list_events("job_unsealed")
        # Each map of the victim may run before the job is unsealed, and again after it.
        changed_map_count = status["maps"]["total"] - (FILE_COUNT - len(changed_indexes))
        assert FILE_COUNT < cluster.count_faults("map.done", "sleep:0") <= (
            FILE_COUNT + 2 * lost_count + changed_map_count)
        assert files.count_maps() <= FILE_COUNT + 4 * lost_count + changed_map_count


@all_formats
def test_failed_comparison_of_resent_files_does_not_fail_the_job(cluster, name):
    files = DepotFiles(cluster, name)
    gated_job = GatedJob(cluster, job=files.get_job())
    gated_job.add_workers(1, faults="digest.start=eio")
    gated_job.run_to_gate()
    for index in (1, 6):
        files.write_file(index)
    files.append_record(3)
    status = gated_job.run_to_success()
    assert cluster.count_faults("digest.start") > 0
    assert status["changed_files"] == [files.get_url(index) for index in (1, 3, 6)]
    assert files.count_maps() == FILE_COUNT


@all_formats
@pytest.mark.parametrize("change", ["resent", "appended", "excluded"])
def test_job_that_has_ranges_continues_with_the_current_content(cluster, name, change):
    files = DepotFiles(cluster, name)
    failed = cluster.get_status(run_to_full_output(cluster, files.get_job()).job_id)
    job = files.get_job()
    if change == "resent":
        files.write_file(4)
        files.write_file(30)
    elif change == "appended":
        files.append_record(4)
        job = files.get_job()
    else:
        job = files.get_job("--exclude", "04-*", without=[4])
    cluster.workers[0].restart(TRACE_RULES)
    cluster.coordinators[0].restart()
    status = cluster.run_job(job)
    assert check_output(job)["job_id"] == failed["job_id"]
    assert status["late_files"] == ([files.get_url(30)] if change == "resent" else [])
    assert status["maps"]["attempts"] - failed["maps"]["attempts"] == (
        status["maps"]["total"] - (FILE_COUNT - 1))
    assert status["reduces"]["attempts"] - failed["reduces"]["attempts"] == (
        RANGE_COUNT - 2 * (change == "resent"))


@pytest.mark.parametrize("obstacle", ["none", "upload", "broken_link", "error"])
def test_mapped_file_that_moves_over_an_unmapped_one_is_never_sorted_twice(cluster, obstacle):
    files = DepotFiles(cluster, "raw.dat")
    root = cluster.storage.root
    coordinator = cluster.start_coordinator(
        faults="coordinator.seal_listing=eio@1" if obstacle == "error" else "")
    start_gate = cluster.create_gate()
    gated_job = start_gated_job(files, "map.start", 3, faults=start_gate.make_rule("map.start"))
    gated_job.submit()
    # Otherwise the third file's map could overtake the first one's.
    wait_until(lambda: cluster.count_faults("map.start", "block") == 2, "two maps start")
    start_gate.open()
    gated_job.wait_for_status(lambda status: status["maps"]["completed"] == 2)
    (root / files.get_path(0)).rename(root / files.get_path(FILE_COUNT - 1))
    files.records[FILE_COUNT - 1] = files.records.pop(0)
    if obstacle == "upload":
        cluster.storage.write_file("input/upload.tmp/a.dat", b"x")
    elif obstacle == "broken_link":
        (root / "input/link.dat").symlink_to("absent")
    gated_job.job = files.get_job()
    if obstacle != "none":
        error = gated_job.run_to_failure()
        assert error["retryable"] and error["code"] != "input_duplicate"
        assert coordinator.count_faults("coordinator.seal_listing") == (obstacle == "error")
        shutil.rmtree(root / "input/upload.tmp", ignore_errors=True)
        (root / "input/link.dat").unlink(missing_ok=True)
        assert cluster.submit_job(gated_job.job) == gated_job.job_id
    gated_job.run_to_success()
    assert cluster.count_faults("map.start", "sleep:0") == FILE_COUNT + 1


@pytest.mark.all_storages
def test_file_that_is_withdrawn_after_its_map_is_reported(cluster):
    files = DepotFiles(cluster, "raw.dat")
    gated_job = start_gated_job(files, "map.start", FILE_COUNT)
    gated_job.submit()
    gated_job.wait_for_status(lambda status: status["maps"]["completed"] == FILE_COUNT - 1)
    files.delete_file(0)
    status = finish_job(gated_job, files)
    for report in (status, read_manifest(gated_job.job)):
        assert report["removed_sources"] == [files.get_url(0)]
        assert files.get_url(0) in report["input_warning"]


@pytest.mark.all_storages
def test_file_that_vanishes_before_its_map_fails_the_job_once(cluster):
    files = DepotFiles(cluster, "raw.dat")
    gated_job = start_gated_job(files, "map.start", 1)
    gated_job.run_to_gate()
    files.delete_file(5)
    error = gated_job.run_to_failure()
    assert (error["code"], error["path"]) == ("input_changed", files.get_url(5))
    map_count = files.count_maps()
    gated_job.job = files.get_job()
    gated_job.resume_to_success()
    assert files.count_maps() == map_count


@pytest.mark.all_storages
def test_skipped_duplicate_is_dropped_after_its_map(cluster):
    files = DepotFiles(cluster, "gzip.gz")
    files.write_file(9, files.records[2])
    cluster.start(2, faults=TRACE_RULES)
    failed = cluster.run_job(files.get_job(), expected_status=None)
    assert files.get_url(2) in failed["error"]["message"]
    job = files.get_job("--duplicate-files", "skip", without=[9])
    for _ in range(2):
        status = cluster.run_job(job)
        assert status["late_files"] == status["removed_sources"] == []
    manifest = check_output(job)
    input_list = json.loads(cluster.storage.read_file(f"output/{manifest['input_list']}"))
    [skipped] = input_list["skipped_files"]
    assert (skipped["url"], skipped["reason"]) == (files.get_url(9), "duplicate")
    assert files.count_maps() <= FILE_COUNT + 1


def make_decided_commit_unpublishable(cluster):
    """Leaves the coordinator killed, a staged file and all runs lost, and the input changed."""
    files = DepotFiles(cluster, "gzip.gz")
    coordinator = cluster.start_coordinator(faults="publish.rename=kill")
    [worker] = cluster.start(1)
    job_id = cluster.submit_job(files.get_job())
    coordinator.wait_for_kill("publish.rename")
    next(cluster.storage.root.glob(".output.rangesort-*/part-*")).unlink()
    worker.destroy()
    files.append_record(3)
    return files, coordinator, job_id


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_decided_commit_settles_after_its_files_and_its_input_are_lost(cluster, is_cancelled):
    files, coordinator, job_id = make_decided_commit_unpublishable(cluster)
    coordinator.start()
    cluster.wait_for_events(job_id, "range_revoked")
    if is_cancelled:
        wait_until(lambda: cluster.run_command("cancel", *cluster.get_coordinator_option(), job_id,
                                               expected_status=None).returncode == 0,
                   "the job can be cancelled")
        check_no_output(files.get_job())
    else:
        cluster.start(1)
        cluster.wait_for_job(job_id)
        check_output(files.get_job())


def test_decided_commit_is_withdrawn_during_io_errors_of_a_shared_mount(cluster):
    files, coordinator, job_id = make_decided_commit_unpublishable(cluster)
    error_count = 5
    coordinator.start(faults=",".join(["cleanup.delete=eio@1"] * error_count))
    cluster.start(1)
    cluster.wait_for_job(job_id)
    check_output(files.get_job())
    assert cluster.count_faults("cleanup.delete") == error_count


@pytest.mark.all_storages
@pytest.mark.parametrize("has_failed", [False, True], ids=["running", "failed"])
def test_skipped_duplicate_is_sorted_once_its_original_is_corrected(cluster, has_failed):
    files = DepotFiles(cluster, "raw.dat", file_count=3)
    files.write_file(9, files.records[2])
    job = files.get_job("--duplicate-files", "skip")
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(
        faults="" if has_failed else gate.make_rule("coordinator.seal_listing", 2))
    if has_failed:
        run_to_full_output(cluster, job)
        cluster.workers[0].restart()
    else:
        cluster.start(1)
        cluster.submit_job(job)
        coordinator.wait_for_fault("coordinator.seal_listing")
    files.write_file(2, make_records(len(files.records[2]), seed=99))
    job = files.get_job("--duplicate-files", "skip")
    job_id = cluster.submit_job(job)
    gate.open()
    cluster.wait_for_job(job_id)
    check_output(job)


@pytest.mark.parametrize("policies", [("skip", "keep"), ("keep", "skip"), ("keep", "refuse")],
                         ids="_then_".join)
def test_job_that_has_ranges_applies_the_new_duplicate_policy(cluster, policies):
    files = DepotFiles(cluster, "raw.dat", file_count=3)
    files.write_file(9, files.records[2])
    run_to_full_output(cluster, files.get_job("--duplicate-files", policies[0]))
    cluster.workers[0].restart()
    job = files.get_job("--duplicate-files", policies[1],
                        without=[9] if policies[1] == "skip" else [])
    if policies[1] == "refuse":
        assert cluster.run_job(job, expected_status=1)["error"]["code"] == "input_duplicate"
        check_no_output(job)
    else:
        cluster.run_job(job)
        check_output(job)


def test_late_file_that_is_then_excluded_is_named_in_the_input_list(cluster):
    files = DepotFiles(cluster, "raw.dat", file_count=3)
    finish_interrupted_job = interrupt_job(cluster, files.get_job(), has_failed=True)
    files.write_file(9)
    job = files.get_job("--exclude", files.get_path(9).rpartition("/")[2], without=[9])
    finish_interrupted_job(job)
    input_list = json.loads(cluster.storage.read_file(f"{job.output}/_inputs.json"))
    assert input_list["skipped_files"] == [{"url": files.get_url(9), "reason": "excluded"}]


def interrupt_job(cluster, job, has_failed):
    """Stops `job` before its seal, or fails it later. Returns a function that finishes a job."""
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(
        faults="" if has_failed else gate.make_rule("coordinator.seal_listing"))
    if has_failed:
        job_id = run_to_full_output(cluster, job).job_id
        cluster.workers[0].restart()
    else:
        cluster.start(1)
        job_id = cluster.submit_job(job)
        coordinator.wait_for_fault("coordinator.seal_listing")

    def finish_interrupted_job(final_job):
        assert cluster.submit_job(final_job) == job_id
        gate.open()
        cluster.wait_for_job(job_id)
        check_output(final_job)
    return finish_interrupted_job


@pytest.mark.parametrize("has_failed", [False, True], ids=["running", "failed"])
@pytest.mark.parametrize("had_header", [False, True])
def test_compressed_file_of_equal_size_gains_or_loses_its_header(cluster, has_failed, had_header):
    records = make_records(5000)

    def write_input(has_header):
        first_bytes = b"HEADER".ljust(records.shape[1]) if has_header else records[0].tobytes()
        # Level 0 makes the stored size independent of the content.
        content = gzip.compress(first_bytes + records[1:].tobytes(), 0)
        cluster.storage.write_file("input/a.gz", content)
        return Job(cluster.storage, records[has_header:], options=(
            "--ranges", 8, "--header-bytes", records.shape[1], "--header-prefix", "HEADER"))

    finish_interrupted_job = interrupt_job(cluster, write_input(had_header), has_failed)
    finish_interrupted_job(write_input(not had_header))


@pytest.mark.parametrize("has_failed", [False, True], ids=["running", "failed"])
def test_earlier_output_is_replaced_by_one_with_equal_file_sizes(cluster, has_failed):
    records = make_records(5000)

    def write_earlier_output():
        day_job = create_job(cluster.storage, records, "--ranges", 1, output="day")
        cluster.run_command("sort", "--workers", 1, *day_job.get_options())

    write_earlier_output()
    job = Job(cluster.storage, records, inputs=("day",), options=("--ranges", 8))
    finish_interrupted_job = interrupt_job(cluster, job, has_failed)
    cluster.storage.delete_directory("day")
    records[5, 60] ^= 1
    write_earlier_output()
    finish_interrupted_job(job)


@pytest.mark.all_storages
@pytest.mark.parametrize("change", ["corrected", "renamed"])
def test_file_that_changes_while_the_listing_reads_its_header_is_not_bad(cluster, change):
    files = DepotFiles(cluster, "raw.dat", file_count=2)
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("input.read"))
    cluster.start(1)
    options = ("--max-bad-files", 1, "--header-bytes", 10, "--header-prefix", "HEADER")
    client = cluster.start_process("submit", *cluster.get_coordinator_option(),
                                   *files.get_job(*options).get_options())
    coordinator.wait_for_fault("input.read")
    if change == "corrected":
        files.write_file(0, files.records[0][::-1])
    else:
        files.rename_file(0, 5)
    gate.open()
    assert client.wait_for_exit() == 0
    assert check_output(files.get_job(*options))["omitted_files"] == []
