"""A correction completes, or names a step that completes it, whatever else has changed with it."""

import hashlib

import numpy as np
import pytest

from support.datasets import REBUILD, Dataset, make_scans
from support.nights import DAYS, HEADER, Nights
from support.pending_files import keep_both_contents, list_pending_files, run_step

FIRST, SECOND = DAYS[:2]
REPLACE = ("--changed-files", "replace")


@pytest.fixture
def nights(cluster, correction_option):
    cluster.start(1)
    return Nights(cluster, *correction_option)


@pytest.mark.all_storages
@pytest.mark.parametrize("rotated_name", ["a", "z"])
def test_rotation_keeps_the_content_that_has_moved_onto_a_sorted_file(nights, rotated_name):
    current, rotated = f"{FIRST}/m.dat", f"{FIRST}/{rotated_name}.dat"
    nights.add_files(rotated)
    moved, other = nights.add_files(current), nights.add_files(f"{FIRST}/n.dat")
    nights.run_sync()
    nights.copy_file(current, rotated)
    new = nights.deliver_file(current)
    keep_both_contents(nights, current)
    assert nights.check_records([moved, other, new]) == ""


@pytest.mark.all_storages
@pytest.mark.parametrize("is_deleted", [False, True], ids=["correction", "rebuild"])
def test_file_that_was_empty_is_sorted_together_with_a_rebuild(nights, is_deleted):
    nights.deliver_file(f"{FIRST}/a.dat", make_scans()[:0])
    kept, last = nights.add_files(f"{FIRST}/b.dat"), nights.add_files(f"{FIRST}/c.dat")
    nights.run_sync()
    filled = nights.deliver_file(f"{FIRST}/a.dat")
    if is_deleted:
        nights.delete_output(FIRST)
        nights.run_sync("--rebuild", FIRST)
    else:
        corrected = nights.deliver_file(f"{FIRST}/c.dat")
        nights.run_sync(*REPLACE)
    assert nights.check_records([kept, last, filled] if is_deleted
                                else [kept, filled, corrected]) == ""


def sort_original_and_copy(nights):
    records = nights.add_files(f"{FIRST}/a.dat")
    nights.copy_file(f"{FIRST}/a.dat", f"{SECOND}/copy.dat")
    nights.run_sync()
    return records


def test_grown_copy_of_another_partitions_file_names_the_step_that_sorts_it(nights):
    grown = np.vstack([sort_original_and_copy(nights), make_scans(50)])
    nights.deliver_file(f"{SECOND}/copy.dat", grown)
    nights.run_sync(*REPLACE, expected_status=4)
    assert list_pending_files(nights) == [(f"{SECOND}/copy.dat", "changed")]
    run_step(nights, f"{SECOND}/copy.dat", "replace")
    assert nights.check_records([grown]) == ""


def test_last_copy_of_an_expired_source_can_be_corrected(nights):
    sort_original_and_copy(nights)
    other = nights.deliver_file(f"{FIRST}/a.dat")
    keep_both_contents(nights, f"{FIRST}/a.dat")
    nights.run_command("expire", "--partition", FIRST)
    corrected = nights.deliver_file(f"{SECOND}/copy.dat")
    nights.deliver_file(f"{SECOND}/other.dat", other)
    keep_both_contents(nights, f"{SECOND}/copy.dat")
    assert nights.check_records([corrected]) == ""


@pytest.mark.all_storages
def test_rebuild_requires_checksums_only_for_new_content(nights):
    kept = nights.add_files(f"{FIRST}/a.dat")
    nights.add_files(f"{FIRST}/b.dat")
    nights.run_sync()
    corrected = nights.deliver_file(f"{FIRST}/b.dat")
    digest = hashlib.sha256(corrected.tobytes()).hexdigest()
    nights.storage.write_file(nights.get_file_path(f"{FIRST}/SHA256SUMS"),
                              f"{digest}  b.dat\n".encode())
    nights.deliver_file(f"{FIRST}/unlisted.dat")
    nights.run_sync(*REPLACE, "--require-checksums", expected_status=4)
    assert list_pending_files(nights) == [(f"{FIRST}/unlisted.dat", "omitted")]
    nights.check_records([kept, corrected])


@pytest.mark.parametrize("correction_option", [REBUILD], ids=["rebuild"])
def test_rebuild_is_refused_if_a_source_remains_only_with_another_header(nights):
    records = nights.add_files(f"{FIRST}/a.dat")
    nights.sort_new_files(f"{FIRST}/b.dat")
    nights.deliver_file(f"{SECOND}/copy.dat", records, header=HEADER)
    nights.run_nightly(SECOND, "--header-bytes", len(HEADER))
    nights.delete_file(f"{FIRST}/a.dat")
    assert "must be sorted again" in nights.withdraw_file(f"{FIRST}/b.dat",
                                                          expected_status=2).stderr
    nights.check_complete()


def test_correction_under_another_name_needs_a_withdrawal(nights):
    old = nights.add_files(f"{FIRST}/a.dat")
    nights.run_sync()
    nights.delete_file(f"{FIRST}/a.dat")
    new = nights.deliver_file(f"{FIRST}/b.dat")
    nights.run_sync(*REPLACE)
    nights.check_records([old, new])
    nights.withdraw_file(f"{FIRST}/a.dat")
    assert nights.check_records([new]) == ""


@pytest.mark.all_storages
@pytest.mark.parametrize("has_sync_after_copy", [False, True])
def test_former_input_that_still_exists_keeps_no_corrected_content(nights, has_sync_after_copy):
    parts = [nights.add_files(f"{FIRST}/{name}.dat") for name in "ab"]
    nights.run_sync()
    migrated = Dataset(nights.cluster, input_directory="migrated")
    for name, records in zip("ab", parts):
        migrated.deliver_file(f"{FIRST}/{name}.dat", records)
    if has_sync_after_copy:
        migrated.run_sync()
    corrected = migrated.deliver_file(f"{FIRST}/a.dat")
    migrated.run_sync(*REPLACE, expected_status=4)
    nights.declare_move(migrated)
    migrated.run_sync(expected_status=4)
    migrated.run_sync(*REPLACE)
    late = nights.deliver_file(f"{FIRST}/late.dat")
    migrated.run_sync()
    assert nights.check_records([parts[1], corrected, late]) == ""


def test_file_of_the_same_name_in_another_present_input_keeps_its_content(nights):
    other = Dataset(nights.cluster, input_directory="other")
    options = ("--input", other.get_file_url("{partition}"), "--duplicate-files", "skip", *REPLACE)
    records = other.deliver_file(f"{FIRST}/a.dat", nights.deliver_file(f"{FIRST}/a.dat"))
    nights.run_sync(*options)
    corrected = nights.deliver_file(f"{FIRST}/a.dat")
    nights.run_sync(*options, expected_status=4)
    run_step(nights, f"{FIRST}/a.dat", "add")
    assert nights.check_records([records, corrected]) == ""
