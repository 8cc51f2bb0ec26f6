"""Exit status 0 means that the output at the command's URL answers that command."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.checker import check_no_output, check_output
from support.commits import pause_leader_in_publication
from support.depot_files import DepotFiles
from support.gated_job import GatedJob, run_to_full_output
from support.inputs import InputTree
from support.nightly import run_nightly
from support.nights import Nights
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy
from support.storage import MinioServer, S3Storage


def get_sort_arguments(job):
    return ["sort", *job.get_options(), "--workers", 1, "--memory", job.storage.worker_memory,
            "--json"]


def start_blocked_sort(cluster, job, point):
    gate = cluster.create_gate()
    process = cluster.start_process(*get_sort_arguments(job), faults=gate.make_rule(point))
    wait_until(lambda: any(f"fault injected point={point}" in path.read_text()
                           for path in cluster.directory.parent.glob("*/.rangesort-*/logs/*")),
               f"the sort reaches point={point}")
    return process, gate


@pytest.mark.parametrize("point", ["reduce.start", "coordinator.late_files"])
@pytest.mark.parametrize("change", ["deleted", "replaced"])
def test_interrupted_sort_resumes_on_the_present_input(cluster, change, point):
    tree = InputTree(cluster)
    paths = ["input/a.dat", "input/b.dat"]
    tree.write_files(*paths)
    process, gate = start_blocked_sort(cluster, tree.create_job(["input"]), point)
    process.send_signal(signal.SIGINT)
    assert process.wait_for_exit() == 3
    gate.open()
    if change == "deleted":
        cluster.storage.delete_file(paths.pop())
    else:
        tree.write_files(paths[1])
    job = tree.create_job(["input"], paths=paths)
    # The resumed job has the time to publish before its coordinator admits the command.
    result = cluster.run_command(*get_sort_arguments(job), expected_status=None, environment={
        "RANGESORT_FAULTS": "coordinator.after_inspection=sleep:500"})
    check_output(job)
    assert result.returncode == 0
    assert json.loads(result.stdout)["removed_sources"] == (
        [tree.get_url("input/b.dat")] if change == "deleted" else [])


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_sorts_to_one_url_on_two_stores_are_separate(cluster, storage, tmp_path):
    (tmp_path / "minio").mkdir()
    other_storage = S3Storage(cluster.enter_context(MinioServer(tmp_path / "minio")).start())
    other_storage.bucket = storage.bucket
    other_storage.client.create_bucket(Bucket=storage.bucket)
    job = create_job(storage, make_records(1000))
    other_job = create_job(other_storage, make_records(1000))
    first, gate = start_blocked_sort(cluster, job, "reduce.start")
    cluster.environment = {**cluster.environment, **other_storage.environment}
    second = cluster.start_process(*get_sort_arguments(other_job))
    second.wait_for_log("attached")
    gate.open()
    assert (first.wait_for_exit(), second.wait_for_exit()) == (0, 0)
    assert other_storage.list_files("output") != []
    check_output(job)
    check_output(other_job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_interrupted_sort_resumes_through_another_name_of_its_store(cluster, storage, minio_server):
    job = create_job(storage, make_records(1000))
    process, _ = start_blocked_sort(cluster, job, "reduce.start")
    assert process.terminate() == 3
    insert_s3_proxy(cluster, minio_server)
    result = cluster.run_command(*get_sort_arguments(job))
    assert json.loads(result.stdout)["job_id"] == json.loads(
        process.stdout_path.read_text())["job_id"]
    check_output(job)


@pytest.mark.parametrize("change", ["none", "input", "max_bad_files", "record_count"])
def test_waiting_submit_succeeds_only_for_its_own_request(cluster, change):
    tree = InputTree(cluster)
    tree.write_files("monday/a.dat", "monday/b.dat.gz", "tuesday/a.dat", record_count=5000)
    content = cluster.storage.read_file("monday/b.dat.gz")
    cluster.storage.write_file("monday/b.dat.gz", content[:-7])
    job = tree.create_job(["monday"], options=("--expect-records", 10_000))
    coordinator = cluster.start_coordinator()
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    client.wait_for_log("no worker is available")
    client.pause()
    coordinator.restart()  # No reply to the client's last request can show the failure.
    [status] = cluster.run_client("status")["jobs"]
    cluster.start(1)
    cluster.wait_for_job(status["job_id"], expected_status=1)
    if change == "none":
        cluster.storage.write_file("monday/b.dat.gz", content)
    elif change == "record_count":
        cluster.storage.delete_file("monday/b.dat.gz")
    cluster.run_job({"none": job, "record_count": job.replace(options=()),
                     "input": tree.create_job(["tuesday"]),
                     "max_bad_files": job.replace(options=("--max-bad-files", 1))}[change])
    client.resume()
    assert client.wait_for_exit() == (0 if change == "none" else 1)
    assert ("another command" in client.read_log()) == (change != "none")


@pytest.mark.parametrize("options", [("--max-bad-files", 1), ("--include", "*.dat")],
                         ids=lambda options: options[0])
def test_command_does_not_attach_to_a_job_that_accepts_more(cluster, options):
    cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(100))
    job_id = cluster.submit_job(job.replace(options=options))
    error = cluster.run_client("submit", "--detach", *job.get_options(), expected_status=2)["error"]
    assert job_id in error["message"] and options[0] in error["message"]
    assert cluster.submit_job(job.replace(options=options)) == job_id

    cluster.run_client("cancel", job_id)
    assert cluster.submit_job(job) == cluster.submit_job(job.replace(options=options))


def test_job_with_allow_empty_leaves_the_refusal_of_an_empty_input_as_it_is(cluster, storage):
    cluster.start_coordinator()
    cluster.submit_job(create_job(storage, make_records(10), directory="other", output="first"))
    job = create_job(storage, make_records(0), file_count=1)  # It is queued behind that job.
    job_id = cluster.submit_job(job.replace(options=("--allow-empty",)))
    error = cluster.run_client("submit", "--detach", *job.get_options(), expected_status=2)["error"]
    assert error["reason"] == "no_records"
    storage.write_file("input/new.dat", make_records(10).tobytes())
    assert cluster.submit_job(job) == job_id


@pytest.mark.parametrize("name", ["truncated.dat", "upload.dat.part"])
def test_repeated_command_keeps_a_late_bad_file_in_the_status(cluster, storage, name):
    storage.write_file("input/omitted.dat", b"x" * 150)
    gated_job = GatedJob(cluster, job=create_job(storage, make_records(1000), "--ranges", 8,
                                                 "--max-bad-files", 2))
    gated_job.add_workers(1)
    gated_job.run_to_gate()
    storage.write_file(f"input/{name}", make_records(10, seed=7).tobytes()[:-7])
    expected_urls = [storage.get_url(f"input/{name}")]
    assert gated_job.run_to_success()["late_files"] == expected_urls
    assert cluster.run_job(gated_job.job)["late_files"] == expected_urls


def test_command_for_a_moved_output_reports_its_own_url(cluster, storage):
    cluster.start(1)
    job = create_job(storage, make_records(100))
    job_id = cluster.run_job(job)["job_id"]
    (storage.root / "output").rename(storage.root / "moved")
    cluster.run_job(create_job(storage, make_records(100, seed=7), directory="other"))
    status = cluster.run_job(job.replace(output="moved"))
    assert (status["job_id"], status["output"]) == (job_id, storage.get_url("moved"))


@pytest.mark.parametrize("cause", ["corrected", "no_ranges"])
def test_continued_job_that_keeps_no_range_takes_a_new_file(cluster, cause):
    files = DepotFiles(cluster, "raw.dat", file_count=2)
    if cause == "corrected":
        run_to_full_output(cluster, files.get_job())
        files.write_file(1, make_records(len(files.records[1]), seed=99))
    else:
        cluster.start(1, faults="output.create=enospc")
        assert cluster.run_job(files.get_job(), expected_status=1)["phase"] == "reduce"
    cluster.workers[0].restart()
    files.write_file(2)
    assert cluster.run_job(files.get_job())["late_files"] == []
    check_output(files.get_job())


@pytest.mark.parametrize("name", ["raw.dat", "gzip.gz"])
@pytest.mark.parametrize("change", ["repaired", "none", "resent", "deleted"])
def test_continued_job_gives_up_its_ranges_only_for_a_repaired_file(cluster, name, change):
    files = DepotFiles(cluster, name, file_count=3)
    files.truncate_file(1)
    failed = cluster.get_status(
        run_to_full_output(cluster, files.get_job("--max-bad-files", 1)).job_id)
    cluster.workers[0].restart()
    if change in ("repaired", "resent"):
        files.write_file(1)
    if change == "resent":
        files.truncate_file(1)
    if change == "deleted":
        files.delete_file(1)
    files.write_file(3)
    is_repaired = change == "repaired"
    job = files.get_job("--max-bad-files", 1, without=[] if is_repaired else [1, 3])
    status = cluster.run_job(job)
    manifest = check_output(job)
    assert status["reduces"]["attempts"] - failed["reduces"]["attempts"] == (
        files.range_count - (0 if is_repaired else failed["reduces"]["completed"]))
    assert is_repaired or status["reduces"]["reruns"] == 0
    for document in (status, manifest):
        assert document["late_files"] == ([] if is_repaired else [files.get_url(3)])
        assert [entry["url"] for entry in document["omitted_files"]] == (
            [files.get_url(1)] if change in ("none", "resent") else [])


@pytest.mark.parametrize("is_cut", [False, True])
def test_job_checks_the_record_count_of_a_command_that_attaches(cluster, is_cut):
    cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(2000), file_count=1)
    job_id = cluster.submit_job(job)
    assert cluster.submit_job(job.replace(options=("--expect-records", 2000))) == job_id
    cluster.storage.write_file("input/scans-000000.dat",
                               job.records[:1300 if is_cut else 2000].tobytes())
    cluster.start(1)
    cluster.wait_for_job(job_id, expected_status=1 if is_cut else 0)
    (check_no_output if is_cut else check_output)(job)


@pytest.mark.parametrize("change", ["header", "compression"])
def test_nightly_repeat_with_corrected_options_sorts_the_omitted_file(cluster, change):
    cluster.start(1)
    nights, day = Nights(cluster, "--max-bad-files", 1), "2027-03-01"
    nights.add_files(f"{day}/a.dat")
    records = nights.add_files(f"{day}/b.dat", header=b"HDR".ljust(64))
    nights.run_nightly(day, expected_status=4)
    if change == "header":
        options = ("--header-bytes", 64, "--header-prefix", "HDR")
    else:
        options = ("--compression", "zstd")
        cluster.storage.write_file(f"scans/{day}/b.dat", records.tobytes())
    run_nightly(cluster, nights.make_nightly_job(day).replace(key="0:20"), expected_status=2)
    nights.run_nightly(day, *options)
    assert nights.list_outputs() == [day, f"{day}-late-1"]
    nights.check_expected_files()


# `submit --detach` for a job that can only publish an earlier decision.


@pytest.mark.parametrize("change", ["none", "late_file", "deleted_file"])
def test_detached_command_succeeds_only_if_the_decided_commit_has_its_input(cluster, storage,
                                                                            change):
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    storage.write_file("output/README", b"written by another program")
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    storage.delete_file("output/README")
    leader.kill()
    if change == "deleted_file":
        storage.delete_file("input/scans-000001.dat")
    elif change == "late_file":
        storage.write_file("input/late.dat", make_records(10, seed=7).tobytes())
    cluster.start(1)
    result = cluster.run_command("submit", "--detach", *cluster.get_coordinator_option(),
                                 *job.get_options(), expected_status=None)
    assert (result.returncode, result.stdout.decode()) == (
        (1, "") if change == "deleted_file" else (0, f"{job_id}\n")), result.stderr
    cluster.wait_for_job(job_id)
    check_output(job)


def test_paused_client_does_not_submit_a_cancelled_job_that_has_left_the_history(cluster):
    coordinator = cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(10))
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    client.wait_for_log("no worker is available")
    client.pause()
    coordinator.restart()  # No reply to the client's last request can show the cancellation.
    [status] = cluster.run_client("status")["jobs"]
    cluster.run_client("cancel", status["job_id"])

    def add_ended_job(index):
        cluster.run_client("cancel", cluster.submit_job(job.replace(output=f"other-{index}")))
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(add_ended_job, range(1001)))
    cluster.run_client("status", status["job_id"], expected_status=2)
    cluster.start(1)
    client.resume()
    assert client.wait_for_exit() == 1
    assert "has left the coordinator's history" in client.read_log()
    check_no_output(job)
