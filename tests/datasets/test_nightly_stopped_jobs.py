"""A night's failed or prepared job keeps its work for as long as that work can still be used."""

import shutil

import pytest

from support.gated_job import RANGE_COUNT
from support.nights import DAYS, HEADER, Nights, make_large_scans
from support.process import wait_until

DAY, NEXT_DAY = DAYS[:2]


def list_states(nights):
    return [job["state"] for job in nights.list_jobs()]


@pytest.mark.parametrize("good_count", [0, 1])
def test_failed_job_whose_files_are_gone_is_cancelled_or_reports_its_good_files(nights, good_count):
    nights.deliver_file(f"{DAY}/bad.dat.gz", make_large_scans(), cut_bytes=200)
    if good_count:
        nights.deliver_file(f"{DAY}/a.dat.gz")
    nights.run_nightly(DAY, expected_status=1)
    nights.archive_input(DAY)
    nights.run_nightly(DAY, expected_status=2)
    assert list_states(nights) == ["cancelled"]
    # The job may have failed before it read the good file.
    assert not good_count or {nights.get_file_url(path) for path in (DAY, f"{DAY}/a.dat.gz")} & set(
        nights.list_pending_urls())


@pytest.mark.parametrize("next_file", ["new", "reordered_copy"])
def test_failed_night_keeps_its_ranges_although_the_next_night_is_sorted(cluster, next_file):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=f"{gate.make_rule('reduce.start', 3)},"
                                       "output.create=enospc@5+")  # Two files for each range.
    nights = Nights(cluster, "--duplicate-files", "skip", "--ranges", RANGE_COUNT)
    records = nights.add_files(f"{DAY}/b.dat", f"{DAY}/a.dat")
    nightly = nights.start_nightly(DAY)
    wait_until(lambda: worker.count_faults("reduce.start", "block") >= 2, "both slots block")
    gate.open()
    assert nightly.wait_for_exit() == 1 and "output_unwritable" in nightly.read_log()
    [job] = nights.list_jobs()
    assert job["reduces"]["completed"] == 2
    worker.restart()
    cluster.wait_for_workers()

    nights.add_files(f"{DAY}/late.dat", f"{NEXT_DAY}/a.dat")
    if next_file == "reordered_copy":
        nights.deliver_file(f"{NEXT_DAY}/copy.dat", records[::-1])
    nights.run_sync("--partition", NEXT_DAY, expected_status=None)
    assert nights.list_outputs() == [NEXT_DAY]
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()
    status = cluster.get_status(job["job_id"])
    assert status["state"] == "succeeded"
    assert status["reduces"]["attempts"] - job["reduces"]["attempts"] == RANGE_COUNT - 2


def test_prepared_night_whose_files_are_all_missing_is_pending_until_they_return(nights):
    records = nights.add_files(f"{DAY}/a.dat")
    nights.run_nightly(DAY, "--prepare")
    nights.delete_file(f"{DAY}/a.dat")
    nights.run_nightly(DAY, expected_status=4)
    assert nights.list_pending_urls() == [nights.get_file_url(f"{DAY}/a.dat")]
    nights.deliver_file(f"{DAY}/a.dat", records)
    nights.run_nightly(DAY)
    assert not {"prepared", "failed"} & set(list_states(nights))
    nights.check_complete()


def test_prepared_night_accepts_a_new_header_once_its_job_is_cancelled(nights):
    nights.add_files(f"{DAY}/a.dat")
    nights.add_files(f"{DAY}/b.dat", header=HEADER)
    nights.run_nightly(DAY, "--prepare")
    nights.options = ("--header-bytes", len(HEADER), "--header-prefix", "HDR")
    assert "cancel that job" in nights.run_nightly(DAY, expected_status=2).stderr
    nights.cluster.run_client("cancel", nights.list_jobs()[0]["job_id"])
    nights.run_nightly(DAY)
    nights.check_complete()


def test_standalone_job_for_the_output_of_a_night_refuses_that_night(nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.cluster.workers[0].kill()
    job = nights.make_nightly_job(NEXT_DAY).replace(
        records=nights.deliver_file(f"{NEXT_DAY}/a.dat"), key="0:10")
    job_id = nights.cluster.submit_job(job)
    assert job_id in nights.run_nightly(NEXT_DAY, "--timeout", "5s", expected_status=2).stderr
    assert len(nights.list_jobs()) == 2
    nights.check_expected_files()


def test_late_output_of_a_standalone_job_is_awaited_and_adopted(nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.cluster.workers[0].kill()
    nights.cluster.submit_job(nights.make_nightly_job(f"{DAY}/b.dat").replace(
        records=nights.add_files(f"{DAY}/b.dat"), output=f"sorted/{DAY}-late-1"))
    nights.cluster.environment["RANGESORT_NIGHTLY_RETRY_SECONDS"] = "1"
    command = nights.start_nightly(DAY)
    command.wait_for_log("the standalone job_id=")
    nights.cluster.workers[0].start()
    assert command.wait_for_exit() == 0, command.read_log()
    assert nights.list_outputs() == [DAY, f"{DAY}-late-1"]
    nights.check_complete()


def test_restored_prepared_job_sorts_no_file_again(cluster):
    cluster.state_url, backup_path = cluster.directory / "state", cluster.directory / "backup"
    cluster.start(1)
    nights, [coordinator] = Nights(cluster), cluster.coordinators
    nights.add_files(f"{DAY}/a.dat")
    nights.run_nightly(DAY, "--prepare")
    coordinator.kill()
    shutil.copytree(cluster.state_url, backup_path)
    coordinator.start()
    nights.deliver_file(f"{DAY}/b.dat", nights.add_files(f"{NEXT_DAY}/a.dat", f"{NEXT_DAY}/b.dat"))
    for day in (DAY, NEXT_DAY):
        nights.run_nightly(day)
    coordinator.kill()
    shutil.rmtree(cluster.state_url)
    backup_path.rename(cluster.state_url)
    coordinator.start()
    nights.delete_output(DAY)
    nights.delete_file(f"{DAY}/b.dat")
    for day in (DAY, NEXT_DAY):
        nights.run_nightly(day)
    nights.check_complete()


@pytest.mark.all_storages
def test_vanished_files_are_only_those_that_no_output_holds(nights):
    nights.options = ("--input", nights.get_file_url("shared"))
    nights.add_files("shared/0.dat")
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.add_files("shared/1.dat", "shared/4.dat", f"{NEXT_DAY}/a.dat")
    vanished_paths = ["shared/2.dat", "shared/3.dat"]
    for path in vanished_paths:
        nights.deliver_file(path)
    for path in vanished_paths:
        nights.run_nightly(NEXT_DAY, "--prepare")
        nights.delete_file(path)
    nights.run_nightly(DAY, "--exclude", "4.dat")
    nights.run_nightly(NEXT_DAY, expected_status=4)
    nights.check_output(NEXT_DAY, f"{NEXT_DAY}/a.dat", "shared/4.dat")
    nights.check_pending(*vanished_paths)
