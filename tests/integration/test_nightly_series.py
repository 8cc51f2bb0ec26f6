"""A file that stays in an input without the date is sorted once, whatever the nights' order."""

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.nightly import Nights, convert_input_list_to_release_1_2
from support.process import wait_until

DAYS = [f"2027-03-0{index}" for index in range(1, 6)]
WINDOW = {"RANGESORT_NIGHTLY_WINDOW_DAYS": "1"}


def create_nights(cluster):
    nights = Nights(cluster, "--input", cluster.storage.get_url("scans/shared"))
    nights.deliver_file("shared", "x.dat")
    nights.storage.write_file("scans/shared/empty.dat", b"")
    return nights


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return create_nights(cluster)


def sort_new_nights(nights, *days, **arguments):
    for day in days:
        nights.deliver_file(day, "a.dat")
        result = nights.sort_day(day, **WINDOW, **arguments)
    return result


def test_repeat_of_an_old_night_and_the_next_night_skip_each_others_files(nights):
    for day in DAYS[:3]:
        nights.deliver_file("shared", f"{day[-1]}.dat")
        sort_new_nights(nights, day)
    nights.sort_day(DAYS[0], **WINDOW)
    assert nights.list_outputs() == DAYS[:3]
    nights.deliver_file("shared", "y.dat")
    nights.sort_day(DAYS[0], **WINDOW)
    nights.check_outputs()
    sort_new_nights(nights, DAYS[3])
    nights.check_outputs()


@pytest.mark.all_storages
@pytest.mark.parametrize("days", [
    (DAYS[0], DAYS[4]), ("2026/12/2026-12-20", "2027/01/2027-01-05"),
    (f"{DAYS[0]}/a(b)", f"{DAYS[4]}/a(b)")], ids=["flat", "months", "date_above"])
def test_night_after_nights_without_an_output_skips_the_sorted_file(nights, days):
    sort_new_nights(nights, *days)
    nights.check_outputs()
    nights.cluster.run_command("verify", nights.storage.get_url(f"sorted/{days[1]}"),
                               "--input", nights.storage.get_url(f"scans/{days[1]}"),
                               *nights.options)


@pytest.mark.parametrize("change", ["renamed", "sent_again", "grown", "replaced"])
def test_file_that_changes_between_distant_nights_is_compared_by_content(nights, change):
    sort_new_nights(nights, DAYS[0])
    path = nights.storage.root / "scans/shared/x.dat"
    if change == "renamed":
        path.rename(path.with_name("y.dat"))
    elif change == "replaced":
        nights.deliver_file("shared", "x.dat")
    else:
        path.write_bytes(path.read_bytes() + bytes(100 if change == "grown" else 0))
    if change == "grown":
        assert "x.dat: has changed" in sort_new_nights(nights, DAYS[4], expected_status=2).stderr
    else:
        sort_new_nights(nights, DAYS[4])
        nights.check_outputs()


def test_file_of_a_deleted_night_stays_refused_after_nights_without_an_output(nights):
    sort_new_nights(nights, *DAYS[:2])
    nights.delete_output(DAYS[0])
    result = sort_new_nights(nights, DAYS[4], expected_status=2)
    assert "x.dat: may already be sorted" in result.stderr
    nights.storage.delete_file("scans/shared/x.dat")
    nights.sort_day(DAYS[4], **WINDOW)


def test_prepared_night_skips_a_file_that_a_distant_night_has_sorted_since(nights):
    nights.deliver_file(DAYS[4], "a.dat")
    nights.sort_day(DAYS[4], "--prepare", **WINDOW)
    sort_new_nights(nights, DAYS[0])
    nights.sort_day(DAYS[4], **WINDOW)
    nights.check_outputs()


def test_night_whose_directory_links_to_an_undated_path_skips_the_sorted_file(nights):
    for index, day in enumerate(DAYS[:3]):
        nights.deliver_file(f"batch{index}", "a.dat")
        (nights.storage.root / "scans" / day).symlink_to(f"batch{index}")
        nights.sort_day(day, **WINDOW)
    nights.check_outputs()


def test_file_that_a_night_of_release_1_2_sorted_is_skipped(nights):
    sort_new_nights(nights, *DAYS[:2])
    for day in DAYS[:2]:
        convert_input_list_to_release_1_2(nights, day)
    sort_new_nights(nights, DAYS[2])
    nights.check_outputs()


def test_broken_link_among_the_old_nights_prevents_no_night(nights):
    sort_new_nights(nights, DAYS[0])
    (nights.storage.root / "sorted/2027-01-01").symlink_to("absent")
    assert "2027-01-01" in sort_new_nights(nights, DAYS[4]).stderr
    (nights.storage.root / "sorted/2027-01-01").unlink()
    nights.check_outputs()


@pytest.mark.parametrize("is_interrupted", [False, True], ids=["command", "job"])
@pytest.mark.parametrize("day", [DAYS[1], "2027-03-20"], ids=["excluding", "distant"])
def test_night_waits_for_any_other_night_of_its_series(cluster, day, is_interrupted):
    cluster.start(1)
    nights = create_nights(cluster)
    cluster.run_job(Nights(cluster).make_job("claims").replace(
        output="sorted/urgent", records=nights.deliver_file("claims", "a.dat")))
    cluster.workers[0].kill()
    nights.deliver_file(DAYS[0], "a.dat")
    records = nights.deliver_file(day, "a.dat")

    def count_jobs():
        return len(cluster.run_client("status")["jobs"])

    first = nights.start_day(DAYS[0], *(["--detach"] if is_interrupted else []), **WINDOW)
    wait_until(lambda: count_jobs() == 2, "the first night is accepted")
    if is_interrupted:
        wait_until(lambda: not first.is_running(), "the first command ends")
    options = ["--exclude-sorted", nights.storage.get_url("sorted/urgent")] * (day == DAYS[1])
    second = nights.start_day(day, *options, **WINDOW)
    wait_until(lambda: count_jobs() == 3 or "waiting for" in second.read_log(),
               "the second night waits or is accepted")
    cluster.workers[0].start()
    assert second.wait_for_exit() == 0
    assert read_manifest(nights.make_job(day))["record_count"] == len(records)


@pytest.mark.all_storages
@pytest.mark.parametrize("day, suffix, backup_name", [
    (f"2027-03/{DAYS[0]}", "", f"2027-03.bak/{DAYS[0]}"),
    (DAYS[0], "-late-1", f"{DAYS[0]}-late-1.old"),
    (f"202703/{DAYS[0]}", "", f"20270315/{DAYS[0]}")], ids=["month", "late_output", "digits"])
def test_backup_of_a_night_hides_no_file_when_it_is_sorted_again(nights, day, suffix, backup_name):
    sort_new_nights(nights, day)
    nights.deliver_file(day, "late.dat")
    nights.sort_day(day, **WINDOW)
    source = f"sorted/{day}{suffix}/"
    for path in nights.storage.list_files("sorted"):
        if path.startswith(source):
            nights.storage.write_file(path.replace(source, f"sorted/{backup_name}/"),
                                      nights.storage.read_file(path))
    for name in (day, f"{day}-late-1"):
        nights.delete_output(name)
    nights.sort_day(day, **WINDOW)
    nights.delete_output(backup_name)
    nights.check_outputs()


def test_old_night_that_is_a_link_in_a_month_directory_is_a_holder(nights):
    sort_new_nights(nights, f"2027-03/{DAYS[0]}")
    path = nights.storage.root / f"sorted/2027-03/{DAYS[0]}"
    path.symlink_to(path.rename(nights.storage.root / "archive"))
    sort_new_nights(nights, f"2027-03/{DAYS[4]}")
    assert (read_manifest(nights.make_job(f"2027-03/{DAYS[4]}"))["record_count"]
            == len(nights.deliveries[-1]))


@pytest.mark.parametrize("days", [DAYS[:3], DAYS[0::4]], ids=["recorded", "series"])
def test_file_that_stays_refuses_no_reused_name_of_its_distant_night(nights, days):
    nights.deliver_file("shared", "y.dat")
    sort_new_nights(nights, days[0])
    nights.storage.delete_file("scans/shared/y.dat")
    for day in days[1:-1]:
        sort_new_nights(nights, day, expected_status=4)
    nights.deliver_file("shared", "y.dat")
    sort_new_nights(nights, days[-1])
    nights.check_outputs()


def test_name_that_returns_after_two_windows_is_a_new_file(nights):
    for index, day in enumerate(DAYS[:4]):
        if index >= 2:
            nights.storage.delete_file(f"scans/shared/{index - 2}.dat")
        nights.deliver_file("shared", f"{index % 3}.dat")
        sort_new_nights(nights, day)
    nights.check_outputs()


def test_corrected_file_that_has_stayed_since_a_distant_night_is_refused(nights):
    sort_new_nights(nights, *DAYS[:2])
    nights.deliver_file("shared", "x.dat")
    assert "x.dat: has changed" in sort_new_nights(nights, DAYS[2], expected_status=2).stderr


def test_next_night_ignores_a_neighbours_file_that_a_delayed_night_found_removed(nights):
    nights.deliver_file("shared", "y.dat")
    sort_new_nights(nights, DAYS[0])
    nights.storage.delete_file("scans/shared/y.dat")
    assert "y.dat" in sort_new_nights(nights, DAYS[1], expected_status=4).stderr
    sort_new_nights(nights, DAYS[2])
    nights.check_outputs()


def test_late_job_of_a_cumulative_input_refuses_a_corrected_file_of_an_earlier_night(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], DAYS[0], ["in/a.dat"])
    tree.write_files("in/b.dat")
    tree.sort(["in"], DAYS[1], ["in/b.dat"], ["--exclude-sorted", tree.get_url(DAYS[0])])
    tree.write_files("in/a.dat")
    tree.check_refusal(["in"], "a.dat: has changed", output=f"{DAYS[1]}-late-1",
                       options=["--exclude-sorted", tree.get_url(DAYS[1])])
