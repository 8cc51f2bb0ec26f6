"""Corrections, withdrawals and rebuilds change records in one version, and keep the tie order."""

import re

import numpy as np
import pytest

from support.datasets import REBUILD, RETRACT, Dataset, make_scans
from support.pending_files import (get_steps, keep_both_contents, list_pending_files,
                                   run_printed_command, run_step)

FIRST, SECOND = "2027-03-01", "2027-03-02"
REPLACE = ("--changed-files", "replace")
only_rebuild = pytest.mark.parametrize("correction_option", [REBUILD], ids=["rebuild"])


@pytest.fixture
def dataset(cluster, correction_option):
    cluster.start(1)
    return Dataset(cluster, *correction_option)


def sort_rounds(dataset, *rounds):
    """Syncs after each string of one-letter file names, and returns the files' records by name."""
    parts = {}
    for names in rounds:
        parts |= {name: dataset.deliver_file(f"{FIRST}/{name}.dat") for name in names}
        dataset.run_sync()
    return parts


def list_live_outputs(dataset):
    return dataset.get_status()["partitions"][0]["outputs"]


@pytest.mark.all_storages
@pytest.mark.parametrize("is_grown", [False, True])
def test_correction_takes_effect_in_one_version(dataset, is_grown):
    parts = sort_rounds(dataset, "bc", "a")
    first_version = dataset.get_version()
    old_parts = list(parts.values())
    kept = parts["b"] if is_grown else parts["b"][:0]
    corrected = dataset.deliver_file(f"{FIRST}/b.dat", np.vstack([kept, make_scans(50)]))
    dataset.run_sync(expected_status=4)
    dataset.run_sync(*REPLACE)
    kept_names = [FIRST, f"{FIRST}-late-1"] if dataset.options == RETRACT else []
    assert list_live_outputs(dataset) == [*kept_names, f"{FIRST}-revision-1"]
    for version in range(first_version, dataset.get_version()):
        dataset.check_records(old_parts, "--as-of", version)
    assert dataset.check_records([parts["c"], parts["a"], corrected]) == ""


@pytest.mark.all_storages
def test_reverted_file_is_sorted_again(dataset):
    parts = sort_rounds(dataset, "ab")
    for records in (make_scans(), parts["a"]):
        dataset.deliver_file(f"{FIRST}/a.dat", records)
        dataset.run_sync(*REPLACE)
        dataset.check_records([parts["b"], records])


@only_rebuild
def test_restored_content_ends_a_pending_change_without_a_rebuild(dataset):
    parts = sort_rounds(dataset, "a")
    dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync(expected_status=4)
    dataset.deliver_file(f"{FIRST}/a.dat", parts["a"])
    dataset.run_sync(*REPLACE)
    assert dataset.list_outputs() == [FIRST]


@only_rebuild
def test_correction_of_a_late_file_needs_no_earlier_output(dataset):
    parts = sort_rounds(dataset, "a", "b")
    dataset.delete_file(f"{FIRST}/a.dat")
    corrected = dataset.deliver_file(f"{FIRST}/b.dat")
    late = dataset.deliver_file(f"{FIRST}/c.dat")
    dataset.run_sync(*REPLACE)
    assert list_live_outputs(dataset) == [FIRST, f"{FIRST}-revision-1"]
    dataset.check_records([parts["a"], corrected, late])


@pytest.mark.parametrize("content", ["copy", "empty"])
def test_correction_may_add_no_records(dataset, content):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{FIRST}/a.dat", parts["b"][:None if content == "copy" else 0])
    dataset.run_sync(*REPLACE)
    dataset.check_records([parts["b"]])
    version = dataset.get_version()
    dataset.run_sync()
    assert dataset.get_version() == version


@pytest.mark.parametrize("copy_day", [FIRST, SECOND])
def test_old_content_stays_under_its_copy_and_survives_a_rebuild(dataset, copy_day):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{copy_day}/copy.dat", parts["a"])
    dataset.run_sync()
    new_a = dataset.deliver_file(f"{FIRST}/a.dat")
    keep_both_contents(dataset, f"{FIRST}/a.dat")
    dataset.check_records([parts["a"], parts["b"], new_a])
    new_b = dataset.deliver_file(f"{FIRST}/b.dat")
    dataset.run_sync(*REPLACE)
    dataset.check_records([parts["a"], new_a, new_b])


@pytest.mark.all_storages
def test_content_leaves_with_its_last_file_in_another_partition(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{SECOND}/copy.dat", parts["a"])
    dataset.run_sync()
    new_a, new_copy = map(dataset.deliver_file, (f"{FIRST}/a.dat", f"{SECOND}/copy.dat"))
    dataset.run_sync(*REPLACE, expected_status=4)
    dataset.check_records(parts.values())
    run_step(dataset, f"{FIRST}/a.dat", "replace")
    assert "copy.dat" in dataset.check_records([parts["b"], new_a])
    run_step(dataset, f"{SECOND}/copy.dat", "add")
    assert dataset.check_records([parts["b"], new_a, new_copy]) == ""


def test_correction_of_a_renamed_file_replaces_its_source(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.delete_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{FIRST}/a.dat.gz", parts["a"])
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}/a.dat.gz")
    dataset.run_sync(*REPLACE)
    dataset.check_records([parts["b"], corrected])


@pytest.mark.parametrize("correction_option", [RETRACT], ids=["retract"])
@pytest.mark.parametrize("has_sync_after_move", [False, True])
@pytest.mark.parametrize("policy", ["refuse", "keep"])
def test_files_of_a_moved_input_keep_their_history(dataset, has_sync_after_move, policy):
    parts = sort_rounds(dataset, "ab")
    moved = Dataset(dataset.cluster, "--duplicate-files", policy, input_directory="moved")
    (dataset.storage.root / "scans").rename(dataset.storage.root / "moved")
    if has_sync_after_move:
        moved.run_sync()
    corrected = moved.deliver_file(f"{FIRST}/a.dat")
    moved.run_sync(expected_status=4)
    dataset.check_records(parts.values())
    dataset.declare_move(moved)
    moved.run_sync(*REPLACE)
    dataset.check_records([parts["b"], corrected])


def test_new_input_with_the_names_of_an_archived_one_replaces_nothing(dataset):
    parts = sort_rounds(dataset, "a")
    dataset.archive_input(FIRST)
    other = Dataset(dataset.cluster, input_directory="other")
    records = other.deliver_file(f"{FIRST}/a.dat")
    other.run_sync(*REPLACE, expected_status=4)
    dataset.check_records([parts["a"]])
    dataset.declare_separation(other)
    other.run_sync(*REPLACE)
    dataset.check_records([parts["a"], records])


def test_revert_to_content_that_a_step_has_withdrawn_waits_for_its_own_step(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{SECOND}/copy.dat", parts["a"])
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}/a.dat", parts["a"][:450])
    dataset.run_sync(expected_status=4)
    run_step(dataset, f"{FIRST}/a.dat", "replace")
    dataset.deliver_file(f"{FIRST}/a.dat", parts["a"])
    for options in (REPLACE, ()):
        dataset.run_sync(*options, expected_status=4)
        assert list_pending_files(dataset) == [(f"{FIRST}/a.dat", "overlapping")]
    dataset.check_records([parts["b"], corrected])
    run_step(dataset, f"{FIRST}/a.dat", "replace")
    assert dataset.check_records([parts["b"], parts["a"]]) == ""


@only_rebuild
def test_refused_rebuild_names_the_file_that_last_had_the_absent_content(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{SECOND}/copy.dat", parts["a"])
    dataset.run_sync()
    new_a = dataset.deliver_file(f"{FIRST}/a.dat")
    keep_both_contents(dataset, f"{FIRST}/a.dat")
    dataset.archive_input(SECOND)
    new_b = dataset.deliver_file(f"{FIRST}/b.dat")
    message = dataset.run_sync(*REPLACE, expected_status=2).stderr
    assert f"first path={dataset.get_file_url(SECOND)}/copy.dat" in message
    dataset.withdraw_file(f"{SECOND}/copy.dat", *REPLACE)
    dataset.check_records([new_a, new_b])


def test_withdrawal_for_a_correction_covers_the_copies(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{SECOND}/copy.dat", parts["a"])
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}/a.dat", parts["a"][:450])
    dataset.run_sync(*REPLACE, expected_status=4)
    dataset.check_records(parts.values())
    run_step(dataset, f"{FIRST}/a.dat", "replace")
    for options in (REPLACE, ()):
        dataset.run_sync(*options)
        dataset.check_records([parts["b"], corrected])


@pytest.mark.parametrize("is_overlapping", [False, True])
def test_step_fails_if_its_new_content_is_withdrawn_and_advice_adds_only_that(dataset,
                                                                              is_overlapping):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{SECOND}/copy.dat", parts["a"])
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}/a.dat", parts["a"][:450] if is_overlapping else None)
    dataset.run_sync(expected_status=4)
    withdrawal, addition = get_steps(dataset, f"{FIRST}/a.dat")["replace"]["commands"]
    for command in (withdrawal, addition) * 2:
        run_printed_command(dataset, command)
    refusal = dataset.withdraw_file(f"{FIRST}/a.dat", expected_status=2).stderr
    dataset.check_records([parts["b"], corrected], "--strict")
    dataset.withdraw_file(f"{FIRST}/a.dat", *re.search(r"add (--as-of) (\d+)", refusal).groups())
    with pytest.raises(AssertionError, match="its content is withdrawn") as failure:
        run_printed_command(dataset, addition)
    # A scheduled command may have the option for good.
    dataset.run_sync("--allow-overlap", dataset.get_file_url(f"{FIRST}/a.dat"))
    dataset.check_records([parts["b"]])
    restoration = re.search(r"run `([^`]*)`", str(failure.value))[1]
    for command in (restoration, restoration, addition):
        run_printed_command(dataset, command)
    dataset.run_sync()
    dataset.check_records([parts["b"], corrected])
    dataset.run_command("restore", "--file", dataset.get_file_url(f"{SECOND}/copy.dat"))
    if not is_overlapping:
        dataset.run_sync(expected_status=None)
        dataset.check_records([parts["b"], corrected, parts["a"]])


@pytest.mark.parametrize("restored_name", ["a.dat", "a.dat.gz"])
def test_acknowledged_change_that_is_compressed_is_restored_by_either_url(dataset, restored_name):
    parts = sort_rounds(dataset, "ab")
    corrected = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync(expected_status=4)
    run_step(dataset, f"{FIRST}/a.dat", "keep")
    dataset.delete_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{FIRST}/a.dat.gz", corrected)
    dataset.run_sync(*REPLACE)
    dataset.check_records(parts.values())
    for _ in range(2):
        dataset.run_command("restore", "--file", dataset.get_file_url(f"{FIRST}/{restored_name}"))
    run_step(dataset, f"{FIRST}/a.dat.gz", "replace")
    dataset.run_sync()
    assert list_pending_files(dataset) == []
    dataset.check_records([parts["b"], corrected])


def test_rebuild_reads_renamed_and_kept_files_in_their_order(dataset):
    parts = sort_rounds(dataset, "abc")
    dataset.deliver_file(f"{FIRST}/twin.dat", parts["b"])
    dataset.run_sync("--duplicate-files", "keep")
    dataset.delete_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{FIRST}/z.dat.gz", parts["a"])
    corrected = dataset.deliver_file(f"{FIRST}/c.dat")
    dataset.run_sync(*REPLACE)
    dataset.check_records([parts["a"], parts["b"], parts["b"], corrected])


@only_rebuild
def test_correction_without_the_other_sources_is_refused_and_delays_no_late_file(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.delete_file(f"{FIRST}/a.dat")
    corrected = dataset.deliver_file(f"{FIRST}/b.dat")
    late = dataset.deliver_file(f"{FIRST}/c.dat", make_scans(400))
    message = dataset.run_sync(*REPLACE, expected_status=2).stderr
    assert dataset.get_file_url(f"{FIRST}/a.dat") in message
    assert list_pending_files(dataset) == [(f"{FIRST}/b.dat", "changed")]
    dataset.check_records([parts["a"], parts["b"], late])
    dataset.deliver_file(f"{FIRST}/a.dat", parts["a"])
    dataset.run_sync(*REPLACE)
    dataset.check_records([parts["a"], late, corrected])


def test_malformed_correction_retracts_nothing(dataset):
    parts = sort_rounds(dataset, "ab")
    dataset.deliver_file(f"{FIRST}/a.dat", cut_bytes=1)
    dataset.run_sync(*REPLACE, expected_status=4)
    dataset.check_records(parts.values())


@pytest.mark.all_storages
def test_withdrawn_content_is_not_sorted_until_it_is_restored(dataset):
    parts = sort_rounds(dataset, "ab", "c")
    dataset.deliver_file(f"{SECOND}/copy.dat", parts["a"])
    dataset.run_sync()
    dataset.delete_file(f"{FIRST}/a.dat")
    late = dataset.deliver_file(f"{FIRST}/d.dat")
    for _ in range(2):
        assert b"copy.dat" in dataset.withdraw_file(f"{FIRST}/a.dat").stdout
        assert list_live_outputs(dataset) == (
            [FIRST, f"{FIRST}-late-1", f"{FIRST}-revision-1"] if dataset.options == RETRACT
            else [f"{FIRST}-revision-1", f"{FIRST}-late-1"])
        dataset.check_records([parts["b"], parts["c"]])
    dataset.deliver_file(f"{SECOND}/again.dat.gz", parts["a"])
    assert "file_count=2 with withdrawn content" in dataset.run_sync().stderr
    dataset.check_records([parts["b"], parts["c"], late])
    dataset.run_command("restore", "--file", dataset.get_file_url(f"{FIRST}/a.dat"))
    dataset.run_sync()
    dataset.check_records([parts["b"], parts["c"], late, parts["a"]])


def test_withdrawal_of_an_archived_partition_leaves_an_empty_output(cluster):
    dataset = Dataset(cluster, *REBUILD)
    sort_rounds(dataset, "ab")
    second = dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync()
    dataset.archive_input(FIRST)
    assert "b.dat" in dataset.withdraw_file(f"{FIRST}/a.dat", expected_status=2).stderr
    dataset.withdraw_file(f"{FIRST}/*", "--workers", 1)
    dataset.check_records([second])


def test_withdrawal_from_an_expired_partition_admits_the_correction(dataset):
    parts = sort_rounds(dataset, "a")
    dataset.run_command("expire", "--partition", FIRST)
    corrected = dataset.deliver_file(f"{SECOND}/a.dat", parts["a"][:400])
    dataset.run_sync(expected_status=4)
    dataset.withdraw_file(f"{FIRST}/a.dat")
    dataset.run_sync(expected_status=4)
    run_step(dataset, f"{SECOND}/a.dat", "add")
    dataset.check_records([corrected])


@pytest.mark.parametrize(("name", "options", "expected_status"),
                         [("absent.dat", (), 2), ("a.dat", ("--dry-run",), 0)])
def test_withdrawal_that_changes_nothing(dataset, name, options, expected_status):
    sort_rounds(dataset, "a")
    version = dataset.get_version()
    dataset.withdraw_file(f"{FIRST}/{name}", *options, expected_status=expected_status)
    assert dataset.get_version() == version


@pytest.mark.all_storages
def test_deleted_outputs_are_rebuilt_only_on_request_and_with_corrected_files(dataset):
    parts = sort_rounds(dataset, "ab", "c")
    for name in dataset.list_outputs():
        dataset.delete_output(name)
    corrected = dataset.deliver_file(f"{FIRST}/a.dat")
    assert "--rebuild" in dataset.run_sync(*REPLACE, expected_status=1).stderr
    assert dataset.list_outputs() == []
    assert "--changed-files replace" in dataset.run_sync("--rebuild", FIRST,
                                                         expected_status=2).stderr
    dataset.run_sync("--rebuild", FIRST, *REPLACE)
    assert dataset.list_outputs() == [FIRST]
    dataset.check_records([parts["b"], parts["c"], corrected])


def test_rebuild_that_would_drop_a_source_needs_its_withdrawal(dataset):
    parts = sort_rounds(dataset, "ab", "c")
    dataset.delete_output(FIRST)
    dataset.delete_file(f"{FIRST}/a.dat")
    assert "dataset withdraw" in dataset.run_sync("--rebuild", FIRST, expected_status=2).stderr
    dataset.withdraw_file(f"{FIRST}/a.dat")
    assert dataset.list_outputs() == [FIRST, f"{FIRST}-late-1"]
    dataset.check_records([parts["b"], parts["c"]])
