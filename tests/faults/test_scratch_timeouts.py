"""Scratch disks whose reads or writes time out."""

from support.checker import check_output
from support.gated_job import GatedJob
from support.process import wait_until
from support.records import create_job, make_records


def test_runs_that_cannot_be_opened_for_a_timeout_are_recomputed(cluster):
    gated = GatedJob(cluster)
    [faulty_worker] = gated.add_workers(1, faults="scratch.open=etimedout")
    gated.add_workers(1)
    gated.submit()
    gated.gate.open()
    status = cluster.run_client("wait", gated.job_id, "--timeout", "60s", expected_status=None)
    assert faulty_worker.count_faults("scratch.open", "etimedout") > 0
    assert status["state"] == "succeeded"
    gated.run_to_success()
    assert any("ETIMEDOUT" in event["message"] for event in gated.list_events("run_lost"))


def test_brief_timeouts_lose_no_run(cluster):
    gated = GatedJob(cluster)
    rules = ",".join(f"scratch.open=etimedout@{count}" for count in (1, 2))
    [worker] = gated.add_workers(1, faults=rules)
    gated.submit()
    gated.gate.open()
    gated.run_to_success()
    assert worker.count_faults("scratch.open", "etimedout") == 2
    assert gated.list_events("run_lost") == []


def test_brief_timeouts_of_open_runs_lose_none(cluster):
    gated = GatedJob(cluster)
    rules = ",".join(f"fetch.serve=etimedout@{count}" for count in range(20, 40))
    workers = gated.add_workers(2, faults=rules)
    status = gated.run_to_success()
    assert all(worker.count_faults("fetch.serve", "etimedout") == 20 for worker in workers)
    assert gated.list_events("run_lost") == [] and status["maps"]["reruns"] == 0


def test_job_waits_while_writes_to_its_only_scratch_time_out(cluster):
    gated = GatedJob(cluster)
    rules = ",".join(f"scratch.write=etimedout@{count}" for count in range(1, 7))
    [worker] = gated.add_workers(1, faults=rules)
    gated.submit()
    gated.gate.open()
    status = cluster.wait_for_job(gated.job_id, expected_status=None)
    assert worker.count_faults("scratch.write", "etimedout") >= 3
    assert status["state"] == "succeeded", status["error"]
    check_output(gated.job)


def test_worker_whose_writes_time_out_keeps_no_rerun_from_the_other(cluster):
    gated = GatedJob(cluster)
    [holder] = gated.add_workers(1)
    gated.run_to_gate()
    [faulty_worker] = gated.add_workers(1, faults="scratch.write=etimedout")
    holder.list_run_files()[0].unlink()
    gated.run_to_success()
    assert faulty_worker.count_faults("scratch.write", "etimedout")


def test_small_worker_replaces_a_large_one_whose_writes_time_out(cluster):
    [large_worker] = cluster.start(1, memory="256MiB", faults="scratch.write=etimedout")
    job = create_job(cluster.storage, make_records(600_000), file_count=1)
    cluster.start(1, memory="16MiB")
    status = cluster.run_job(job)
    assert large_worker.count_faults("scratch.write", "etimedout")
    assert cluster.list_events(status["job_id"], "plan_discarded")
    check_output(job)


def test_runs_are_adopted_after_timeouts_that_outlast_the_first_inventory(cluster):
    """The timeouts outlast the first inventory, and no rerun succeeds."""
    [worker] = cluster.start(1)
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    cluster.run_job(job.replace(options=("--prepare",)))
    assert len(worker.list_run_files()) == 1
    worker.terminate()
    rules = ",".join(["scratch.open=etimedout@1"] * 9)  # Each sees only what the earlier pass on.
    worker.start(faults=f"{rules},scratch.write=etimedout")
    status = cluster.run_client("wait", cluster.submit_job(job), "--timeout", "40s",
                                expected_status=None)
    assert worker.count_faults("scratch.open", "etimedout") >= 8
    assert status["state"] == "succeeded"
    check_output(job)
    assert status["maps"]["reruns"] == 0


def test_one_run_that_times_out_is_recomputed_while_the_others_are_readable(cluster):
    [worker] = cluster.start(1)
    job = create_job(cluster.storage, make_records(200_000))
    cluster.run_job(job.replace(options=("--prepare",)))
    run_paths = worker.list_run_files()
    assert len(run_paths) > 2
    worker.terminate()
    worker.command[:0] = ["strace", "--follow-forks", "--seccomp-bpf", "--daemonize",
                          "--trace=openat", f"--trace-path={run_paths[0]}",
                          "--inject=openat:error=ETIMEDOUT"]
    worker.start()
    job_id = cluster.submit_job(job)
    status = cluster.wait_for_status(job_id, lambda status: status["state"] == "succeeded"
                                     or "times out" in (status["blocked_reason"] or ""))
    assert "inventory_incomplete" in worker.read_log()
    assert status["state"] == "succeeded" and status["maps"]["reruns"] == 1
    check_output(job)


def test_run_that_exists_again_after_a_failed_open_is_kept(cluster):
    """As when its mount returns between the call and the test for an absent mount."""
    [worker] = cluster.start(1)
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    cluster.run_job(job.replace(options=("--prepare",)))
    [run_path] = worker.list_run_files()
    worker.terminate()
    trace_path = cluster.directory / "trace"
    worker.command[:0] = ["strace", "--follow-forks", "--seccomp-bpf", "--daemonize",
                          f"--output={trace_path}", f"--trace-path={run_path}", "--trace=openat",
                          "--inject=openat:error=ENOENT:when=1"]
    worker.start()
    job_id = cluster.submit_job(job)
    wait_until(lambda: trace_path.exists() and "INJECTED" in trace_path.read_text(),
               "the open fails")
    cluster.wait_for_job(job_id)
    check_output(job)
    assert "run_lost" not in worker.read_log()
