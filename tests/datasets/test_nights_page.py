"""A week of nights on the status page, in headless Chromium."""

import pytest

from support.http_api import HttpApi
from support.nights import DAYS, Nights, make_large_scans
from support.process import wait_until
from support.status_page import start_browser

PHONE_WIDTH, PHONE_HEIGHT = 390, 660
LINE_HEIGHT = 40
TOP_ALERTS = ":is(#dataset-alerts, #refusals, #failed-jobs) .alert"


@pytest.fixture
def page():
    with start_browser() as status_page:
        yield status_page


def wait_for_states(page, states):
    """`states` are those of the first days, and the page has the newest first."""
    expected = [[day, state] for day, state in zip(DAYS, states)][::-1]
    wait_until(lambda: expected == page.driver.execute_script("""
        return [...document.querySelectorAll('#partitions tr:not(.headings)')]
          .map((row) => [row.cells[0].textContent, row.cells[1].textContent]);
    """), f"the partitions are {expected}")


def check_first_screen(page):
    page.set_viewport(PHONE_WIDTH, PHONE_HEIGHT)
    width, tops = page.driver.execute_script("""
        return [document.documentElement.scrollWidth,
          [...document.querySelectorAll(arguments[0])].map((alert) => alert.offsetTop)];
    """, TOP_ALERTS)
    assert width <= PHONE_WIDTH and max(tops) < PHONE_HEIGHT - LINE_HEIGHT


def test_week_with_a_restart_and_an_advanced_clock(cluster, page):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster, "--max-bad-files", 1)
    nights.add_files(*(f"{day}/a.dat" for day in DAYS[:6]))
    repaired = nights.deliver_file(f"{DAYS[1]}/cut.dat.gz", make_large_scans(), cut_bytes=9)
    nights.deliver_file(f"{DAYS[3]}/cut.dat.gz", cut_bytes=9)
    nights.deliver_file(f"{DAYS[5]}/a.dat.bak")
    nights.run_sync(expected_status=2)
    nights.add_files(f"{DAYS[6]}/a.dat")
    nights.run_nightly(DAYS[6], "--prepare")
    states = ["complete", "incomplete", "complete", "incomplete", "complete", "incomplete",
              "prepared"]
    page.open(api)
    wait_for_states(page, states)
    assert (f"3 incomplete partitions: {DAYS[5]} (missed), {DAYS[3]} (omitted), "
            f"{DAYS[1]} (omitted)") in page.get_text("#dataset-alerts")
    assert page.get_text("#jobs").count("1 omitted file") == 2
    check_first_screen(page)

    nights.deliver_file(f"{DAYS[1]}/cut.dat.gz", repaired)
    nights.run_sync("--partition", DAYS[1])
    cluster.sync_state_log()
    api.restart()
    page.open(api)
    states[1] = "complete"
    wait_for_states(page, states)
    assert page.get_text("#jobs").count("1 omitted file") == 1
    assert f"{DAYS[5]} was refused" in page.get_text("#refusals")
    assert "overdue" not in page.get_text("#dataset-alerts")

    api.coordinator.environment = {**cluster.environment, "RANGESORT_CLOCK_OFFSET": "50h"}
    api.restart()
    page.open(api)
    page.wait_for_text("#dataset-alerts", "overdue: the last was sorted 2 d 2 h ago")
    assert "2 d 2 h old" in page.get_text("#partitions") and page.get_text("#refusals") == ""
    wait_for_states(page, [*states[:6], "incomplete"])
    assert "a.dat.bak" in page.get_text("#partitions")
    check_first_screen(page)
    page.driver.execute_script("document.querySelector('#dataset-alerts a').click()")
    assert page.get_bounds("#partitions")["top"] < PHONE_HEIGHT / 2


def test_refusals_outlast_a_restart_and_are_counted(cluster, page):
    api = HttpApi(cluster)
    for index in range(4):
        cluster.run_client("submit", "--input", cluster.storage.get_url("absent"), "--key", "0:1",
                           "--output", cluster.storage.get_url(f"output-{index}"),
                           expected_status=2)
    nights = Nights(cluster)
    nights.deliver_file(f"{DAYS[0]}/a.dat.bak")
    nights.run_sync(expected_status=2)
    cluster.sync_state_log()
    api.restart()
    page.open(api)
    wait_for_states(page, ["incomplete"])
    assert "2 more commands refused" in page.get_text("#refusals")
    check_first_screen(page)


def test_many_bad_files_are_listed_once_and_leave_room(cluster, page):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    for index in range(10):
        records = make_large_scans()
        records[:, 28] = index
        nights.deliver_file(f"{DAYS[0]}/cut-{index}.dat.gz", records, cut_bytes=9)
    assert "\\x0a" not in nights.run_sync(expected_status=1).stderr
    page.open(api)
    page.set_viewport(PHONE_WIDTH, PHONE_HEIGHT)
    wait_for_states(page, ["incomplete"])
    alerts = page.get_text("#job-alerts")
    assert "10 bad files" in alerts and alerts.count("cut-9.dat.gz: the gzip stream") == 1
    assert "\\x0a" not in page.get_text("main")
    assert page.get_bounds("#job-alerts")["height"] < PHONE_HEIGHT * 0.6


def test_lost_worker_has_its_last_address(cluster):
    api = HttpApi(cluster)
    [worker] = cluster.start(1)
    cluster.sync_state_log()
    api.coordinator.kill()
    worker.kill()
    address = cluster.reserve_address()
    worker.command = [address if part == worker.address else part for part in worker.command]
    worker.start()
    api.restart()
    wait_until(lambda: [(status["address"], status["state"]) for status in cluster.list_workers()]
               == [(address, "alive")], "the worker has joined")
    worker.kill()
    wait_until(lambda: cluster.list_workers()[0]["state"] == "lost", "the worker is lost")
    cluster.sync_state_log()
    api.restart()
    assert [status["address"] for status in cluster.list_workers()] == [address]
