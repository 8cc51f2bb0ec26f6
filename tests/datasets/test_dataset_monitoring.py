"""What a dataset lacks, in the coordinator's metrics and on its status page."""

import time

import pytest

from support.datasets import Dataset
from support.http_api import HttpApi
from support.process import wait_until
from support.status_page import start_browser

FIRST, SECOND = "2027-03-01", "2027-03-02"


def wait_for_metrics(api, dataset, **expected):
    def has_expected_values():
        metrics = api.get_metrics()
        return all(metrics.get(f"rangesort_dataset_{name} {dataset.url}") == value
                   for name, value in expected.items())

    wait_until(has_expected_values, f"the dataset's metrics are {expected}")


def sort_first_night(cluster, **arguments):
    api = HttpApi(cluster)
    cluster.start(1)
    dataset = Dataset(cluster, **arguments)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    return api, dataset, records


@pytest.mark.all_storages
def test_changed_file_is_reported_after_a_restart_until_it_is_restored(cluster):
    api, dataset, records = sort_first_night(cluster, root='sorted "1"')
    wait_for_metrics(api, dataset, up=1, pending_files=0, incomplete_partitions=0)
    dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync(expected_status=4)
    api.restart()
    wait_for_metrics(api, dataset, pending_files=1, incomplete_partitions=1)
    dataset.deliver_file(f"{FIRST}/a.dat", records)
    dataset.run_sync()
    wait_for_metrics(api, dataset, pending_files=0, incomplete_partitions=0)
    dataset.delete_output(SECOND)
    wait_for_metrics(api, dataset, incomplete_partitions=1)
    dataset.storage.delete_file(f"{dataset.root}/_dataset/log/{1:020}.json")
    wait_for_metrics(api, dataset, up=0)


def test_only_a_new_partition_counts_as_the_expected_one(cluster):
    api, dataset, _ = sort_first_night(cluster)
    wait_for_metrics(api, dataset, expected_interval_seconds=24 * 3600)
    name = f"rangesort_dataset_last_partition_timestamp_seconds {dataset.url}"
    first_time = api.get_metrics()[name]
    assert 0 < first_time <= time.time()
    dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{FIRST}/late.dat")
    dataset.run_sync("--changed-files", "replace")
    dataset.run_sync("--expected-interval", "1h")
    wait_for_metrics(api, dataset, expected_interval_seconds=3600,
                     last_partition_timestamp_seconds=first_time)
    dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync()
    wait_until(lambda: api.get_metrics()[name] > first_time, "the timestamp advances")


def test_page_names_the_partition_that_lacks_a_file(cluster):
    api, dataset, _ = sort_first_night(cluster)
    records = dataset.deliver_file(f"{FIRST}/<b>cut.dat", cut_bytes=1)
    dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync(expected_status=4)
    with start_browser() as page:
        page.open(api)
        page.wait_for_text("#dataset-alerts", f"1 incomplete partition: {FIRST} (omitted)")
        assert "<b>cut.dat" in page.get_text("#partitions")
        rows = [page.get_text(f"#partitions tr:nth-child({row})") for row in (2, 3)]
        assert [row.split()[:2] for row in rows] == [[SECOND, "complete"], [FIRST, "incomplete"]]
        dataset.deliver_file(f"{FIRST}/<b>cut.dat", records)
        dataset.run_sync()
        page.wait_for_text("#partitions tr:nth-child(3)", "1,000")
        assert page.count_elements("#dataset-alerts p, #partitions .incomplete") == 0
        assert page.take_console_errors() == []


def test_damage_that_verify_finds_is_reported_until_it_is_repaired(cluster):
    api, dataset, _ = sort_first_night(cluster)
    [path] = [path for path in dataset.storage.list_files(f"{dataset.root}/{FIRST}")
              if "/part-" in path]
    content = dataset.storage.read_file(path)
    dataset.storage.delete_file(path)
    dataset.storage.write_file(path, content[:-1] + bytes([content[-1] ^ 1]))
    cluster.run_command("verify", dataset.url, expected_status=1)
    wait_for_metrics(api, dataset, incomplete_partitions=1)
    dataset.run_sync("--verify-bytes", 0, expected_status=1)
    dataset.storage.write_file(path, content)
    dataset.run_sync("--verify-bytes", 0)
    wait_for_metrics(api, dataset, incomplete_partitions=0, version=dataset.get_version())


def test_partition_whose_job_has_failed_is_not_shown_as_sorting(cluster):
    api, dataset, _ = sort_first_night(cluster)
    cluster.workers[0].restart(faults="output.write=enospc")
    dataset.deliver_file(f"{FIRST}/late.dat")
    dataset.run_sync(expected_status=1)
    wait_for_metrics(api, dataset, incomplete_partitions=1, pending_files=1)


@pytest.mark.parametrize("path", [f"{FIRST}/late.dat", f"{SECOND}/a.dat"])
def test_files_are_pending_if_no_coordinator_answers(cluster, path):
    api, dataset, _ = sort_first_night(cluster)
    api.coordinator.kill()
    dataset.deliver_file(path)
    dataset.run_sync("--connect-timeout", "100ms", expected_status=3)
    api.restart()
    wait_for_metrics(api, dataset, incomplete_partitions=1)
    dataset.run_sync()
    wait_for_metrics(api, dataset, incomplete_partitions=0)


def test_series_that_is_due_first_decides_until_it_expires(cluster):
    api, dataset, _ = sort_first_night(cluster)
    wait_for_metrics(api, dataset, expected_interval_seconds=24 * 3600)
    name = f"rangesort_dataset_last_partition_timestamp_seconds {dataset.url}"
    first_time = api.get_metrics()[name]
    other = Dataset(cluster, root="sorted/weekly-{date}", input_directory="weekly")
    other.deliver_file(f"{SECOND}/a.dat")
    other.run_sync("--expected-interval", "168h")
    wait_for_metrics(api, dataset, version=dataset.get_version(),
                     expected_interval_seconds=24 * 3600,
                     last_partition_timestamp_seconds=first_time)
    dataset.run_command("expire", "--partition", FIRST)
    wait_for_metrics(api, dataset, expected_interval_seconds=168 * 3600)
    assert api.get_metrics()[name] > first_time
