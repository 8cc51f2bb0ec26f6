"""A selection is whole partitions, and each of its consumers learns what those lack."""

import json

import pytest

import rangesort
from support.datasets import Dataset
from support.outputs import pin_urls, publish_records
from support.records import KEY, Job, make_records
from test_dataset_read import FIRST, SECOND, History

pytestmark = pytest.mark.usefixtures("storage_environment")
THIRD = "2027-03-03"


def test_job_refuses_a_glob_that_matches_only_outputs(cluster, storage):
    history = History(cluster)
    merge = Job(storage, history.late, ("sorted/*-1",), "month")
    assert "matches no partition" in cluster.run_job(merge, expected_status=2)["error"]["message"]


def test_pattern_with_two_meanings_needs_the_whole_path(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{date}/a.dat") for date in ("2027-01-31", "2027-02-01")]
    cluster.run_command("dataset", "sync", "--input", dataset.get_file_url("{date}"),
                        "--output", f"{dataset.url}/{{month}}/{{day}}", "--key", KEY, "--stable",
                        *dataset.get_cluster_options())
    assert "'01/*' or '*/01'" in dataset.run_read("--partition", "01", expected_status=2).stderr
    for pattern, part in [("01/*", parts[0]), ("*/01", parts[1]), ("02", parts[1]),
                          ("31", parts[0])]:
        dataset.check_records([part], "--partition", pattern)


@pytest.mark.all_storages
@pytest.mark.parametrize("cause", ["no output", "expired", "unlogged"])
def test_every_consumer_learns_of_an_omitted_partition(cluster, storage, cause):
    history = History(cluster)
    dataset = history.dataset
    if cause == "unlogged":
        publish_records(cluster, make_records(10), output=f"sorted/{THIRD}")
    elif cause == "expired":
        dataset.deliver_file(f"{THIRD}/a.dat")
        dataset.run_sync()
        dataset.run_command("expire", "--partition", THIRD)
    else:
        dataset.deliver_file(f"{THIRD}/a.dat", cut_bytes=1)
        assert dataset.run_sync(expected_status=None).returncode != 0
    selection = ("--partition", "2027-03-*")
    pinned_urls = pin_urls(cluster, dataset.url, *selection)
    assert pin_urls(cluster, *pinned_urls) == pinned_urls
    export = ("export", *selection, "--output", storage.get_url("export"), "--workers", 1)
    assert THIRD in dataset.run_command(*export, "--strict", expected_status=1).stderr
    assert THIRD in dataset.run_command(*export).stderr
    cluster.run_command("sort", *(part for url in pinned_urls for part in ("--input", url)),
                        "--output", storage.get_url("merge"), "--key", KEY, "--workers", 1)
    for arguments in ([dataset.url, *selection], pinned_urls, [storage.get_url("export")],
                      [storage.get_url("merge")]):
        history.check_failure([*arguments, "--strict"], 1, THIRD)
    history.check_read([*pin_urls(cluster, dataset.url, "--partition", SECOND), "--strict"],
                       [history.c])


def test_pinned_urls_keep_the_versions_of_since_and_of_the_shards(cluster, storage):
    history = History(cluster)
    root, since = history.dataset.url, history.first_version
    urls = pin_urls(cluster, root, "--since", since)
    history.check_read([*urls, "--changes", "insert"], [history.late])
    history.check_failure([*urls, "--changes", "insert", "--since", 0], 2, "contradicts")
    history.check_failure(
        [*pin_urls(cluster, root, "--partition", SECOND, "--since", since),
         *pin_urls(cluster, root, "--partition", FIRST), "--changes", "insert"],
        2, "read them separately")
    result = cluster.run_command("sort", "--input", urls[0], "--output", storage.get_url("merge"),
                                 "--key", KEY, "--workers", 1, expected_status=2)
    assert "names the changes" in result.stderr

    whole = rangesort.SortedOutput(root, as_of=history.version, shard_version=since)
    night = rangesort.SortedOutput(*rangesort.SortedOutput(
        root, partition=SECOND, shard_version=since).pinned_urls)
    night_records = set(night.read_records())
    from_key = sorted(night_records)[len(night_records) // 2][:20]
    for shard in ((index, 5) for index in range(5)):
        expected = set(whole.read_records(shard=shard)) & night_records
        assert set(night.read_records(shard=shard)) == expected
        assert set(night.read_records(shard=shard, from_key=from_key)) == {
            record for record in expected if record >= from_key}


def test_night_of_acknowledged_files_is_given_up_until_it_is_declared_empty(cluster, storage):
    history = History(cluster)
    dataset = history.dataset

    def get_state():
        status = json.loads(dataset.run_command("status", "--partition", THIRD, "--json").stdout)
        return status["partitions"][0]["state"]

    dataset.deliver_file(f"{THIRD}/a.dat", cut_bytes=1)
    assert dataset.run_sync("--max-bad-files", 1, expected_status=None).returncode != 0
    storage.delete_file(f"scans/{THIRD}/a.dat")
    dataset.run_sync(expected_status=4)
    dataset.run_command("acknowledge", "--file", storage.get_url(f"scans/{THIRD}"))
    dataset.run_sync()
    assert get_state() == "given_up"
    history.check_failure([dataset.url, "--strict"], 1, "given up", "--allow-empty")
    dataset.run_sync("--partition", THIRD, "--allow-empty")
    assert get_state() == "complete"
    history.check_read([dataset.url, "--strict"], history.parts)
