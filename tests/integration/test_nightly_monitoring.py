"""What the metrics and the status page show of nightly commands, whose messages nobody reads."""

import json

import pytest

from support.http_api import HttpApi
from support.nightly import Nights
from support.status_page import start_browser

DAYS = ["2027-03-01", "2027-03-02", "2027-03-03"]


@pytest.fixture
def api(cluster):
    created = HttpApi(cluster)
    cluster.start(1)
    return created


def test_omitted_file_is_reported_although_a_newer_job_exists(cluster, storage, api):
    nights = Nights(cluster, "--max-bad-files", 1)
    for day in DAYS:
        nights.deliver_file(day, "a.dat")
    storage.write_file(f"scans/{DAYS[1]}/cut.dat", bytes(99))
    clean_id = json.loads(nights.sort_day(DAYS[0]).stdout)["job_id"]
    job_id = json.loads(nights.sort_day(DAYS[1], expected_status=4).stdout)["job_id"]
    nights.sort_day(DAYS[2], "--prepare")
    metrics = api.get_metrics()
    assert metrics.get(f"rangesort_job_omitted_files {job_id}") == 1
    assert f"rangesort_job_omitted_files {clean_id}" not in metrics


def test_refused_night_is_shown_until_its_command_is_accepted(cluster, storage, api):
    nights = Nights(cluster)
    nights.deliver_file(DAYS[1], "a.dat")
    path = f"scans/{DAYS[1]}/<b>a.dat.bak"
    storage.write_file(path, bytes(100))
    nights.sort_day(DAYS[1], "--prepare", expected_status=2)
    assert not api.get_metrics().get("rangesort_refused_outputs")

    nights.sort_day(DAYS[1], expected_status=2)
    nights.deliver_file(DAYS[0], "a.dat")
    nights.sort_day(DAYS[0])
    assert api.get_metrics().get("rangesort_refused_outputs") == 1
    with start_browser() as page:
        page.open(api)
        page.wait_for_text("#refusals", f"sorted/{DAYS[1]} was refused")
        assert path in page.get_text("#refusals")

    # A check that finds no late file, or an archived input, is no refusal.
    storage.delete_file(path)
    storage.delete_directory(f"scans/{DAYS[0]}")
    for _ in range(2):
        nights.sort_day(DAYS[1])
    assert api.get_json("/api/status")["refusals"] == []

    nights.deliver_file(DAYS[1], "a.dat")
    nights.deliver_file(DAYS[2], "a.dat")
    nights.sort_day(DAYS[2], expected_status=4)
    [refusal] = api.get_json("/api/status")["refusals"]
    assert refusal["output"] == storage.get_url(f"sorted/{DAYS[1]}")
    assert "has changed" in refusal["message"]
