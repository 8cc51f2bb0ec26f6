"""A file that stays in an input without the date is sorted once, whatever the nights' order."""

import numpy as np
import pytest

from support.datasets import make_scans
from support.nights import DAYS

DAY, NEXT_DAY, DISTANT_DAY = DAYS[0], DAYS[1], DAYS[19]
SHARED = "shared/x.dat"


@pytest.fixture
def nights(nights, storage):
    """Has sorted its first night, with the file SHARED."""
    nights.declare_sparse_dates()
    nights.options = ("--input", nights.get_file_url("shared"))
    nights.add_files(SHARED)
    nights.sort_new_files(f"{DAY}/a.dat")
    return nights


def sort_days(nights, *days, **arguments):
    return nights.sort_new_files(*(f"{day}/a.dat" for day in days), **arguments)


@pytest.mark.all_storages
def test_each_night_sorts_only_the_new_files(nights):
    days = [NEXT_DAY, DAYS[2], DISTANT_DAY]
    for day in days:
        nights.add_files(f"shared/{day}.dat")
        sort_days(nights, day)
        nights.check_output(day, f"{day}/a.dat", f"shared/{day}.dat")
    nights.run_nightly(DAY)
    assert nights.list_outputs() == [DAY, *days]
    nights.add_files("shared/y.dat")
    nights.run_nightly(DAY)
    nights.delete_file(SHARED)
    sort_days(nights, DAYS[20])
    nights.check_complete()
    nights.cluster.run_command("verify", nights.url, "--partition", DAYS[20])


@pytest.mark.parametrize("days", [(DISTANT_DAY,), (NEXT_DAY, DAYS[2])], ids=["distant", "adjacent"])
@pytest.mark.parametrize("change", ["renamed", "sent_again", "copy_of_dated_file", "replaced",
                                    "reused_name", "last_file_removed"])
def test_file_that_changes_between_nights_is_compared_by_content(nights, days, change):
    if change in ("reused_name", "last_file_removed"):
        nights.delete_file(SHARED)
    for day in days[:-1]:
        sort_days(nights, day)
    if change == "renamed":
        nights.move_file(SHARED, "shared/y.dat")
    elif change == "sent_again":
        nights.copy_file(SHARED, SHARED)
    elif change == "copy_of_dated_file":
        nights.copy_file(f"{DAY}/a.dat", "shared/copy.dat")
    elif change != "last_file_removed":
        nights.expected_files["new"] = nights.deliver_file(SHARED)
    sort_days(nights, days[-1])
    nights.check_complete()


@pytest.mark.parametrize("change", ["grown", "reordered_and_cut"])
def test_corrected_file_of_an_earlier_night_is_pending_on_every_night(nights, change):
    records = nights.expected_files[SHARED]
    nights.deliver_file(SHARED, np.vstack([records, make_scans(1)]) if change == "grown"
                        else records[::-1][1:])
    for day in (NEXT_DAY, DAYS[2], DISTANT_DAY):
        assert SHARED in sort_days(nights, day, expected_status=4).stderr
        assert SHARED in nights.check_expected_files()


@pytest.mark.parametrize("is_removed", [False, True], ids=["file_stays", "file_removed"])
def test_file_of_an_expired_night_is_skipped_and_blocks_no_late_file(nights, is_removed):
    sort_days(nights, NEXT_DAY)
    nights.run_command("expire", "--partition", DAY)
    nights.delete_output(DAY)
    nights.archive_input(DAY)
    for path in (SHARED, f"{DAY}/a.dat"):
        del nights.expected_files[path]
    if is_removed:
        nights.delete_file(SHARED)
    nights.add_files(f"{NEXT_DAY}/late.dat")
    sort_days(nights, DISTANT_DAY)
    nights.check_complete()


@pytest.mark.parametrize("deleted_count", [1, 2])
def test_night_that_is_sorted_again_keeps_its_files(nights, deleted_count):
    for day in DAYS[1:3]:
        nights.add_files(f"shared/{day}.dat")
        sort_days(nights, day)
    for day in DAYS[:deleted_count]:
        nights.delete_output(day)
    for day in DAYS[:deleted_count]:
        nights.run_nightly(day, expected_status=int(day != DAYS[deleted_count - 1]))
    nights.check_output(DAY, f"{DAY}/a.dat", SHARED)
    sort_days(nights, DAYS[3])
    nights.check_complete()


def test_prepared_night_skips_a_file_that_another_night_has_sorted_since(nights):
    nights.add_files("shared/y.dat", f"{DISTANT_DAY}/a.dat")
    nights.run_nightly(DISTANT_DAY, "--prepare")
    sort_days(nights, NEXT_DAY)
    nights.run_nightly(DISTANT_DAY)
    nights.check_output(DISTANT_DAY, f"{DISTANT_DAY}/a.dat")
    nights.check_complete()


def test_next_night_reports_a_prepared_file_that_was_removed(nights):
    nights.add_files(f"{NEXT_DAY}/a.dat")
    nights.deliver_file("shared/y.dat")
    nights.run_nightly(NEXT_DAY, "--prepare")
    nights.delete_file("shared/y.dat")
    nights.run_nightly(NEXT_DAY, expected_status=4)
    assert "shared/y.dat" in sort_days(nights, DAYS[2], expected_status=4).stderr
    nights.check_pending("shared/y.dat")


def test_output_in_the_input_is_sorted_only_on_request_and_once(nights):
    nights.cluster.run_job(nights.make_nightly_job("claims").replace(
        output="scans/shared/claims", records=nights.add_files("claims/a.dat"), options=()))
    assert "is a sorted output" in nights.run_nightly(NEXT_DAY, expected_status=2).stderr
    nights.run_nightly(NEXT_DAY, "--duplicate-files", "keep")
    sort_days(nights, DISTANT_DAY)
    nights.check_complete()


def test_nights_whose_directories_link_to_undated_paths_sort_each_file_once(nights):
    for index, day in enumerate((NEXT_DAY, DISTANT_DAY)):
        nights.add_files(f"batch{index}/a.dat")
        (nights.storage.root / "scans" / day).symlink_to(f"batch{index}")
        nights.run_nightly(day)
    nights.delete_output(DAY)
    nights.run_nightly(DAY)
    nights.add_files("batch0/late.dat")
    sort_days(nights, DAYS[20])
    nights.check_complete()


@pytest.mark.parametrize("is_configured", [False, True], ids=["dated_list", "list_of_the_config"])
def test_files_of_an_input_list_are_sorted_once(nights, is_configured):
    directory = nights.cluster.directory
    nights.write_config(f'input_list = "{directory}/list.txt"\n')
    for day in (NEXT_DAY, DAYS[3]):
        nights.add_files(f"partner/{day}/a.dat", f"{DAY}/late-{day}.dat")
        list_path = directory / ("list.txt" if is_configured else f"{day}.txt")
        list_path.write_text("\n".join(map(nights.get_file_url, (SHARED, f"partner/{day}"))))
        if not is_configured:
            nights.options = ("--input-list", list_path)
        sort_days(nights, day)
        nights.check_output(day, f"{day}/a.dat", f"partner/{day}/a.dat")
    nights.check_complete()
