"""Which inputs and outputs belong to a night, in each layout of directories."""

import shutil

import pytest

from support.nightly import run_nightly
from support.nights import DAYS, Nights

DAY, NEXT_DAY = DAYS[:2]


@pytest.mark.parametrize("previous_day, day, time_zone", [
    ("2027-04-29", "2027-04-30", "EET-2EEST,M4.5.5/0,M10.5.4/24"),
    ("2027-03/2027-03-31", "2027-04/2027-04-01", "UTC0"),
    ("2026/12/2026-12-20", "2027/01/2027-01-05", "UTC0"),
    ("2026/12/31/2026-12-31", "2027/01/01/2027-01-01", "UTC0"),
    ("2026/202612/2026-12-31", "2027/202701/2027-01-01", "UTC0"),
    ("year=2026/month=12/day=2026-12-31", "year=2027/month=01/day=2027-01-01", "UTC0"),
    ("year=2027/month=3/day=9/2027-03-09", "year=2027/month=3/day=10/2027-03-10", "UTC0"),
    ("2027/9/2027-09-30", "2027/10/2027-10-01", "UTC0"),
    ("2027/09/2027-09-30", "2027/10/2027-10-01", "UTC0"),
    ("2027/10/9/2027-10-09", "2027/10/10/2027-10-10", "UTC0"),
    ("2027/02/02/2027-02-02", "2027/03/02/2027-03-02", "UTC0"),
    ("2027-03-09/2027/03/09", "2027-03-10/2027/03/10", "UTC0"),
    ("2027-03-01/a(b)", "2027-03-05/a(b)", "UTC0"),
    ("v2027/2027-01-15/04/2026-12-31", "v2027/2027-01-15/04/2027-01-01", "UTC0")])
def test_night_sorts_the_late_file_and_skips_the_copy_of_the_previous_night(
        nights, previous_day, day, time_zone):
    nights.declare_sparse_dates()
    nights.cluster.environment["TZ"] = time_zone
    nights.sort_new_files(f"{previous_day}/a.dat")
    nights.add_files(f"{previous_day}/late.dat")
    nights.copy_file(f"{previous_day}/a.dat", f"{day}/copy.dat")
    nights.sort_new_files(f"{day}/b.dat")
    assert set(nights.list_outputs()) == {previous_day, f"{previous_day}-late-1", day}
    nights.check_output(previous_day, f"{previous_day}/a.dat")
    nights.check_output(f"{previous_day}-late-1", f"{previous_day}/late.dat")
    nights.check_output(day, f"{day}/b.dat")


@pytest.mark.parametrize("is_missed", [False, True])
@pytest.mark.parametrize("parent", ["", "{}/"], ids=["flat_outputs", "dated_outputs"])
def test_file_with_another_date_in_a_day_directory_belongs_to_no_night(nights, is_missed, parent):
    days = ["2027-10-08", "2027-10-09", "2027-10-10"]
    directories = [day.replace("-", "/") for day in days]

    def sort_day(index, *options):
        job = nights.make_nightly_job(f"{directories[index]}/*{days[index]}*", "--exclude", "*.log",
                                      *options)
        run_nightly(nights.cluster, job.replace(
            output=f"sorted/{parent.format(directories[index])}{days[index]}"))

    nights.add_files(*(f"{directory}/a-{day}.dat" for directory, day in zip(directories, days)))
    for index in range(2 - is_missed):
        sort_day(index)
    nights.add_files(f"{directories[1]}/late-{days[1]}.dat")
    nights.copy_file(f"{directories[1]}/a-{days[1]}.dat", f"{directories[2]}/copy-{days[2]}.dat")
    for name in ("early-2027-10-11.dat", "transfer-2027-02-28.log"):
        nights.deliver_file(f"{directories[2]}/{name}")
    sort_day(2, "--prepare")
    sort_day(2)
    nights.check_complete()


@pytest.mark.parametrize("is_archived", [False, True], ids=["present", "archived"])
def test_depot_number_is_not_taken_for_the_day(nights, is_archived):
    nights.deliver_file("2027/10/1/2027-10-01/other.dat")
    for day in ("2027-10-01", "2027-10-02"):
        nights.add_files(f"2027/10/2/{day}/a.dat")
        run_nightly(nights.cluster,
                    nights.make_nightly_job(f"2027/10/2/{day}").replace(output=f"sorted/{day}"))
        if is_archived:
            nights.archive_input(f"2027/10/2/{day}")
    nights.check_complete()


def test_depot_number_in_input_and_output_urls_is_accepted(nights):
    paths = [f"2027/10/{path}/a.dat" for path in ("1/2027-10-01", "2/2027-10-01", "2/2027-10-02")]
    nights.sort_new_files(*paths)
    assert len(nights.list_outputs()) == len(paths)
    for path in paths:
        nights.check_output(path.removesuffix("/a.dat"), path)


def test_earlier_night_keeps_its_own_input(nights):
    nights.deliver_file("depot/2027-10-01/other.dat")
    for directory, day in (("archive", "2027-10-01"), ("depot/2027-10-02", "2027-10-02")):
        nights.add_files(f"{directory}/a.dat")
        run_nightly(nights.cluster,
                    nights.make_nightly_job(directory).replace(output=f"sorted/{day}"),
                    expected_status=0 if directory == "archive" else 4)
    nights.check_pending("depot/2027-10-01/other.dat")


def test_command_with_the_input_of_another_night_gets_no_late_output(nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.deliver_file(f"{NEXT_DAY}/a.dat")
    run_nightly(nights.cluster, nights.make_nightly_job(DAY).replace(inputs=(f"scans/{NEXT_DAY}",)),
                expected_status=2)
    nights.check_complete()


def test_late_output_is_refused_as_the_output_of_a_command(nights):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/b.dat")
    nights.deliver_file(f"{DAY}/c.dat")
    for index in (1, 2):
        run_nightly(nights.cluster, nights.make_nightly_job(DAY).replace(
            output=f"sorted/{DAY}-late-{index}"), expected_status=2)
    assert nights.list_outputs() == [DAY, f"{DAY}-late-1"]


@pytest.mark.parametrize("option", ["--input", "--input-list"])
def test_late_file_is_sorted_although_another_input_is_archived_or_newer(cluster, nights, option):
    def sort_day(day):
        urls = [nights.get_file_url(f"{depot}/{day}") for depot in "ab"]
        (cluster.directory / f"{day}.txt").write_text("\n".join(urls))
        nights.run_nightly(day, option,
                           *(urls if option == "--input" else [cluster.directory / f"{day}.txt"]))

    nights.sort_new_files(f"{DAY}/a.dat")
    if option == "--input":  # Added templates may be new paths of the first.
        nights.run_command("separate-inputs", "--input", *map(nights.get_file_url, ("", "a", "b")))
    for day in DAYS[1:3]:
        nights.add_files(f"{day}/a.dat", f"a/{day}/a.dat", f"b/{day}/a.dat")
        sort_day(day)
    nights.archive_input(f"a/{NEXT_DAY}")
    nights.add_files(f"{DAY}/late.dat", f"{NEXT_DAY}/late.dat", f"b/{NEXT_DAY}/late.dat")
    sort_day(DAYS[2])
    nights.check_complete()
    nights.archive_input(NEXT_DAY)
    sort_day(DAYS[2])


@pytest.mark.parametrize("change", ["late_output", "damaged_manifest", "moved_input"])
def test_copy_of_a_dataset_is_independent_of_the_original(nights, change):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/b.dat", f"{NEXT_DAY}/a.dat")
    root = nights.storage.root
    shutil.copytree(root / "sorted", root / "volume/sorted")
    copy = Nights(nights.cluster, root="volume/sorted")
    copy.expected_files = nights.expected_files
    nights.add_files(f"{DAY}/c.dat")
    if change == "late_output":
        nights.run_nightly(DAY)
    elif change == "damaged_manifest":
        (root / f"sorted/{DAY}/_manifest.json").write_text("{")
    else:
        shutil.rmtree(root / "sorted")
        (root / "scans").rename(root / "volume/scans")
        copy.input_directory = "volume/scans"
    copy.sort_new_files(f"{DAYS[2]}/a.dat")
    copy.check_complete()
    copy.delete_output(DAY)
    copy.run_nightly(DAY)
    copy.check_complete()


@pytest.mark.parametrize("moved_path", ["sorted", f"sorted/{DAY}", f"sorted/{DAY}-late-1"])
def test_dataset_or_output_may_move_and_leave_a_link(nights, moved_path):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/b.dat")
    path = nights.storage.root / moved_path
    (nights.storage.root / "cold").mkdir()
    path.symlink_to(path.rename(nights.storage.root / "cold" / path.name))
    nights.copy_file(f"{DAY}/b.dat", f"{NEXT_DAY}/copy.dat")
    nights.add_files(f"{DAY}/c.dat")
    nights.sort_new_files(f"{NEXT_DAY}/a.dat", f"{DAY}/d.dat")
    nights.check_complete()


@pytest.mark.parametrize("target", ["absent", "2027-01-01"], ids=["dangling", "loop"])
def test_broken_link_beside_the_nights_prevents_no_night(nights, target):
    nights.sort_new_files(f"{DAY}/a.dat")
    (nights.storage.root / "sorted/2027-01-01").symlink_to(target)
    nights.sort_new_files(f"{NEXT_DAY}/a.dat")
    nights.check_complete()


@pytest.mark.parametrize("has_file", [False, True])
def test_directory_without_a_manifest_is_no_output(nights, has_file):
    (nights.storage.root / f"sorted/{DAYS[2]}").mkdir(parents=True)
    if has_file:
        nights.storage.write_file(f"sorted/{DAYS[2]}/part-0", bytes(100))
    nights.write_config("allow_empty = true\n")
    nights.sort_new_files(f"{DAY}/a.dat")
    assert nights.list_outputs() == [DAY]
    nights.check_complete()


@pytest.mark.all_storages
@pytest.mark.parametrize("day, suffix, backup_name", [
    (f"2027-03/{DAY}", "", f"2027-03.bak/{DAY}"), (DAY, "-late-1", f"{DAY}-late-1.old"),
    (f"202703/{DAY}", "", f"20270315/{DAY}")], ids=["month", "late_output", "digits"])
def test_backup_of_a_night_hides_no_file_when_it_is_sorted_again(nights, day, suffix, backup_name):
    nights.sort_new_files(f"{day}/a.dat", f"{day}/late.dat")
    source = f"sorted/{day}{suffix}"
    for path in nights.storage.list_files(source):
        nights.storage.write_file(path.replace(source, f"sorted/{backup_name}"),
                                  nights.storage.read_file(path))
    for name in (day, f"{day}-late-1"):
        nights.delete_output(name)
    nights.run_nightly(day)
    nights.check_complete()
