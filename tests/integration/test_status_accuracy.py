"""Progress, estimates, warnings and counters of jobs that are interrupted, in headless Chromium."""

import datetime

import pytest

from support.compressors import compress_gzip
from support.gated_job import RANGE_COUNT, GatedJob
from support.http_api import HttpApi
from support.nights import Nights
from support.process import wait_until
from support.records import create_job, make_records
from support.status_page import start_browser

DAY = "2027-03-01"
SLOW_RANGE_COUNT = 800
# With two slots, the reduce phase of SLOW_RANGE_COUNT ranges takes at least 80 s.
SLOW_REDUCE_RULE = "reduce.start=sleep:200"


@pytest.fixture
def page():
    with start_browser() as status_page:
        yield status_page


def get_remaining_seconds(status):
    if status["estimated_finish_time"] is None:
        return None
    finish_time = datetime.datetime.fromisoformat(status["estimated_finish_time"])
    return (finish_time - datetime.datetime.now(datetime.timezone.utc)).total_seconds()


def submit_small_job(cluster, name, *options):
    return cluster.submit_job(create_job(cluster.storage, make_records(100), *options,
                                         directory=f"{name}-input", output=name))


def start_late_job(cluster, api, faults=""):
    """Returns the id of a job whose warning comes from its estimate, long before its deadline."""
    job = create_job(cluster.storage, make_records(20_000), "--ranges", SLOW_RANGE_COUNT)
    cluster.start(1, faults=f"{SLOW_REDUCE_RULE},{faults}")
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["reduces"]["completed"] > 0)
    # The new coordinator's estimate is based on the slow tasks alone.
    api.coordinator.restart()
    completed_count = cluster.get_status(job_id)["reduces"]["completed"]
    cluster.wait_for_status(job_id, lambda status: (get_remaining_seconds(status) or 0) > 70
                            and status["reduces"]["completed"] > completed_count + 20)
    cluster.submit_job(job.replace(options=(*job.options, "--deadline", "60s")))
    assert cluster.get_status(job_id)["deadline_at_risk"]
    return job_id


def check_early_warning(cluster, api, page, job_id):
    assert cluster.get_status(job_id)["deadline_at_risk"]
    page.open(api, f"#{job_id}")
    page.wait_for_text("#job-alerts", "The deadline, ")


def test_read_back_advances_the_progress(cluster, page):
    api = HttpApi(cluster)
    gated = GatedJob(cluster, "verify.start", RANGE_COUNT // 2 + 1)
    first_gate = cluster.create_gate()
    [worker] = gated.add_workers(1, faults=first_gate.make_rule("verify.start"))
    gated.submit()
    worker.wait_for_fault("verify.start", "block")
    assert cluster.get_status(gated.job_id)["progress"] == pytest.approx(0.85)
    first_gate.open()
    status = gated.wait_for_status(lambda status: status["progress"] == pytest.approx(0.925))
    assert status["phase"] == "commit"
    page.open(api)
    page.wait_for_figure("Progress", r"^9[23]%\nphase commit")
    gated.run_to_success()


def test_second_read_advances_the_progress(cluster):
    gated = GatedJob(cluster, "second_read.start", 2)
    first_gate = cluster.create_gate()
    [worker] = gated.add_workers(1, faults=first_gate.make_rule("second_read.start"))
    gated.submit()
    worker.wait_for_fault("second_read.start", "block")
    initial_progress = cluster.get_status(gated.job_id)["progress"]
    first_gate.open()
    assert gated.wait_for_status(
        lambda status: status["progress"] > initial_progress)["phase"] == "map"
    gated.run_to_success()


def test_slow_read_back_puts_the_deadline_at_risk(cluster, storage):
    """The read-back takes at least 100 s, and the rest of the job far less."""
    cluster.start(1, faults="verify.start=sleep:1000")
    job = create_job(storage, make_records(20_000), "--ranges", 200)
    job_id = cluster.submit_job(job)
    status = cluster.wait_for_status(job_id, lambda status: status["progress"] > 0.862)
    assert status["phase"] == "commit" and get_remaining_seconds(status) > 60
    cluster.submit_job(job.replace(options=(*job.options, "--deadline", "40s")))
    assert cluster.get_status(job_id)["deadline_at_risk"]


def test_restarting_worker_does_not_suppress_the_deadline_warning(cluster, storage):
    job = create_job(storage, make_records(20_000), "--ranges", SLOW_RANGE_COUNT,
                     "--deadline", "40s")
    cluster.start(1, faults=SLOW_REDUCE_RULE)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["reduces"]["completed"] > 0)
    cluster.coordinators[0].restart()
    [worker] = cluster.start(1, faults=SLOW_REDUCE_RULE)
    while not (status := cluster.get_status(job_id))["deadline_at_risk"]:
        worker.restart(SLOW_REDUCE_RULE)
        cluster.wait_for_workers()
    assert (get_remaining_seconds(status) or 0) > 10


def test_queued_job_is_not_compared_with_the_outage_of_an_earlier_job(cluster, storage):
    """The earlier job waits until its deadline, and the later one has that long."""
    cluster.start_coordinator()
    job = create_job(storage, make_records(2000), "--ranges", 8)
    earlier_id = cluster.submit_job(job.replace(options=(*job.options, "--deadline", "12s")))
    cluster.wait_for_status(earlier_id, lambda status: status["deadline_at_risk"])
    gate = cluster.create_gate()
    cluster.start(1, faults=f"{SLOW_REDUCE_RULE},{gate.make_rule('verify.start', 9)}")
    cluster.wait_for_job(earlier_id)
    running_id = cluster.submit_job(job.replace(output="running"))
    cluster.wait_for_status(running_id, get_remaining_seconds)
    queued_id = cluster.submit_job(job.replace(output="queued", options=("--deadline", "11s")))
    status = cluster.get_status(queued_id)
    assert status["state"] == "queued" and not status["deadline_at_risk"]


def test_suspended_job_keeps_its_deadline_warning(cluster, page):
    api = HttpApi(cluster)
    gate = cluster.create_gate()
    job_id = start_late_job(cluster, api, gate.make_rule("verify.start"))
    submit_small_job(cluster, "urgent", "--priority", 1)
    cluster.wait_for_status(job_id, lambda status: status["state"] == "queued")
    check_early_warning(cluster, api, page, job_id)


def test_blocked_job_keeps_its_deadline_warning_after_a_restart(cluster, page):
    api = HttpApi(cluster)
    job_id = start_late_job(cluster, api)
    cluster.workers[0].kill()
    cluster.wait_for_status(job_id, lambda status: status["blocked_reason"])
    cluster.sync_state_log()
    api.coordinator.restart()
    assert cluster.get_status(job_id)["blocked_reason"]
    check_early_warning(cluster, api, page, job_id)


def test_job_that_is_blocked_from_its_start_is_compared_with_an_earlier_one(cluster, storage, page):
    api = HttpApi(cluster)
    [worker] = cluster.start(1, faults="reduce.start=sleep:500")
    job = create_job(storage, make_records(20_000), "--ranges", 24)
    cluster.run_job(job)
    worker.kill()
    late_id = cluster.submit_job(job.replace(output="late", options=("--deadline", "3s")))
    check_early_warning(cluster, api, page, late_id)
    cluster.run_client("cancel", late_id)
    relaxed_id = cluster.submit_job(job.replace(output="relaxed", options=("--deadline", "4h")))
    assert not cluster.get_status(relaxed_id)["deadline_at_risk"]


def test_work_that_a_restarted_coordinator_adopts_is_no_speed(cluster, storage, page):
    """Eight of 300 ranges end during the restart. One worker then needs 29 s for the others."""
    api = HttpApi(cluster)
    gated = GatedJob(cluster, "reduce.done", 1,
                     create_job(storage, make_records(20_000), "--ranges", 300))
    gated.add_workers(3, faults=cluster.create_gate().make_rule("reduce.start", 3))
    gated.add_workers(1, faults=f"{SLOW_REDUCE_RULE}@3+")
    gated.run_to_gate()
    for worker in cluster.workers:
        worker.pause()
    api.coordinator.restart()
    page.open(api)
    page.wait_for_text("#job-alerts", "Blocked: ")
    gated.gate.open()
    for worker in cluster.workers:
        worker.resume()
    estimates = []

    def has_own_progress(status):
        estimates.append(get_remaining_seconds(status))
        return status["reduces"]["completed"] >= 40

    gated.wait_for_status(has_own_progress)
    assert estimates[-1] and min(filter(None, estimates)) > 10, estimates
    page.wait_for_figure("Finish", " left")


@pytest.mark.parametrize("state", ["prepared", "failed", "queued"])
def test_job_that_does_not_run_counts_a_lost_worker(cluster, storage, page, state):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(10_000))
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults="output.create=enospc" if state == "failed"
                             else gate.make_rule("reduce.start"))
    job_id = cluster.submit_job(job.replace(options=("--prepare",) * (state == "prepared")))
    if state == "queued":
        worker.wait_for_fault("reduce.start")
        submit_small_job(cluster, "urgent", "--priority", 1)
    waiting_id = submit_small_job(cluster, "waiting") if state == "queued" else None
    cluster.wait_for_status(job_id, lambda status: status["state"] == state)
    worker.destroy()
    wait_until(lambda: cluster.get_worker_status(worker)["state"] == "lost", "the worker is lost")

    assert cluster.get_status(job_id)["workers"]["lost"] == 1
    assert len(cluster.list_events(job_id, "worker_lost")) == 1
    assert not waiting_id or cluster.get_status(waiting_id)["workers"]["lost"] == 0
    page.open(api, f"#{job_id}")
    page.wait_for_figure("Workers lost", "^1\n")
    cluster.start(1)
    status = cluster.run_job(job)
    assert (status["job_id"], status["workers"]["lost"]) == (job_id, 1)


def test_cancellation_of_a_failed_job_keeps_its_elapsed_time(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1, faults="output.create=enospc")
    failed = cluster.run_job(create_job(storage, make_records(1000)), expected_status=1)
    page.open(api)
    elapsed_text = page.wait_for_figure("Elapsed", r"\S.*")[0]
    cancelled = cluster.run_client("cancel", failed["job_id"])
    assert cancelled["elapsed_seconds"] == failed["elapsed_seconds"]
    page.wait_for_text("#job-state", "cancelled")
    assert page.get_figure("Elapsed").splitlines()[0] == elapsed_text


def test_range_that_ends_after_a_suspension_is_shown_as_completed(cluster, page):
    api = HttpApi(cluster)
    gated = GatedJob(cluster, "reduce.done", 1)
    verify_gate = cluster.create_gate()
    gated.add_workers(1, faults=verify_gate.make_rule("verify.start"))
    gated.run_to_gate()
    submit_small_job(cluster, "urgent", "--priority", 1)
    gated.wait_for_events("job_suspended")
    gated.gate.open()
    status = gated.wait_for_status(lambda status: status["reduces"]["completed"] == 2)
    assert status["state"] == "queued"
    timeline = api.get_json(f"/api/jobs/{gated.job_id}/details")["timeline"]
    assert [entry["outcome"] for entry in timeline if entry["kind"] == "reduce"] == [
        "completed"] * 2
    page.open(api, f"#{gated.job_id}")
    page.wait_for_text("#timeline-legend", "reduce 2")


def test_page_shows_the_job_that_ended_last(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1)
    job = create_job(storage, make_records(1000), "--max-bad-files", 1)
    cluster.run_job(job.replace(options=(*job.options, "--prepare")))
    cluster.wait_for_job(submit_small_job(cluster, "other"))
    storage.write_file("input/cut.dat", bytes(150))
    job_id = cluster.run_job(job)["job_id"]
    page.open(api)
    page.wait_for_text("#job-state", "succeeded")
    assert page.get_text("#job-id") == job_id
    assert "1 omitted file" in page.get_text("#job-alerts")


def test_advice_for_an_omitted_file_names_the_status_of_its_dataset(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster, "--max-bad-files", 1)
    nights.add_files(f"{DAY}/a.dat")
    content = compress_gzip(make_records(1000, seed=99).tobytes())
    storage.write_file(f"scans/{DAY}/cut.dat.gz", content[:-100])
    nights.run_nightly(DAY, expected_status=4)
    job_id = cluster.run_client("status")["jobs"][0]["job_id"]
    nights.add_files(f"{DAY}/late.dat")
    nights.run_nightly(DAY, expected_status=4)
    assert nights.list_outputs() == [DAY, f"{DAY}-late-1"]
    page.open(api, f"#{job_id}")
    page.wait_for_text("#job-links", "Late files: job")
    assert "dataset status" in page.get_text("#job-alerts .advice")
    assert "cut.dat.gz" in nights.run_command("status", expected_status=None).stdout.decode()

    storage.write_file(f"scans/{DAY}/cut.dat.gz", content)
    nights.run_nightly(DAY)
    assert "cut.dat.gz" not in nights.run_command("status").stdout.decode()
