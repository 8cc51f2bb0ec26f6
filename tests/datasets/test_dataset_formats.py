"""A sync publishes nothing that would make a read of the root fail, or return a record twice."""

import pytest

from support.datasets import Dataset
from support.nights import DAYS
from support.records import KEY

DAY, NEXT_DAY = DAYS[:2]
OTHER_KEY = ("--key", "20:8")


def run_sync(dataset, *options, **arguments):
    return dataset.cluster.run_command(
        "dataset", "sync", *dataset.get_cluster_options(), "--output", dataset.url,
        "--input", dataset.get_file_url("{partition}"), *options, **arguments)


def test_partition_with_another_key_is_refused(nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    records = nights.deliver_file(f"{NEXT_DAY}/a.dat")
    assert "no read could merge" in run_sync(nights, *OTHER_KEY, expected_status=2).stderr
    assert NEXT_DAY in nights.check_expected_files()
    nights.expected_files[f"{NEXT_DAY}/a.dat"] = records
    nights.run_sync()
    nights.check_complete()


@pytest.mark.parametrize("has_other_partition", [False, True])
def test_rebuild_takes_another_key_only_for_the_whole_series(nights, has_other_partition):
    nights.sort_new_files(f"{DAY}/a.dat", *[f"{NEXT_DAY}/a.dat"] * has_other_partition)
    nights.delete_output(DAY)
    run_sync(nights, *OTHER_KEY, "--partition", DAY, "--rebuild", DAY,
             expected_status=2 if has_other_partition else 0)
    assert (DAY in nights.list_outputs()) != has_other_partition
    if has_other_partition:
        nights.run_sync("--rebuild", DAY)
        nights.check_complete()


@pytest.mark.parametrize("partition", ["d1", "d2"], ids=["same", "next"])
def test_withdrawn_file_fixes_no_columns(cluster, partition):
    cluster.start(1)
    dataset = Dataset(cluster)
    cluster.storage.write_file("scans/d1/totals.csv", b"parcel,total,day\n1,9,x\n")
    run_sync(dataset, "--key", "parcel")
    content = b"parcel,depot\n1,north\n2,south\n"
    cluster.storage.write_file(f"scans/{partition}/a.csv", content)
    run_sync(dataset, "--key", "parcel", expected_status=2 if partition == "d2" else 4)
    dataset.withdraw_file("d1/totals.csv")
    run_sync(dataset, "--key", "parcel")
    assert dataset.run_read("--strict").stdout == content
    export_url = cluster.storage.get_url("export")
    dataset.run_command("export", "--output", export_url, *dataset.get_cluster_options())
    assert cluster.run_command("read", export_url).stdout == content


@pytest.mark.all_storages
@pytest.mark.parametrize("step", ["--exclude", "--duplicate-files"])
def test_sorted_output_among_late_files_waits_for_a_step(nights, storage, step):
    nights.sort_new_files(f"{DAY}/a.dat")
    records = nights.deliver_file("_other/a.dat")
    nights.cluster.run_client("submit", "--input", nights.get_file_url("_other/a.dat"),
                              "--output", nights.get_file_url(f"{DAY}/export"), "--key", KEY)
    assert "is a sorted output" in nights.run_sync(expected_status=4).stderr
    assert nights.get_file_url(f"{DAY}/export") in nights.check_expected_files()
    nights.run_sync(step, "export" if step == "--exclude" else "keep")
    if step == "--duplicate-files":
        nights.expected_files["export"] = records
    nights.run_sync()
    nights.check_complete()
