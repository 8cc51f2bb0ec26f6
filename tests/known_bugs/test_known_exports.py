"""Open bugs of exports and compactions."""

import pytest

from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug


def get_export_options(dataset):
    return ("--output", dataset.storage.get_url("month"), *dataset.get_cluster_options())


@mark_known_bug(405)
@pytest.mark.parametrize("subcommand", ["export", "compact"])
def test_output_with_a_long_record_and_a_retraction_is_merged(cluster, storage, subcommand):
    cluster.start(1, memory="96MiB")
    dataset = Dataset(cluster)
    content = b"k,v\n1," + b"x" * 200_000 + b"\n"
    storage.write_file("scans/day/a.csv", b"k,v\n2,y\n")
    storage.write_file("scans/day/b.csv", content)
    cluster.run_command("dataset", "sync", "--input", dataset.get_file_url("{partition}"),
                        "--output", dataset.url, "--key", "k", *dataset.get_cluster_options())
    dataset.withdraw_file("day/a.csv")
    options = (get_export_options(dataset) if subcommand == "export"
               else dataset.get_cluster_options())
    result = dataset.run_command(subcommand, *options, expected_status=None)
    assert dataset.run_read().stdout == content
    assert result.returncode == 0 or "131072 bytes" in result.stderr, result.stderr
    with expect_bug():
        assert result.returncode == 0, result.stderr


@mark_known_bug(406)
def test_finished_export_is_repeated_after_a_vacuum(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    for name in "ab":
        dataset.deliver_file(f"day/{name}.dat")
        dataset.run_sync()
    dataset.run_command("export", *get_export_options(dataset))
    dataset.run_command("compact", *dataset.get_cluster_options())
    dataset.run_command("vacuum", "--retention", "0s")
    assert dataset.list_outputs() == ["day-revision-1"]
    result = dataset.run_command("export", *get_export_options(dataset), expected_status=None)
    assert result.returncode == 0 or "vacuumed" in result.stderr, result.stderr
    with expect_bug():
        assert result.returncode == 0, result.stderr
