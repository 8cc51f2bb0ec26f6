"""Exit status 0 of rangesort-nightly means that no file is unsorted, lost or sorted twice."""

import shutil
import subprocess

import pytest

from support.namespace import Namespace
from support.nightly import (SCRIPT, SEARCH_PATH, Nights, convert_input_list_to_release_1_2,
                             get_nightly_arguments, run_nightly)
from support.process import TIMEOUT_SECONDS, wait_until

DAY, NEXT_DAY = "2027-03-01", "2027-03-02"


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return Nights(cluster)


def sort_urgent_file(nights, directory):
    nights.cluster.run_job(nights.make_job(f"{directory}/urgent.dat").replace(
        output="sorted/urgent", records=nights.deliver_file(directory, "urgent.dat")))
    return "--exclude-sorted", nights.storage.get_url("sorted/urgent")


@pytest.mark.parametrize("name, event", [
    ("all", "moved"), ("all", "merged"), ("all", "reused"), ("all", "deleted"), (DAY, "moved"),
    (DAY, "reused"), (DAY, "new_pattern")])
def test_repeat_does_not_sort_the_unrecorded_file_of_a_missing_output(nights, name, event):
    """A night records no such file if it has no date, or if release 1.2 has sorted it."""
    nights.deliver_file(name, "a.dat")
    exclusion = sort_urgent_file(nights, name)
    nights.sort_day(name, *exclusion)
    if name == DAY:
        convert_input_list_to_release_1_2(nights, name)
    directory = nights.storage.root / "sorted"
    if event == "merged":
        nights.cluster.run_job(nights.make_job(name).replace(
            inputs=["sorted/urgent"], output="sorted/billed", records=nights.deliveries[1]))
    if event in ("merged", "deleted"):
        nights.delete_output("urgent")
    else:
        (directory / "urgent").rename(directory / "billed")
    options = ["--exclude", "*.md5"] if event == "new_pattern" else []
    if event == "reused":
        options = sort_urgent_file(nights, "claims")
    assert "may already be sorted" in nights.sort_day(name, *options, expected_status=4).stderr
    nights.deliver_file(name, "late.dat")
    if event == "deleted":
        run_nightly(nights.cluster, nights.make_job(name, "--exclude-sorted", directory / name)
                    .replace(output=f"sorted/{name}-late-1"))
    else:
        nights.sort_day(name, "--exclude-sorted", directory / "billed")
    nights.deliver_file(name, "later.dat")
    nights.sort_day(name)
    nights.check_outputs()


def test_output_that_is_deleted_with_its_file_does_not_affect_an_undated_repeat(nights):
    nights.deliver_file("all", "a.dat")
    nights.sort_day("all", *sort_urgent_file(nights, "all"))
    nights.delete_output("urgent")
    nights.storage.delete_file("scans/all/urgent.dat")
    nights.sort_day("all")


def test_plain_repeat_reports_a_repaired_file_that_an_earlier_repeat_excluded(nights):
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY)
    nights.storage.write_file(f"scans/{DAY}/b.dat", b"truncated")
    nights.sort_day(DAY, "--exclude", "b.dat")
    nights.deliver_file(DAY, "b.dat")
    assert "an earlier command excluded it" in nights.sort_day(DAY, expected_status=4).stderr
    nights.sort_day(DAY, "--exclude", "b.dat")
    nights.storage.delete_file(f"scans/{DAY}/b.dat")
    nights.sort_day(DAY)


def test_host_without_the_outputs_starts_no_job_for_a_night_with_an_exclusion(cluster, nights):
    nights.options = ("--input", nights.storage.get_url("scans/shared"))
    for directory in (DAY, NEXT_DAY, "shared"):
        nights.deliver_file(directory, "a.dat")
    nights.sort_day(DAY)
    job = nights.make_job(NEXT_DAY, *sort_urgent_file(Nights(cluster), "claims"))
    host = cluster.enter_context(Namespace("mount"))
    host.run_command("mount", "-t", "tmpfs", "none", nights.storage.get_url(f"sorted/{DAY}"))
    result = subprocess.run(
        [*host.prefix, SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
        env={**cluster.environment, "PATH": SEARCH_PATH}, capture_output=True, text=True,
        timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and "not on this host" in result.stderr
    assert nights.list_outputs() == [DAY, "urgent"]


def test_timeout_ends_only_a_verification_without_workers(cluster, nights):
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY)
    arguments = (DAY, "--timeout", "1s")
    nights.sort_day(*arguments)
    cluster.workers[0].kill()
    wait_until(lambda: cluster.list_workers()[0]["state"] == "lost", "the loss of the worker")
    result = nights.sort_day(*arguments, expected_status=3, RANGESORT_NIGHTLY_ATTEMPTS="1")
    assert "--timeout expired: no worker is connected" in result.stderr


def test_merge_of_one_missing_output_excuses_no_other(nights):
    directory = nights.storage.root / "sorted"
    for name in ("a", "b"):
        nights.cluster.run_job(nights.make_job(f"all/{name}.dat").replace(
            output=f"sorted/{name}", records=nights.deliver_file("all", f"{name}.dat")))
    nights.deliver_file("all", "c.dat")
    nights.sort_day("all", "--exclude-sorted", directory / "a", directory / "b")
    nights.cluster.run_job(nights.make_job("all").replace(
        inputs=["sorted/a"], output="sorted/merged", records=nights.deliveries[0]))
    nights.delete_output("a")
    (directory / "b").rename(directory / "moved")
    options = ("--exclude-sorted", directory / "merged")
    assert "may already be sorted" in nights.sort_day("all", *options, expected_status=4).stderr
    nights.sort_day("all", *options, directory / "moved")
    nights.check_outputs()


@pytest.mark.parametrize("day", [DAY, NEXT_DAY], ids=["other_command", "own_command"])
def test_linked_night_of_release_1_2_accepts_a_late_file_after_a_replaced_neighbour(nights, day):
    for index, name in enumerate((DAY, NEXT_DAY)):
        nights.deliver_file(f"batch{index}", "a.dat")
        (nights.storage.root / "scans" / name).symlink_to(f"batch{index}")
        nights.sort_day(name)
    convert_input_list_to_release_1_2(nights, NEXT_DAY)
    nights.delete_output(DAY)
    nights.sort_day(DAY)
    nights.deliver_file("batch1", "late.dat")
    nights.sort_day(day)
    nights.check_outputs()


@pytest.mark.parametrize("is_shared", [False, True], ids=["dated", "shared"])
def test_next_night_reports_a_removed_file_until_its_night_is_sorted_again(nights, is_shared):
    if is_shared:
        nights.options = ("--input", nights.storage.get_url("scans/shared"))
        nights.deliver_file("shared", "a.dat")
    for day, name in ((DAY, "a.dat"), (DAY, "b.dat"), (NEXT_DAY, "a.dat")):
        nights.deliver_file(day, name)
    nights.sort_day(DAY, "--prepare")
    nights.storage.delete_file(f"scans/{DAY}/b.dat")
    nights.sort_day(DAY, expected_status=4)
    assert f'{DAY}/b.dat" was withdrawn' in nights.sort_day(NEXT_DAY, expected_status=4).stderr
    nights.delete_output(DAY)
    for day in (DAY, NEXT_DAY):
        nights.sort_day(day)


def test_night_that_a_restored_job_sorts_again_releases_the_next_nights_copy(cluster, storage):
    cluster.state_url, backup_path = cluster.directory / "state", cluster.directory / "backup"
    cluster.start(1)
    nights, [coordinator] = Nights(cluster), cluster.coordinators
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY, "--prepare")
    coordinator.kill()
    shutil.copytree(cluster.state_url, backup_path)
    coordinator.start()
    storage.write_file(f"scans/{DAY}/b.dat", nights.deliver_file(NEXT_DAY, "b.dat").tobytes())
    nights.deliver_file(NEXT_DAY, "a.dat")
    for day in (DAY, NEXT_DAY):
        nights.sort_day(day)
    coordinator.kill()
    shutil.rmtree(cluster.state_url)
    backup_path.rename(cluster.state_url)
    coordinator.start()
    nights.delete_output(DAY)
    storage.delete_file(f"scans/{DAY}/b.dat")
    nights.sort_day(DAY, expected_status=(0, 4))
    nights.sort_day(NEXT_DAY)
    nights.check_outputs()
