"""Open bugs of the metrics and of the status page."""

import re
import time

import pytest

from support.datasets import Dataset
from support.http_api import HttpApi
from support.known_bug import expect_bug, mark_known_bug
from support.nights import DAYS
from support.process import wait_until
from support.status_page import start_browser

PHONE_VIEWPORT = (390, 660)


@pytest.fixture
def page():
    with start_browser() as status_page:
        yield status_page


def start_cluster(cluster):
    api = HttpApi(cluster)
    cluster.start(1)
    return api


def sort_first_night(cluster, root="sorted"):
    dataset = Dataset(cluster, root=root, input_directory=f"scans-{root}")
    dataset.deliver_file(f"{DAYS[0]}/a.dat")
    dataset.run_sync()
    return dataset


def wait_for_current_metrics(api, dataset):
    name, version = f"rangesort_dataset_version {dataset.url}", dataset.get_version()
    return wait_until(lambda: (metrics := api.get_metrics()).get(name) == version and metrics,
                      f"the metrics have version={version}")


@mark_known_bug(970)
def test_current_series_does_not_hide_an_overdue_one(cluster, storage):
    api = start_cluster(cluster)
    dataset = Dataset(cluster)

    def sync_series(name, day):
        """Returns the oldest timestamp, on which RangesortPartitionOverdue fires."""
        dataset.deliver_file(f"{name}/{day}/a.dat")
        cluster.run_command("dataset", "sync", *cluster.get_coordinator_option(), "--key", "0:20",
                            "--input", dataset.get_file_url(f"{name}/{{date}}"),
                            "--output", f"{dataset.url}/{name}-{{date}}")
        return min(value for key, value in wait_for_current_metrics(api, dataset).items()
                   if key.startswith("rangesort_dataset_last_partition_timestamp_seconds"))

    first_time = sync_series("north", DAYS[0])
    # The timestamp may have whole seconds.
    wait_until(lambda: time.time() > first_time + 1, "the next second begins")
    second_time = sync_series("south", DAYS[1])
    with expect_bug():
        assert second_time == first_time


@mark_known_bug(746)
def test_dataset_whose_sync_needs_no_job_has_metrics(cluster):
    dataset = sort_first_night(cluster)
    api = start_cluster(cluster)
    dataset.run_sync()
    metrics = wait_for_current_metrics(api, sort_first_night(cluster, "later"))
    with expect_bug():
        assert f"rangesort_dataset_up {dataset.url}" in metrics


@mark_known_bug(747)
def test_deleted_dataset_raises_no_alert(cluster, storage):
    api = start_cluster(cluster)
    dataset = sort_first_night(cluster)
    wait_for_current_metrics(api, dataset)
    storage.delete_directory(dataset.root)
    name = f"rangesort_dataset_up {dataset.url}"
    metrics = wait_until(lambda: (metrics := api.get_metrics()).get(name) != 1 and metrics,
                         "the deletion is noticed")
    with expect_bug():
        assert name not in metrics


@mark_known_bug(757)
def test_page_shows_the_count_of_rejected_records(cluster, storage, page):
    api = start_cluster(cluster)
    storage.write_file("a.csv", b"id\n" + b"1\n" * 5000 + b"x\n" * 1234)
    status = cluster.run_client("submit", "--input", storage.get_url("a.csv"), "--key", "id:int",
                                "--output", storage.get_url("output"), "--max-bad-records", 2000,
                                expected_status=None)
    assert status["rejected_record_count"] == 1234
    page.open(api)
    page.wait_for_text("#events", "job_succeeded")
    with expect_bug():
        assert re.search(r"1,234(?![\d,])", page.get_text("main"))


@mark_known_bug(758)
def test_refusal_is_complete_at_the_width_of_a_phone(cluster, storage, page):
    api = HttpApi(cluster)
    cluster.run_client("submit", "--input", storage.get_url("absent-" * 30), "--key", "0:1",
                       "--output", storage.get_url("output"), expected_status=2)
    page.set_viewport(*PHONE_VIEWPORT)
    page.open(api)
    page.wait_for_text("#refusals", "was refused")
    content_height, visible_height = (page.evaluate_on_element("#refusals .alert", name)
                                      for name in ("scrollHeight", "clientHeight"))
    with expect_bug():
        assert content_height <= visible_height


@mark_known_bug(759)
def test_alert_links_to_its_own_dataset(cluster, page):
    api = start_cluster(cluster)
    for root in ("first", "second"):
        dataset = sort_first_night(cluster, root)
    dataset.deliver_file(f"{DAYS[0]}/cut.dat", cut_bytes=1)
    dataset.run_sync(expected_status=4)
    page.set_viewport(PHONE_VIEWPORT[0], 200)
    page.open(api)
    page.wait_for_text("#dataset-alerts", dataset.url)
    wait_until(lambda: page.count_elements("#partitions section") == 2, "both datasets are shown")
    assert dataset.url in page.get_text("#partitions section:last-child")
    first_top, second_top = page.driver.execute_script("""
        document.querySelector('#dataset-alerts a').click();
        return [...document.querySelectorAll('#partitions section')]
          .map((section) => section.getBoundingClientRect().top);
    """)
    with expect_bug():
        assert abs(second_top) < abs(first_top)
