"""The built-in status page, in headless Chromium."""

import datetime
import re

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from support.compressors import compress_gzip, create_compressed_job, make_compressible_records
from support.gated_job import RANGE_COUNT, GatedJob
from support.http_api import HttpApi
from support.process import wait_until
from support.records import create_job, make_records
from support.status_page import start_browser

# Replaces the only worker in each API response by 1,000 copies, of which w0777 is lost.
COPY_WORKER_SCRIPT = """
const fetchOriginal = fetchJson;
const copyEntry = (entry, lostFields) => Array.from({length: 1000}, (_, index) => ({
  ...entry, worker_id: `w${String(index).padStart(4, '0')}`, ...(index === 777 && lostFields)}));
fetchJson = async (path) => {
  const body = await fetchOriginal(path);
  body.workers &&= copyEntry(body.workers[0], {state: 'lost'});
  body.timeline &&= body.timeline.flatMap((entry) => copyEntry(entry, {outcome: 'lost'}));
  return body;
};
"""

PHONE_VIEWPORT = (390, 600)


@pytest.fixture
def page():
    with start_browser() as status_page:
        yield status_page


def test_page_follows_job_through_worker_loss(cluster, page):
    api = HttpApi(cluster)
    gated = GatedJob(cluster)
    gated.job = gated.job.replace(options=(*gated.job.options, "--deadline", "4h"))
    workers = gated.add_workers(3)
    page.open(api)
    page.wait_for_text("#empty", "No jobs yet")

    gated.run_to_gate()
    page.wait_for_text("#job-figures", "phase reduce")
    assert page.get_text("#job-state") == "running"
    assert page.count_pixels("timeline", "map") > 0
    assert page.count_pixels("timeline", "bad") == 0

    lost_worker_id = cluster.get_worker_status(workers[1])["worker_id"]
    workers[1].destroy()
    status = gated.run_to_success()

    page.wait_for_text("#job-state", "succeeded")
    assert "100%" in page.get_text("#job-figures") and "early" in page.get_text("#job-figures")
    assert page.get_text("#workers tr:nth-child(2)").split()[:2] == [lost_worker_id, "lost"]
    # The page requests the details separately from the status.
    page.wait_for_text("#events", "job_succeeded")
    assert f"rerun {status['maps']['reruns']}" in page.get_text("#timeline-legend")
    for color_name in ["reduce", "rerun", "bad"]:
        assert page.count_pixels("timeline", color_name) > 0, color_name
    assert page.get_text("#range-caption").startswith(f"{RANGE_COUNT} × 1.0 MB")
    assert page.count_pixels("ranges", "reduce") > 0
    assert lost_worker_id in page.get_text("#events")
    assert page.take_console_errors() == []
    requested_hosts = page.driver.execute_script(
        "return performance.getEntriesByType('resource').map(({name}) => new URL(name).host)")
    assert set(requested_hosts) == {api.address}


def test_html_in_file_names_stays_text(cluster, storage, page):
    name = "<img src=x><b>café &amp; \"x\""
    api = HttpApi(cluster)
    job = create_job(storage, make_records(1000), directory=f"in{name}", output=f"out{name}")
    job_id = cluster.submit_job(job)
    storage.write_file(f"in{name}/late{name}.dat", make_records(1).tobytes())
    cluster.submit_job(job)
    storage.delete_file(f"in{name}/scans-000000.dat")
    cluster.start(1)
    cluster.wait_for_job(job_id, expected_status=1)

    page.open(api)

    page.wait_for_text("#job-state", "failed")
    assert page.get_text("#job-output") == storage.get_url(job.output)
    assert f"in{name}/scans-000000.dat" in page.get_text("#job-alerts .bad")
    assert f"late{name}.dat" in page.get_text("#job-alerts .warning")
    assert name in page.get_text("#events") and name in page.get_text("#jobs")
    assert page.count_elements("img, b") == 0
    assert page.take_console_errors() == []


def test_line_feed_in_a_file_name_starts_no_line_in_an_alert(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(1000))
    cluster.start(1)
    cluster.run_job(job)
    storage.write_file("input/a\nNext step: b\u202e.dat", make_records(1, seed=2).tobytes())
    cluster.run_job(job)
    page.open(api)
    page.wait_for_text("#job-alerts .warning", "Next step: b")
    lines = page.get_text("#job-alerts .warning").splitlines()
    assert len(lines) == 2 and "input/a\\x0aNext step: b\\xe2\\x80\\xae.dat" in lines[1]


def test_page_selects_jobs_and_reports_coordinator_outage(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(1000), "--deadline", "1ms")
    first_job_id = cluster.submit_job(job)
    second_job_id = cluster.submit_job(job.replace(output="second", options=()))
    page.open(api)
    page.wait_for_text("#job-alerts", "no worker is available")
    page.wait_for_text("#job-alerts", "was missed")
    assert page.get_text("#job-id") == first_job_id

    page.evaluate_on_element(f"#jobs a[href='#{second_job_id}']", "click()")
    page.wait_for_text("#job-id", second_job_id)
    assert page.get_text("#job-state") == "queued"

    api.coordinator.kill()
    page.wait_for_text("#connection-alert", "out of date")
    api.coordinator.start()
    wait_until(lambda: not page.get_text("#connection-alert"), "the page reconnects")


def test_page_reports_unwritable_state_log_without_any_job(cluster, page):
    api = HttpApi(cluster, faults="coordinator.lease=enospc")
    page.open(api)
    page.wait_for_text("#state-alert", "No space left on device")


def test_lost_worker_is_visible_among_1000(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1)
    cluster.run_job(create_job(storage, make_records(100_000)))
    page.open(api)

    page.driver.execute_script(COPY_WORKER_SCRIPT)

    page.wait_for_text("#worker-caption", "1 lost, 999 alive")
    page.wait_for_text("#timeline-caption", "on 1,000 workers")
    assert page.count_elements("#worker-grid i") == 1000
    assert page.get_text("#workers tr:nth-child(2)").split()[:2] == ["w0777", "lost"]
    assert page.count_pixels("timeline", "bad") > 1000
    assert page.evaluate_on_element("#timeline", "clientHeight") < 600
    assert page.evaluate_on_element("html", "scrollHeight") < 2500
    assert page.evaluate_on_element("html", "scrollWidth") <= 1280

    page.driver.find_element(By.ID, "worker-filter").send_keys("w077")
    page.wait_for_text("#timeline-caption", "on 10 workers")
    assert page.get_text("#worker-caption") == "1 lost, 9 alive"


def open_finished_job(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1)
    job_id = cluster.run_job(create_job(storage, make_records(1000)))["job_id"]
    page.open(api)
    page.wait_for_text("#events", "job_succeeded")
    return api, job_id


def submit_failing_job(cluster, storage):
    """Returns the id of a job that fails once there is a worker."""
    job_id = cluster.submit_job(create_job(storage, make_records(1000), directory="deleted",
                                           output="failed"))
    storage.delete_file("deleted/scans-000000.dat")
    return job_id


@pytest.mark.parametrize("fault, expected_reason", [("kill", "does not answer"),
                                                    ("pause", "has not answered yet")])
def test_age_of_stale_data_is_visible_on_a_scrolled_page(cluster, storage, page, fault,
                                                         expected_reason):
    page.set_viewport(*PHONE_VIEWPORT)
    api, _ = open_finished_job(cluster, storage, page)
    page.driver.execute_script("scrollTo(0, document.body.scrollHeight)")
    assert page.driver.execute_script("return scrollY") > PHONE_VIEWPORT[1] / 2

    getattr(api.coordinator, fault)()

    # For a paused coordinator, this text is shown only until the request times out.
    page.wait_for_text("#connection-alert", expected_reason)
    assert page.get_bounds("#connection-alert")["top"] == 0
    first_text = page.get_text("#connection-alert")
    assert re.search(r"out of date by \d+ s", first_text)
    wait_until(lambda: page.get_text("#connection-alert") != first_text, "the age increases")


def test_one_slow_response_does_not_delay_later_refreshes(cluster, storage, page):
    open_finished_job(cluster, storage, page)
    page.driver.execute_script("""
        const setTimeoutOriginal = setTimeout;
        window.delaysMs = [];
        window.setTimeout = (callback, delayMs) => {
          if (window.hasResponded) delaysMs.push(delayMs);
          return setTimeoutOriginal(callback, delayMs);
        };""")
    page.edit_responses("""async (body) => {
        if (!body.workers || window.hasResponded) return;
        await new Promise((resolve) => { window.releaseResponse = resolve; });
        window.hasResponded = true;
    }""")
    page.wait_for_text("#connection-alert", "out of date")

    page.driver.execute_script("releaseResponse()")

    wait_until(lambda: not page.get_text("#connection-alert"), "the warning disappears")
    assert page.driver.execute_script("return delaysMs[0]") <= 3000


def test_slow_details_are_reported_and_do_not_stop_the_status(cluster, storage, page):
    open_finished_job(cluster, storage, page)
    page.edit_responses("(body) => body.timeline && new Promise(() => {})")
    page.wait_for_text("#details-alert", "events are out of date by")
    page.wait_for_refresh()


def test_rejected_token_is_not_reported_as_an_outage(cluster, storage, page):
    api, _ = open_finished_job(cluster, storage, page)
    (cluster.directory / "token-0").write_text("another-token-of-valid-length")
    api.coordinator.restart()
    page.wait_for_text("#connection-alert", "rejects the token")
    assert "does not answer" not in page.get_text("#connection-alert")
    assert "rejects the token" in page.driver.execute_script(
        "return fetchJson('api/status').catch((error) => error.message)")


@pytest.mark.parametrize("width", [390, 768, 1280])
def test_messages_and_problems_are_readable_at_any_width(cluster, storage, page, width):
    page.set_viewport(width, 800)
    open_finished_job(cluster, storage, page)
    page.edit_responses("""(body) => body.workers?.forEach((worker) => {
        worker.problem = 'its scratch disk fails: ' + '/long/path'.repeat(12);
    })""")
    page.wait_for_text("#workers", "its scratch disk fails")

    for table_id in ("events", "workers"):
        bounds = page.get_bounds(f"#{table_id} tr:nth-child(2) td:last-child")
        assert bounds["width"] >= 230 and bounds["right"] <= width, table_id
    assert page.evaluate_on_element("html", "scrollWidth") <= width


def test_error_of_a_failed_job_is_shown_beside_a_later_job(cluster, storage, page):
    api = HttpApi(cluster)
    failed_job_id = submit_failing_job(cluster, storage)
    gated_job = GatedJob(cluster)
    gated_job.submit()
    gated_job.add_workers(1)
    error = cluster.wait_for_job(failed_job_id, expected_status=1)["error"]

    page.open(api)

    page.wait_for_text("#job-id", gated_job.job_id)
    assert error["message"] in page.get_text("#failed-jobs")
    assert error["message"] in page.get_text("#jobs")
    page.driver.find_element(By.CSS_SELECTOR, "#failed-jobs a").click()
    page.wait_for_text("#job-id", failed_job_id)
    assert page.get_text("#failed-jobs") == ""


def test_unknown_job_id_shows_no_other_job(cluster, storage, page):
    api, job_id = open_finished_job(cluster, storage, page)
    page.open(api, "#0123abcd")
    page.wait_for_text("#selection-alert", "Job 0123abcd is unknown")
    assert page.get_text("#job") == page.get_text("#events") == ""

    page.driver.find_element(By.CSS_SELECTOR, "#selection-alert a").click()
    page.wait_for_text("#job-id", job_id)


@pytest.mark.parametrize("selector", ["#job-id", "#events td:last-child", "#workers td",
                                      "#jobs td:nth-child(7)", "#job-figures dd"])
def test_selection_survives_a_refresh(cluster, storage, page, selector):
    open_finished_job(cluster, storage, page)
    page.driver.execute_script("""
        const text = document.querySelector(arguments[0]).firstChild;
        getSelection().setBaseAndExtent(text, 0, text, text.length);""", selector)
    selected_text = page.driver.execute_script("return getSelection().toString()")
    assert selected_text

    # New rows appear before the selected ones, and the selected worker moves to the end.
    page.edit_responses("""(body) => {
        body.events?.push({time: '2030-01-01T00:00:00Z', type: 'added', message: 'added'});
        body.jobs?.unshift({...body.jobs[0], job_id: 'added'});
        body.workers?.push({...body.workers[0], worker_id: 'added', state: 'lost'});
    }""")
    for table_id in ("events", "jobs", "workers"):
        page.wait_for_text(f"#{table_id}", "added")
    page.wait_for_refresh()

    assert page.driver.execute_script("return getSelection().toString()") == selected_text


def test_focus_and_a_click_survive_a_refresh(cluster, storage, page):
    _, job_id = open_finished_job(cluster, storage, page)
    link = page.driver.find_element(By.CSS_SELECTOR, "#jobs a")
    page.driver.execute_script("arguments[0].scrollIntoView()", link)
    ActionChains(page.driver).click_and_hold(link).perform()
    page.wait_for_refresh()
    assert page.driver.switch_to.active_element == link

    ActionChains(page.driver).release().perform()
    assert page.driver.execute_script("return location.hash") == f"#{job_id}"


def test_worker_with_a_problem_is_not_shown_as_healthy(cluster, storage, page):
    open_finished_job(cluster, storage, page)
    get_color = "computedStyleMap().get('color').toString()"
    healthy_color = page.evaluate_on_element("#workers .badge", get_color)
    page.edit_responses("(body) => body.workers?.forEach((worker) => worker.problem = 'full')")
    page.wait_for_text("#workers", "full")
    assert page.evaluate_on_element("#workers .badge", get_color) != healthy_color
    assert page.get_text("#worker-caption") == "1 degraded"


def test_deadline_is_at_risk_only_until_it_passes(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.submit_job(create_job(storage, make_records(1000), "--deadline", "1ms"))
    page.open(api)
    page.wait_for_text("#job-alerts", "was missed")
    assert "missed" in page.get_text("#job-figures")

    page.edit_responses("(body) => body.jobs && (body.jobs[0].deadline = '2999-01-01T00:00:00Z')")
    page.wait_for_text("#job-alerts", "is at risk")


def test_shortened_lists_give_their_count(cluster, storage, page):
    open_finished_job(cluster, storage, page)
    page.edit_responses("""(body) => {
        const repeat = (entry, length) => Array.from({length}, () => structuredClone(entry));
        body.events &&= repeat(body.events[0], 1234);
        body.jobs &&= repeat({...body.jobs[0], late_files: repeat('late.dat', 25)}, 300);
    }""")
    page.wait_for_text("#events-card", "the newest 200 of 1,234")
    page.wait_for_text("#jobs-card", "the newest 200 of 300")
    assert "and 15 more" in page.get_text("#job-alerts")


def test_cancelled_job_keeps_its_progress(cluster, page):
    api = HttpApi(cluster)
    gated_job = GatedJob(cluster)
    gated_job.add_workers(1)
    gated_job.run_to_gate()
    cluster.run_client("cancel", gated_job.job_id)
    gated_job.gate.open()
    status = cluster.wait_for_job(gated_job.job_id, expected_status=1)
    assert status["cleaned_up"] and status["maps"]["completed"] == status["maps"]["total"]

    page.open(api)

    page.wait_for_text("#job-state", "cancelled")
    assert 40 <= int(re.match(r"(\d+)%", page.get_text("#job-figures dd"))[1]) < 100


def test_compressed_sizes_are_shown_from_submission_on(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_compressed_job(storage, make_compressible_records(100_000), ["gzip.gz"] * 2,
                                "--compression", "zstd")
    job_id = cluster.submit_job(job)
    stored_bytes = sum(len(storage.read_file(path)) for path in storage.list_files("input"))
    status = cluster.get_status(job_id)
    assert status["is_size_estimated"] and status["stored_input_bytes"] == stored_bytes
    stored_size = f"{stored_bytes / 1e6:.1f} MB"
    page.open(api)
    page.wait_for_figure("Input", rf"{stored_size}\sstored")

    cluster.start(1)
    status = cluster.wait_for_job(job_id)

    output_bytes = sum(len(storage.read_file(path)) for path in storage.list_files("output")
                       if "part-" in path)
    assert not status["is_size_estimated"] and status["stored_output_bytes"] == output_bytes
    page.wait_for_text("#job-state", "succeeded")
    assert page.get_figure("Input") == f"10.0 MB\nuncompressed, {stored_size} stored"
    assert page.get_figure("Output") == f"{output_bytes / 1e6:.1f} MB\nstored"


def test_failed_job_on_compressed_input_has_a_size_and_a_next_step(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(1000))
    storage.write_file("input/cut.gz", compress_gzip(make_records(50_000, seed=3).tobytes())[:-100])
    cluster.start(1)
    cluster.run_job(job, expected_status=1)
    page.open(api)
    page.wait_for_text("#job-state", "failed")
    assert re.search(r"\d MB\sstored", page.get_figure("Input"))
    assert re.search(r"\d MB", page.get_text("#jobs"))
    assert page.get_text("#job-alerts .advice").startswith("Next step: ")


def test_lost_workers_stay_listed_after_a_coordinator_restart(cluster, page):
    api = HttpApi(cluster)
    gated = GatedJob(cluster)
    workers = gated.add_workers(3)
    worker_ids = [cluster.get_worker_status(worker)["worker_id"] for worker in workers]
    gated.run_to_gate()
    workers[0].destroy()
    gated.wait_for_events("worker_lost")
    cluster.sync_state_log()
    api.coordinator.kill()
    workers[1].destroy()
    api.coordinator.start()
    gated.run_to_success()

    page.open(api)

    page.wait_for_text("#worker-caption", "2 lost")
    for index in (0, 1):
        assert re.search(rf"{worker_ids[index]}\s+lost\s+{workers[index].address}",
                         page.get_text("#workers"))
    page.wait_for_text("#events", "coordinator_started")
    assert not re.search("worker_joined|runs_adopted", page.get_text("#events"))
    assert "1 coordinator restart" in page.get_figure("Workers lost")
    page.driver.find_element(By.ID, "event-filter").send_keys("WORKER_LOST")
    page.wait_for_text("#event-caption", "2, newest first; the filter hides")
    assert page.count_elements("#events tr") == 3


def test_summary_counts_a_coordinator_restart_as_a_failure(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(1)
    gated.run_to_gate()
    cluster.coordinators[0].restart()
    gated.run_to_success()
    summary = cluster.run_command("status", *cluster.get_coordinator_option(), gated.job_id).stdout
    assert re.search(rb"failures .*coordinator restarts 1\n", summary)


def test_worker_that_is_lost_before_the_plan_has_an_event(cluster, storage, page):
    api = HttpApi(cluster)
    [worker] = cluster.start(1)
    worker_id = cluster.get_worker_status(worker)["worker_id"]
    # No job is planned for a draining worker, and a suspect one is not told to exit.
    worker.pause()
    wait_until(lambda: cluster.get_worker_status(worker)["state"] == "suspect", "it is suspect")
    cluster.run_client("drain", worker_id)
    job_id = cluster.submit_job(create_job(storage, make_records(1000)))
    worker.kill()
    page.open(api)
    page.wait_for_text("#events", f"worker_lost\tworker_id={worker_id}")
    assert cluster.get_status(job_id)["phase"] == "plan"


def get_remaining_seconds(status):
    if status["estimated_finish_time"] is None:
        return 0
    finish_time = datetime.datetime.fromisoformat(status["estimated_finish_time"])
    return (finish_time - datetime.datetime.now(datetime.timezone.utc)).total_seconds()


def test_deadline_warning_covers_blocked_and_queued_jobs(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(20_000), "--ranges", 200)
    [worker] = cluster.start(1, faults="reduce.start=sleep:1000")
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["reduces"]["completed"] > 0)
    # The new coordinator's estimate is based on the slow tasks alone, which take 100 s.
    api.coordinator.restart()
    cluster.wait_for_status(job_id, lambda status: get_remaining_seconds(status) > 60)
    page.open(api)
    worker.kill()
    page.wait_for_text("#job-alerts", "Blocked: ")

    urgent_job = job.replace(options=(*job.options, "--deadline", "40s"))
    cluster.submit_job(urgent_job)
    queued_job_id = cluster.submit_job(urgent_job.replace(output="queued"))
    relaxed_job_id = cluster.submit_job(job.replace(output="relaxed", options=("--deadline", "4h")))

    page.wait_for_text("#job-alerts", "is at risk")
    assert page.get_figure("Finish").strip() == "no estimate"
    page.open(api, f"#{queued_job_id}")
    page.wait_for_text("#job-id", queued_job_id)
    assert "is at risk" in page.get_text("#job-alerts")
    assert "--priority" in page.get_text("#job-alerts .advice")
    assert not cluster.get_status(relaxed_job_id)["deadline_at_risk"]


def test_resumable_job_can_still_meet_its_deadline(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1, faults="output.write=enospc")
    cluster.run_job(create_job(storage, make_records(1000), "--deadline", "4h"), expected_status=1)
    page.open(api)
    page.wait_for_figure("Deadline", "^in 3 h 5")
    assert "finished work is kept" in page.get_text("#job-alerts .advice")


def test_stalled_job_has_no_speed_and_its_phase_time_grows(cluster, page):
    api = HttpApi(cluster)
    gated = GatedJob(cluster, "query.start", 1)
    [worker] = gated.add_workers(1)
    gated.submit()
    worker.wait_for_fault("query.start", "block")
    page.open(api)

    page.wait_for_figure("Progress", "phase rebalance")
    page.wait_for_figure("Finish", r"^\d\d:\d\d:\d\d UTC\n.* left")
    first_times = page.get_phase_times()
    page.wait_for_refresh()
    times = page.get_phase_times()
    assert [phase for phase in times if times[phase] != first_times[phase]] == ["rebalance"]
    page.wait_for_figure("Elapsed", r"\n0 B/s now")

    phase_seconds = gated.run_to_success()["phase_seconds"]
    assert phase_seconds["rebalance"] >= float(times["rebalance"].removesuffix(" s")) - 0.1


def test_job_list_shows_problems_of_succeeded_jobs(cluster, storage, page):
    api = HttpApi(cluster)
    gated = GatedJob(cluster)
    gated.job = gated.job.replace(options=(*gated.job.options, "--deadline", "1ms"))
    gated.add_workers(1)
    gated.run_to_gate()
    storage.write_file("input/late.dat", make_records(10, seed=5).tobytes())
    path = "input/scans-000001.dat"
    storage.write_file(path, storage.read_file(path) + bytes(100))
    gated.run_to_success()

    page.open(api)

    page.wait_for_text("#jobs", "deadline missed; 1 late file; 1 changed file")
    assert storage.get_url(path) in page.get_text("#job-alerts [data-key=changed_files]")
    advice = page.get_text("#job-alerts .advice")
    for expected_text in ("this output and the missing files", "whole input", "add workers"):
        assert expected_text in advice


def test_omitted_file_is_listed_once_with_its_cause(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1)
    job = create_job(storage, make_records(1000), "--max-bad-files", 1)
    storage.write_file("input/cut.dat", bytes(150))
    cluster.run_job(job)
    page.open(api)
    page.wait_for_text("#jobs", "1 omitted file")
    alerts = page.get_text("#job-alerts")
    assert alerts.count("cut.dat") == 1 and "not a multiple" in alerts
    assert "Next step: repair the omitted files" in alerts


def test_bad_and_removed_files_are_listed(cluster, storage, page):
    open_finished_job(cluster, storage, page)
    page.edit_responses("""(body) => body.jobs && Object.assign(body.jobs[0], {
        bad_files: [{url: 'a.gz', message: 'truncated'}], removed_sources: ['c.dat']})""")
    page.wait_for_text("#jobs", "1 bad file; 1 removed file")
    for expected_text in ("a.gz: truncated", "c.dat"):
        assert expected_text in page.get_text("#job-alerts")


def test_older_job_is_dated_marked_and_linked(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(1000))
    replaced_job_id = cluster.submit_job(job)
    cluster.run_client("cancel", replaced_job_id)
    cluster.start(1)
    successor = cluster.run_job(job)
    current_job_id = cluster.run_job(job.replace(output="output-late-1"))["job_id"]
    page.open(api)
    page.wait_for_text("#events", "job_succeeded")
    assert page.get_text("#job-links") == ""
    ActionChains(page.driver).move_to_element(page.driver.find_element(By.ID, "timeline")).perform()
    page.wait_for_text("#timeline-selection", "Worker ")
    ActionChains(page.driver).move_to_element(page.driver.find_element(By.TAG_NAME, "h1")).perform()

    page.evaluate_on_element(f"#jobs a[href='#{replaced_job_id}']", "click()")
    page.wait_for_text("#job-links", f"Replaced by job {successor['job_id']}")
    page.driver.find_element(By.CSS_SELECTOR, "#job-links a").click()

    page.wait_for_text("#job-id", successor["job_id"])
    page.wait_for_text("#timeline-selection", "Point at a task")
    assert successor["submit_time"][:10] in page.get_text("#job-date")
    assert page.get_text("#jobs [aria-current] a") == successor["job_id"]
    assert f"Late files: job {current_job_id}" in page.get_text("#job-links")
    page.driver.find_element(By.LINK_TEXT, "Show the current job").click()
    page.wait_for_text("#job-id", current_job_id)


def test_prepared_job_is_neither_a_success_nor_late(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.start(1)
    job = create_job(storage, make_records(1000), "--prepare", "--deadline", "1ms")
    job_id = cluster.run_job(job)["job_id"]
    assert cluster.wait_for_job(job_id, expected_status=1)["state"] == "prepared"
    assert api.get_metrics()[f"rangesort_job_prepared {job_id}"] == 1
    page.open(api)
    page.wait_for_text("#job-state", "prepared")
    assert page.get_text("#job-alerts") == (
        "Next step: run the same command without --prepare to finish.")
