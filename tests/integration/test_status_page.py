"""The built-in status page, in headless Chromium."""

import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from support.gated_job import RANGE_COUNT, GatedJob
from support.http_api import HttpApi
from support.process import wait_until
from support.records import create_job, make_records

CHROMIUM_ARGUMENTS = [
    "--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,1000",
    "--disable-background-networking", "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]

COUNT_PIXELS_SCRIPT = """
const canvas = document.getElementById(arguments[0]);
const color = parseInt(getColor(arguments[1]).trim().slice(1) + 'ff', 16);
const image = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
const pixels = new DataView(image.data.buffer);
let count = 0;
for (let offset = 0; offset < pixels.byteLength; offset += 4) {
  count += pixels.getUint32(offset) === color;
}
return count;
"""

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


class StatusPage:
    """Queries run as scripts, because each refresh of the page replaces its elements."""

    def __init__(self, driver):
        self.driver = driver

    def open(self, api):
        self.driver.get(f"http://operator:{api.token}@{api.address}/")

    def evaluate_on_element(self, selector, expression):
        return self.driver.execute_script(
            f"return document.querySelector(arguments[0])?.{expression}", selector)

    def get_text(self, selector):
        is_visible = self.evaluate_on_element(selector, "checkVisibility()")
        return self.evaluate_on_element(selector, "innerText") if is_visible else ""

    def wait_for_text(self, selector, expected_text):
        wait_until(lambda: expected_text in self.get_text(selector),
                   f"selector={selector} shows text={expected_text}")

    def count_elements(self, selector):
        return len(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def count_pixels(self, canvas_id, color_name):
        return self.driver.execute_script(COUNT_PIXELS_SCRIPT, canvas_id, color_name)

    def take_console_errors(self):
        return [entry for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]


@pytest.fixture
def page():
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not on PATH; ./test.sh installs it"
    options = webdriver.ChromeOptions()
    options.ignore_local_proxy_environment_variables()
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(driver_path), options=options) as driver:
        yield StatusPage(driver)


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


def test_page_selects_jobs_and_reports_coordinator_outage(cluster, storage, page):
    api = HttpApi(cluster)
    job = create_job(storage, make_records(1000), "--deadline", "1ms")
    first_job_id = cluster.submit_job(job)
    second_job_id = cluster.submit_job(job.replace(output="second", options=()))
    page.open(api)
    page.wait_for_text("#job-alerts", "no worker is available")
    page.wait_for_text("#job-alerts", "is at risk")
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
