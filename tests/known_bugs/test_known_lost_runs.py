"""Open bugs in which a loss costs more than the lost work."""

from support.checker import check_output
from support.compressors import compress_gzip, compress_zstd, make_compressible_records
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import Job, create_job, make_random_records, make_records

KEY = "0:10"


def create_stream_job(storage, name, compress):
    records = make_compressible_records(480_000)
    storage.write_file(f"input/{name}", compress(records.tobytes()))
    return Job(storage, records)


def prepare_job(cluster, job):
    return cluster.run_job(job.replace(options=(*job.options, "--prepare")))["job_id"]


@mark_known_bug(686)
def test_stream_advances_although_no_worker_lives_to_its_end(cluster, storage):
    job = create_stream_job(storage, "a.gz", compress_gzip).replace(
        options=("--run-storage", storage.get_url("runs")))
    [worker] = cluster.start(1, faults="map.checkpoint=sleep:0")
    cluster.run_job(job.replace(output="reference"))
    checkpoint_count = worker.count_faults("map.checkpoint")
    assert checkpoint_count >= 8
    worker.terminate()
    job_id = cluster.submit_job(job)

    def get_state():
        return cluster.get_status(job_id)["state"]

    for _ in range(4):
        worker.start(f"map.checkpoint=kill@{checkpoint_count * 3 // 4}")
        wait_until(lambda: not worker.is_running() or get_state() not in ("queued", "running"),
                   "the worker or the job ends")
        worker.kill()
    assert worker.count_faults("map.checkpoint", "kill") > 0
    with expect_bug():
        assert get_state() == "succeeded"


@mark_known_bug(688)
def test_failed_job_keeps_its_runs_while_another_needs_the_scratch(cluster, storage):
    [worker] = cluster.start(1, "--scratch-limit", "30MB", memory="32MiB",
                             faults="output.create=enospc")
    failing_job, other_job = (
        create_job(storage, make_random_records(200_000, seed=seed), key=KEY,
                   directory=f"input-{seed}", output=f"output-{seed}") for seed in (1, 2))
    failed_id = cluster.run_job(failing_job, expected_status=1)["job_id"]
    worker.restart()
    cluster.run_job(other_job, expected_status=None)
    with expect_bug():
        assert cluster.list_events(failed_id, "runs_evicted") == []


@mark_known_bug(690)
def test_lost_run_of_one_zstd_frame_costs_less_than_its_file(cluster, storage):
    job = create_stream_job(storage, "a.zst", compress_zstd)
    [worker] = cluster.start(1)
    prepare_job(cluster, job)
    worker.terminate()
    run_paths = worker.list_run_files()
    assert len(run_paths) >= 8
    min(run_paths, key=lambda path: path.stat().st_mtime_ns).unlink()
    worker.start()
    status = cluster.run_job(job)
    check_output(job)
    assert status["reexecuted_bytes"] > 0
    with expect_bug():
        assert status["reexecuted_bytes"] < job.records.size / 2


@mark_known_bug(693)
def test_run_is_kept_if_its_directory_vanishes_for_moments(cluster, storage):
    """It is absent for the open and for each test of the run, but not for that of its mount."""
    [worker] = cluster.start(1)
    job = create_job(storage, make_records(1000), file_count=1)
    prepare_job(cluster, job)
    [run_path] = worker.list_run_files()
    worker.terminate()
    trace_path = cluster.directory / "trace"
    worker.command[:0] = ["strace", "--follow-forks", "--seccomp-bpf", "--daemonize",
                          f"--output={trace_path}", f"--trace-path={run_path}",
                          "--trace=openat,access", "--inject=openat:error=ENOENT:when=1",
                          "--inject=access:error=ENOENT"]
    worker.start()
    cluster.run_job(job)
    check_output(job)
    wait_until(lambda: "INJECTED" in trace_path.read_text(), "the trace has the failed open")
    with expect_bug():
        assert "run_lost" not in worker.read_log()
