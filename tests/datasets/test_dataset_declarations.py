"""What a command declares about a partition holds for the commands of all other partitions."""

import re
import shlex

import pytest

from support.datasets import make_scans
from support.nightly import run_nightly
from support.nights import DAYS, Nights
from support.pending_files import get_steps, list_pending_files, run_printed_command, run_step

DAY, NEXT_DAY, THIRD_DAY = DAYS[:3]
COUNT = ("--expect-records", 1000)


def list_reasons(nights):
    return sorted(reason for _, reason in list_pending_files(nights))


@pytest.mark.parametrize("extension", ["dat", "dat.gz"])
def test_expected_count_holds_until_the_first_commit(nights, extension):
    nights.sort_new_files(f"{DAY}/a.dat")
    first_records = nights.deliver_file(f"{NEXT_DAY}/a.{extension}")
    nights.run_nightly(NEXT_DAY, *COUNT, expected_status=(1, 2))
    nights.sort_new_files(f"{THIRD_DAY}/a.dat", expected_status=(1, 2, 4))
    nights.run_nightly(NEXT_DAY, expected_status=(1, 2))
    assert NEXT_DAY in nights.check_expected_files()
    assert list_reasons(nights) == ["missed"]

    nights.expected_files[f"{NEXT_DAY}/a"] = first_records
    nights.add_files(f"{NEXT_DAY}/b.dat")
    nights.run_nightly(THIRD_DAY)
    nights.add_files(f"{NEXT_DAY}/late.dat")
    nights.run_nightly(THIRD_DAY)
    nights.check_complete()


@pytest.mark.parametrize("has_files", [True, False])
@pytest.mark.parametrize("has_input", [True, False])
def test_command_that_names_the_partition_changes_its_count(nights, has_files, has_input):
    def sync_partition(*options, **arguments):
        command = nights.get_sync_arguments() if has_input else (
            "dataset", "sync", "--output", nights.url, *nights.get_cluster_options())
        nights.cluster.run_command(*command, "--partition", DAY, *options, **arguments)

    nights.add_files(f"{DAY}/a.dat")
    nights.run_sync(*COUNT, expected_status=2)
    nights.run_sync(expected_status=2)
    sync_partition(expected_status=2)
    sync_partition("--allow-empty", expected_status=2)
    nights.run_sync(expected_status=2)
    if not has_files:
        nights.delete_file(f"{DAY}/a.dat")
        nights.expected_files.clear()
    sync_partition(*(("--expect-records", 500) if has_files else ("--allow-empty",)))
    nights.check_complete()


@pytest.mark.all_storages
def test_night_without_files_is_missed_and_keeps_its_exclusion(nights, storage):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.run_nightly(NEXT_DAY, "--exclude", "test-*", expected_status=2)
    assert list_reasons(nights) == ["missed"]
    nights.deliver_file(f"{NEXT_DAY}/test-1.dat")
    nights.add_files(f"{NEXT_DAY}/a.dat")
    nights.sort_new_files(f"{THIRD_DAY}/a.dat")
    nights.check_complete()


@pytest.mark.parametrize("has_output", [False, True])
def test_exclusion_is_recorded_although_an_earlier_night_stops_the_command(nights, has_output):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.add_files(f"{NEXT_DAY}/a.dat")
    if has_output:
        nights.run_nightly(NEXT_DAY)
    nights.add_files(f"{DAY}/late.dat")
    nights.deliver_file(f"{NEXT_DAY}/test-1.dat")
    coordinator = nights.cluster.coordinators[0]
    coordinator.kill()
    job = nights.make_nightly_job(NEXT_DAY, "--exclude", "test-*", "--timeout", "1s")
    result = run_nightly(nights.cluster, job, 3, RANGESORT_NIGHTLY_ATTEMPTS="1")
    assert "not started" in result.stderr
    coordinator.start()
    nights.sort_new_files(f"{THIRD_DAY}/a.dat")
    nights.check_complete()


@pytest.mark.parametrize("has_output", [False, True])
def test_sync_records_its_exclusion_for_the_partitions_that_it_does_not_reach(nights, has_output):
    nights.run_command("init")
    nights.add_files(f"{DAY}/a.dat", f"{NEXT_DAY}/a.dat", f"{THIRD_DAY}/a.dat")
    if has_output:
        nights.run_sync()
    nights.add_files(f"{DAY}/late.dat")
    for day in (NEXT_DAY, THIRD_DAY):
        nights.deliver_file(f"{day}/test-1.dat")
    coordinator = nights.cluster.coordinators[0]
    coordinator.kill()
    nights.run_sync("--exclude", "test-*", "--connect-timeout", "100ms", expected_status=3)
    coordinator.start()
    nights.run_sync()
    nights.check_complete()


@pytest.mark.parametrize("option", ["--exclude", "--end-exclusion"])
def test_own_command_repeats_or_ends_a_recorded_exclusion(nights, option):
    nights.add_files(f"{DAY}/a.dat")
    records = nights.deliver_file(f"{DAY}/b.dat")
    nights.run_nightly(DAY, "--exclude", "b.*", *COUNT, expected_status=2)
    result = nights.run_nightly(DAY, "--allow-empty", expected_status=2)
    assert f"{option} 'b.*'" in result.stderr and nights.list_outputs() == []
    record_count = 1000 if option == "--end-exclusion" else 500
    nights.run_nightly(DAY, "--expect-records", record_count, option, "b.*")
    if option == "--end-exclusion":
        nights.expected_files[f"{DAY}/b.dat"] = records
    nights.check_complete()


def move_input(nights):
    """Returns the Nights of the new input directory."""
    moved = Nights(nights.cluster, input_directory="mnt/moved")
    moved.expected_files = nights.expected_files
    for path in nights.storage.list_files("scans"):
        nights.storage.write_file(path.replace("scans", "mnt/moved"),
                                  nights.storage.read_file(path))
    nights.storage.delete_directory("scans")
    nights.declare_move(moved)
    return moved


@pytest.mark.parametrize("pattern", ["{root}/scans/*/test.dat", "{root}/sc*/{day}/test.dat",
                                     "scans/{day}/test.dat", "test.dat"])
def test_exclusion_follows_a_declared_move(nights, pattern):
    nights.add_files(f"{DAY}/a.dat")
    nights.deliver_file(f"{DAY}/test.dat")
    nights.run_sync("--exclude", pattern.format(root=nights.storage.root, day=DAY))
    moved = move_input(nights)
    moved.add_files(f"{DAY}/late.dat")
    moved.run_sync()
    moved.check_complete()


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_pending_entry_follows_a_declared_move(nights, is_acknowledged):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.deliver_file(f"{DAY}/a.dat", make_scans())
    nights.run_sync(expected_status=4)
    if is_acknowledged:
        nights.run_command("acknowledge", "--file", nights.get_file_url(f"{DAY}/a.dat"))
    moved = move_input(nights)
    moved.run_sync(expected_status=0 if is_acknowledged else 4)
    if is_acknowledged:
        moved.check_complete()
    else:
        moved.check_pending(f"{DAY}/a.dat")


@pytest.mark.parametrize("record_count", [500, 1000, 1500])
@pytest.mark.parametrize("resent_count", [500, 300])
@pytest.mark.parametrize("has_new_file", [True, False])
def test_steps_reach_the_count_of_a_night_with_a_resent_file(nights, record_count, resent_count,
                                                             has_new_file):
    nights.sort_new_files(f"{DAY}/a.dat")
    resent_records = nights.expected_files[f"{DAY}/a.dat"][:resent_count]
    nights.deliver_file(f"{NEXT_DAY}/a.dat", resent_records)
    if has_new_file:
        nights.add_files(f"{NEXT_DAY}/b.dat")
    result = nights.run_sync("--expect-records", record_count, expected_status=None)
    assert (result.returncode in (0, 4)) == (has_new_file and record_count == 500)
    for _ in range(3):
        if step := get_steps(nights, NEXT_DAY).get("add"):
            nights.cluster.run_command(*shlex.split(step["commands"][0])[1:],
                                       *nights.get_cluster_options(), expected_status=None)
    assert list_reasons(nights) == ([] if resent_count == 500 else ["overlapping"])
    nights.check_expected_files()


@pytest.mark.parametrize("paths", [["a.dat"], ["a.dat", "b.dat"], ["a.dat.gz"]])
@pytest.mark.parametrize("ending", ["step", "count", "delivery"])
def test_night_given_up_for_its_count_waits_for_a_change(nights, paths, ending):
    nights.sort_new_files(f"{DAY}/a.dat")
    held_files = {path: nights.deliver_file(f"{NEXT_DAY}/{path}") for path in paths}
    record_count = 500 * len(paths)
    expected_count = record_count + 500 if ending == "delivery" else 400
    nights.run_nightly(NEXT_DAY, "--expect-records", expected_count, expected_status=(1, 2))
    run_step(nights, NEXT_DAY, "keep")
    job_count = len(nights.list_jobs())
    for _ in range(2):
        nights.run_sync()
    assert len(nights.list_jobs()) == job_count
    warning = nights.check_expected_files()
    assert "given up" in warning

    nights.expected_files.update(held_files)
    if ending == "step":
        run_printed_command(nights, re.search(r"`(rangesort dataset sync .*?)`", warning)[1])
    elif ending == "count":
        nights.run_sync("--expect-records", record_count)
    else:
        nights.add_files(f"{NEXT_DAY}/late.dat")
        nights.run_sync()
    nights.check_complete()


def test_given_up_date_without_files_is_a_gap_once_a_later_date_has_files(nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.run_nightly(NEXT_DAY, expected_status=2)
    nights.run_read("--strict", expected_status=1)
    nights.run_command("acknowledge", "--file", nights.get_file_url(NEXT_DAY))
    assert nights.check_expected_files("--strict") == ""
    assert "given up" in nights.check_expected_files("--partition", "2027-03-*")
    nights.sort_new_files(f"{THIRD_DAY}/a.dat")
    assert "given up" in nights.run_read("--strict", expected_status=1).stderr


def test_first_night_without_files_opens_a_gap_once_they_arrive(nights):
    nights.run_nightly(DAY, expected_status=2)
    nights.sort_new_files(f"{THIRD_DAY}/a.dat", expected_status=(0, 4))
    assert (NEXT_DAY, "missed") not in list_pending_files(nights)
    nights.add_files(f"{DAY}/a.dat")
    nights.run_nightly(THIRD_DAY, expected_status=4)
    assert list_pending_files(nights) == [(NEXT_DAY, "missed")]
    nights.check_expected_files()
