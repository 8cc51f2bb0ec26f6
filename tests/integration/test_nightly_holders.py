"""A file that a night left to another output under its own URL is not sorted a second time."""

import pytest

from support.checker import read_manifest
from support.inputs import read_input_list
from support.nightly import Nights, convert_input_list_to_release_1_2, relocate_outputs

DAYS = [f"2027-03-0{index}" for index in range(1, 6)]


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return Nights(cluster)


def sort_shared_night(nights, day, expected_status=0, *options):
    """With a window of one night and the undated input scans/shared."""
    return nights.sort_day(day, "--input", nights.storage.get_url("scans/shared"), *options,
                           expected_status=expected_status, RANGESORT_NIGHTLY_WINDOW_DAYS="1")


def sort_shared_nights(nights, days):
    for day in days:
        nights.deliver_file(day, "a.dat")
        sort_shared_night(nights, day)


def merge_outputs(nights, days, output):
    job = nights.make_job(days[0]).replace(inputs=[f"sorted/{day}" for day in days], output=output)
    nights.cluster.run_client("submit", *job.replace(records=nights.deliveries[0]).get_options())
    return job


@pytest.mark.all_storages
def test_file_of_an_undated_input_is_sorted_once(nights):
    for name in ("x.dat", "y.dat"):
        nights.deliver_file("shared", name)
    sort_shared_nights(nights, DAYS[:3])
    nights.check_outputs()
    nights.storage.delete_file("scans/shared/y.dat")
    nights.deliver_file("shared", "z.dat")
    sort_shared_nights(nights, DAYS[3:])
    nights.check_outputs()
    assert nights.list_outputs() == DAYS
    copies = read_input_list(merge_outputs(nights, DAYS, "month"))["skipped_copies"]
    assert [copy["url"][-5:] for copy in copies] == ["x.dat", "y.dat", "z.dat"]


def test_file_of_an_undated_input_is_refused_once_its_night_is_deleted(nights):
    nights.deliver_file("shared", "x.dat")
    nights.storage.write_file("scans/shared/empty.dat", b"")
    sort_shared_nights(nights, DAYS[:2])
    merge_outputs(nights, DAYS[:1], "sorted/month")
    nights.delete_output(DAYS[0])
    nights.storage.delete_directory(f"scans/{DAYS[0]}")
    nights.deliver_file(DAYS[2], "a.dat")
    assert "x.dat: may already be sorted" in sort_shared_night(nights, DAYS[2], 2).stderr
    nights.storage.delete_file("scans/shared/x.dat")
    sort_shared_night(nights, DAYS[2])
    nights.check_outputs()


def test_night_that_excludes_a_merged_output_skips_the_files_of_its_neighbours(nights):
    for day in DAYS[:2]:
        nights.deliver_file("shared", f"{day[-1]}.dat")
        sort_shared_nights(nights, [day])
    merge_outputs(nights, DAYS[:1], "sorted/month")
    nights.delete_output(DAYS[0])
    nights.storage.delete_directory(f"scans/{DAYS[0]}")
    nights.deliver_file(DAYS[2], "a.dat")
    for _ in range(2):
        sort_shared_night(nights, DAYS[2], 0, "--exclude-sorted",
                          nights.storage.get_url("sorted/month"))
    sort_shared_nights(nights, DAYS[3:4])
    nights.check_outputs()
    assert nights.list_outputs() == [*DAYS[1:4], "month"]


@pytest.mark.parametrize("name", ["_inputs.json", "_manifest.json"])
def test_damaged_holder_outside_the_window_refuses_only_its_files(nights, name):
    nights.deliver_file("shared", "x.dat")
    nights.storage.write_file("scans/shared/empty.dat", b"")
    sort_shared_nights(nights, DAYS[:3])
    path = f"sorted/{DAYS[0]}/{name}"
    content = nights.storage.read_file(path)
    nights.storage.write_file(path, content[:-5])
    nights.deliver_file(DAYS[3], "a.dat")
    assert "x.dat: may already be sorted" in sort_shared_night(nights, DAYS[3], 2).stderr
    nights.storage.delete_file("scans/shared/x.dat")
    nights.deliver_file(DAYS[2], "late.dat")
    sort_shared_night(nights, DAYS[3])
    nights.storage.write_file(path, content)
    nights.check_outputs()


def test_repeat_publishes_no_output_for_an_undated_file_of_the_next_night(nights):
    for day in DAYS[:2]:
        nights.deliver_file("shared", f"{day[-1]}.dat")
        sort_shared_nights(nights, [day])
    sort_shared_night(nights, DAYS[0])
    assert nights.list_outputs() == DAYS[:2]


def test_night_that_is_sorted_again_keeps_its_file_of_an_undated_input(nights):
    nights.deliver_file("shared", "x.dat")
    sort_shared_nights(nights, DAYS[:2])
    nights.delete_output(DAYS[0])
    sort_shared_night(nights, DAYS[0])
    sort_shared_nights(nights, DAYS[2:3])
    nights.check_outputs()


def test_deleted_output_with_an_undated_file_blocks_no_late_file(nights):
    nights.deliver_file("shared", "x.dat")
    nights.storage.write_file("scans/shared/empty.dat", b"")
    sort_shared_nights(nights, DAYS[:2])
    nights.delete_output(DAYS[0])
    nights.storage.delete_directory(f"scans/{DAYS[0]}")
    nights.storage.delete_file("scans/shared/x.dat")
    nights.deliver_file(DAYS[1], "late.dat")
    sort_shared_nights(nights, DAYS[2:3])
    del nights.deliveries[:2]
    nights.check_outputs()


def test_output_of_a_cumulative_input_does_not_list_the_earlier_files(nights):
    options = []
    for day in DAYS[:2]:
        job = nights.make_job("all", *options).replace(
            output=f"sorted/{day}", records=nights.deliver_file("all", f"{day}.dat"))
        nights.cluster.run_job(job)
        options = ["--exclude-sorted", nights.storage.get_url("sorted/*")]
    assert read_input_list(job)["skipped_copies"] == []


def sort_urgent_file(nights, directory, name):
    nights.cluster.run_job(nights.make_job(f"{directory}/{name}").replace(
        output="sorted/urgent", records=nights.deliver_file(directory, name)))


def sort_first_night(nights, excluded_name, expected_status=0):
    return nights.sort_day(DAYS[0], "--exclude-sorted",
                           nights.storage.get_url(f"sorted/{excluded_name}"),
                           expected_status=expected_status)


def sort_night_with_urgent_file(nights, is_late=False):
    nights.deliver_file(DAYS[0], "a.dat")
    if is_late:
        nights.sort_day(DAYS[0])
    sort_urgent_file(nights, DAYS[0], "first.dat")
    sort_first_night(nights, "urgent")


def move_urgent_output(nights):
    (nights.storage.root / "sorted/urgent").rename(nights.storage.root / "sorted/billed")


def test_merge_does_not_report_a_file_that_a_night_left_to_another_output(nights):
    sort_night_with_urgent_file(nights)
    assert not read_manifest(merge_outputs(nights, DAYS[:1], "month")).get("late_files")


@pytest.mark.parametrize("is_late", [False, True], ids=["punctual", "late"])
def test_output_url_that_is_reused_for_the_same_night_repeats_no_records(nights, is_late):
    sort_night_with_urgent_file(nights, is_late)
    move_urgent_output(nights)
    sort_urgent_file(nights, DAYS[0], "second.dat")
    nights.deliver_file(DAYS[1], "a.dat")
    assert "first.dat: may already be sorted" in nights.sort_day(DAYS[1], expected_status=4).stderr
    nights.sort_day(DAYS[0], "--exclude-sorted", *(
        nights.storage.get_url(f"sorted/{name}") for name in ("billed", "urgent")))
    nights.deliver_file(DAYS[0], "late.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_unchanged_command_repeats_no_records_after_its_excluded_url_is_reused(nights):
    sort_night_with_urgent_file(nights)
    move_urgent_output(nights)
    sort_urgent_file(nights, "claims", "other.dat")
    assert "first.dat: may already be sorted" in sort_first_night(nights, "urgent", 4).stderr
    nights.check_outputs()


def test_reused_url_with_another_record_size_blocks_no_late_file(nights):
    sort_night_with_urgent_file(nights)
    move_urgent_output(nights)
    sort_first_night(nights, "billed")
    nights.storage.write_file("claims/other.dat", bytes(range(50)))
    nights.cluster.run_client("submit", "--record-size", 50, "--key", "0:8", "--input",
                              nights.storage.get_url("claims"), "--output",
                              nights.storage.get_url("sorted/urgent"))
    nights.deliver_file(DAYS[0], "b.dat")
    sort_first_night(nights, "billed")
    nights.deliver_file(DAYS[0], "c.dat")
    nights.deliver_file(DAYS[1], "a.dat")
    nights.sort_day(DAYS[1])
    nights.delete_output("urgent")
    nights.check_outputs()


@pytest.mark.parametrize("name", ["urgent", f"urgent-{DAYS[1]}", "12-34-56"])
def test_moved_output_that_a_night_of_release_1_2_excluded_is_noticed(nights, name):
    nights.deliver_file(DAYS[0], "a.dat")
    sort_urgent_file(nights, DAYS[0], "first.dat")
    directory = nights.storage.root / "sorted" / name
    (nights.storage.root / "sorted/urgent").rename(directory)
    sort_first_night(nights, name)
    convert_input_list_to_release_1_2(nights, DAYS[0])
    directory.rename(nights.storage.root / "sorted/billed")
    nights.deliver_file(DAYS[1], "a.dat")
    assert f"{name}, which is missing" in nights.sort_day(DAYS[1], expected_status=4).stderr
    sort_first_night(nights, "billed")
    nights.deliver_file(DAYS[0], "late.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_deleted_neighbour_of_a_night_of_release_1_2_blocks_no_late_file(nights):
    for day in DAYS[:2]:
        nights.deliver_file(day, "a.dat")
        nights.sort_day(day)
    convert_input_list_to_release_1_2(nights, DAYS[1])
    nights.delete_output(DAYS[0])
    nights.storage.delete_directory(f"scans/{DAYS[0]}")
    for day in DAYS[1:3]:
        nights.deliver_file(day, "b.dat")
    nights.sort_day(DAYS[2])
    del nights.deliveries[0]
    nights.check_outputs()


def sort_night_with_late_output(nights, is_of_release_1_2):
    for name in ("a.dat", "b.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
    if is_of_release_1_2:
        convert_input_list_to_release_1_2(nights, f"{DAYS[0]}-late-1")
    nights.deliver_file(DAYS[0], "c.dat")


@pytest.mark.parametrize("is_of_release_1_2", [False, True])
def test_late_output_beside_the_original_hides_no_file_from_the_copy(nights, is_of_release_1_2):
    sort_night_with_late_output(nights, is_of_release_1_2)
    old_root = nights.storage.root
    nights.sort_day(DAYS[0])
    relocate_outputs(nights)
    nights.delete_output(f"{DAYS[0]}-late-2")
    assert (old_root / f"sorted/{DAYS[0]}-late-2").exists()
    nights.sort_day(DAYS[0])
    nights.check_outputs()


@pytest.mark.parametrize("is_copy", [False, True], ids=["misfiled", "skipped_copy"])
def test_original_of_a_night_that_is_sorted_again_hides_no_file_from_the_copy(nights, is_copy):
    for day, name in ((DAYS[0], "a.dat"), (DAYS[0], "b.dat"), (DAYS[1], "a.dat")):
        nights.deliver_file(day, name)
    if is_copy:
        nights.copy_file(f"{DAYS[0]}/b.dat", f"{DAYS[1]}/b.dat")
    for day in DAYS[:2]:
        nights.sort_day(day)
    relocate_outputs(nights)
    nights.copy_file(f"{DAYS[0]}/b.dat", f"{DAYS[1]}/b.dat")
    nights.storage.delete_file(f"scans/{DAYS[0]}/b.dat")
    nights.delete_output(DAYS[0])
    nights.sort_day(DAYS[0])
    nights.check_outputs()


def test_late_file_is_sorted_after_the_input_and_the_outputs_are_moved(nights):
    sort_night_with_urgent_file(nights)
    nights.deliver_file(DAYS[0], "b.dat")
    sort_first_night(nights, "urgent")
    old_root = nights.storage.root
    nights.storage.root = old_root / "volume"
    nights.storage.root.mkdir()
    for name in ("scans", "sorted"):
        (old_root / name).rename(nights.storage.root / name)
    for day in DAYS[:2]:
        nights.deliver_file(day, "c.dat")
    nights.sort_day(DAYS[1])
    nights.check_outputs()


def test_excluded_output_beside_the_moved_directory_keeps_its_url(nights):
    nights.deliver_file(DAYS[0], "a.dat")
    sort_urgent_file(nights, DAYS[0], "first.dat")
    root = nights.storage.root
    (root / "sorted/urgent").rename(root / "claims")
    nights.sort_day(DAYS[0], "--exclude-sorted", root / "claims")
    (root / "volume").mkdir()
    (root / "sorted").rename(root / "volume/sorted")
    (root / "sorted").symlink_to("volume/sorted")
    nights.deliver_file(DAYS[1], "a.dat")
    nights.sort_day(DAYS[1])
    assert sorted(path.name for path in (root / "sorted").iterdir()) == DAYS[:2]


def test_nights_that_leave_links_keep_their_unmoved_holder(nights):
    nights.deliver_file("shared", "s.dat")
    sort_shared_nights(nights, DAYS[:2])
    path = nights.storage.root / "sorted" / DAYS[1]
    (nights.storage.root / "cold").mkdir()
    path.symlink_to(path.rename(nights.storage.root / "cold" / DAYS[1]))
    records = nights.deliver_file(DAYS[2], "a.dat")
    sort_shared_night(nights, DAYS[2])
    assert read_manifest(nights.make_job(DAYS[2]))["record_count"] == len(records)


@pytest.mark.parametrize("is_configured", [False, True])
def test_night_with_an_exclusion_skips_the_sorted_files_of_its_input_list(nights, is_configured):
    sort_urgent_file(nights, "claims", "first.dat")
    nights.deliver_file("shared", "s.dat")
    directory = nights.cluster.directory
    urgent_url = nights.storage.get_url("sorted/urgent")
    for day, exclusion in zip(DAYS, ([], ["--exclude-sorted", urgent_url])):
        list_path = directory / ("list.txt" if is_configured else f"list-{day}.txt")
        list_path.write_text(nights.storage.get_url("scans/shared/s.dat"))
        (directory / "job.toml").write_text(f'input_list = "{list_path}"')
        options = ["--config", directory / "job.toml"] if is_configured else [
            "--input-list", list_path]
        records = nights.deliver_file(day, "a.dat")
        nights.sort_day(day, *options, *exclusion)
    assert read_manifest(nights.make_job(DAYS[1]))["record_count"] == len(records)


def test_unreadable_original_blocks_no_late_file_of_the_copy(nights):
    for day in DAYS[:2]:
        nights.deliver_file(day, "a.dat")
        nights.sort_day(day)
    old_root = nights.storage.root
    relocate_outputs(nights)
    (old_root / f"sorted/{DAYS[0]}/_manifest.json").write_text("{")
    nights.deliver_file(DAYS[2], "a.dat")
    for name, day in (("b.dat", DAYS[2]), ("c.dat", DAYS[1])):
        nights.deliver_file(DAYS[1], name)
        nights.sort_day(day)
        nights.check_outputs()
