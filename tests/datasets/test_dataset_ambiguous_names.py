"""A name that stands for several files or partitions never removes or repeats records."""

import pytest

from support.nights import DAYS
from support.pending_files import list_pending_files
from support.records import KEY

FIRST, SECOND = DAYS[:2]


@pytest.mark.all_storages
def test_file_name_that_is_also_a_glob_withdraws_no_other_file(nights):
    nights.add_files(f"{FIRST}/a[1].dat", f"{FIRST}/a1.dat")
    nights.run_sync()
    result = nights.withdraw_file(f"{FIRST}/a[1].dat", expected_status=2)
    assert "both a name and a pattern" in result.stderr
    nights.check_complete()
    nights.withdraw_file(f"{FIRST}/a[[]1].dat")
    del nights.expected_files[f"{FIRST}/a[1].dat"]
    nights.check_complete()


@pytest.mark.parametrize("glob", ["d[1]", "/"])
def test_partition_name_that_is_also_a_glob_expires_no_other_partition(nights, glob):
    nights.add_files("d[1]/a.dat")
    nights.run_sync()
    nights.archive_input("d[1]")
    nights.add_files("d1/a.dat")
    nights.run_sync()
    nights.run_command("expire", "--partition", glob, expected_status=2)
    nights.run_read("--partition", glob, expected_status=2)
    nights.check_complete()


@pytest.mark.all_storages
def test_name_that_is_reused_every_night_is_withdrawn_from_one_partition(nights):
    parts = []
    for day in (FIRST, SECOND):
        parts.append(nights.deliver_file("inbox/a.dat"))
        nights.cluster.run_command(
            "dataset", "sync", *nights.get_cluster_options(), "--key", KEY, "--stable",
            "--input", nights.get_file_url("inbox"), "--output", nights.url, "--partition", day)
    assert "--partition" in nights.withdraw_file("inbox/a.dat", expected_status=2).stderr
    nights.check_records(parts)
    nights.withdraw_file("inbox/a.dat", "--partition", SECOND)
    nights.check_records(parts[:1])
    nights.withdraw_file("inbox/a.dat", "--partition", "*")
    nights.check_records([])


@pytest.mark.all_storages
def test_input_directory_with_the_name_of_a_late_output_is_pending(nights):
    for name in "ab":
        nights.add_files(f"{FIRST}/{name}.dat")
        nights.run_sync()
    late_name = f"{FIRST}-late-1"
    records = nights.deliver_file(f"{late_name}/c.dat")
    nights.add_files(f"{SECOND}/a.dat")
    assert "another partition" in nights.run_sync(expected_status=4).stderr
    assert list_pending_files(nights) == [(late_name, "missed")]
    nights.move_file(f"{late_name}/c.dat", f"{FIRST}/c.dat")
    nights.expected_files[f"{FIRST}/c.dat"] = records
    nights.run_command("expire", "--partition", late_name)
    nights.run_sync()
    nights.check_complete()


@pytest.mark.all_storages
@pytest.mark.parametrize("cause", ["second series", "undated input"])
def test_read_refuses_partitions_that_have_sorted_a_file_independently(nights, cause):
    records = nights.deliver_file(f"{FIRST}/a.dat")
    nights.run_nightly(FIRST)
    name = f"audit-{FIRST}" if cause == "second series" else SECOND
    nights.copy_file(f"{FIRST}/a.dat", f"audit/{FIRST}/a.dat")
    directory = f"audit/{FIRST}" if cause == "second series" else FIRST
    nights.cluster.run_command(
        "dataset", "nightly", *nights.get_cluster_options(), "--key", KEY, "--stable",
        "--input", nights.get_file_url(directory), "--output", f"{nights.url}/{name}",
        *(("--duplicate-files", "keep") if cause == "undated input" else ()))
    assert "would be held twice" in nights.run_read(expected_status=2).stderr
    nights.check_records([records], "--partition", name)
    nights.check_records([records, records], "--duplicate-files", "keep")
