"""The records of a file are in the dataset once, under whatever names and in whichever nights
depots send it, and whatever has become of the night that sorted it."""

import numpy as np
import pytest

from support.datasets import make_scans
from support.nights import DAYS, Nights
from support.s3_proxy import insert_s3_proxy, make_error_action

DAY, NEXT_DAY = DAYS[:2]
ORIGINAL, COPY = f"{DAY}/b.dat", f"{NEXT_DAY}/copy.dat.gz"


@pytest.mark.all_storages
def test_files_of_other_nights_are_not_sorted_again(nights):
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/late.dat")
    nights.add_files(f"{DAY}/both.dat", f"{NEXT_DAY}/b.dat")
    for name in ("a.dat", "late.dat", "both.dat"):
        nights.copy_file(f"{DAY}/{name}", f"{NEXT_DAY}/{name}")
    for day in (NEXT_DAY, DAY):
        nights.run_nightly(day)
        nights.check_complete()


@pytest.mark.parametrize("is_late", [False, True], ids=["skipped", "late"])
def test_copy_with_reordered_records_needs_no_action_and_is_read_once(nights, is_late):
    nights.options = ("--duplicate-files", "skip")
    records = nights.add_files(f"{NEXT_DAY}/b.dat", f"{DAY}/a.dat")
    if is_late:
        nights.run_nightly(DAY)
    nights.deliver_file(f"{DAY}/copy.dat", records[::-1])
    nights.run_nightly(NEXT_DAY if is_late else DAY)
    nights.run_nightly(NEXT_DAY)
    jobs, version = nights.list_jobs(), nights.get_version()
    for day in (DAY, NEXT_DAY):
        nights.run_nightly(day)
    assert (len(nights.list_jobs()), nights.get_version()) == (len(jobs), version)
    assert {job["state"] for job in jobs} <= {"succeeded", "cancelled"}
    assert nights.list_outputs() == [DAY, NEXT_DAY]
    nights.check_complete()


@pytest.mark.all_storages
@pytest.mark.parametrize("record_step", [1, -1], ids=["exact", "reordered"])
def test_night_of_copies_is_complete_and_empty(nights, record_step):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.deliver_file(COPY, nights.expected_files[f"{DAY}/a.dat"][::record_step])
    nights.add_files(f"{DAY}/late.dat")
    for _ in range(2):
        nights.run_nightly(NEXT_DAY)
    assert nights.list_outputs() == [DAY, f"{DAY}-late-1", NEXT_DAY]
    assert nights.check_records([], "--partition", NEXT_DAY) == ""
    nights.check_complete()


def sort_nights_with_copy(nights, is_late=False):
    nights.add_files(f"{DAY}/a.dat", ORIGINAL, f"{NEXT_DAY}/a.dat")
    nights.run_nightly(DAY)
    if is_late:
        nights.run_nightly(NEXT_DAY)
    nights.deliver_file(COPY, nights.expected_files[ORIGINAL])
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()


def close_first_night(nights):
    """Merges it into a standalone output, and deletes its output and its input."""
    job = nights.make_nightly_job(DAY).replace(
        inputs=(f"sorted/{DAY}",), output="month",
        records=np.vstack([nights.expected_files.pop(path) for path in (f"{DAY}/a.dat", ORIGINAL)]))
    nights.cluster.run_job(job)
    nights.run_command("expire", "--partition", DAY)
    nights.delete_output(DAY)
    nights.archive_input(DAY)


@pytest.mark.all_storages
@pytest.mark.parametrize("is_late", [False, True], ids=["punctual", "late"])
def test_copy_stays_skipped_under_any_name_after_its_original_has_expired(nights, is_late):
    nights.declare_sparse_dates()
    sort_nights_with_copy(nights, is_late)
    assert nights.list_outputs() == [DAY, NEXT_DAY]
    assert nights.get_file_url(COPY).encode() in nights.run_command("files").stdout
    close_first_night(nights)
    nights.sort_new_files(f"{NEXT_DAY}/late.dat")
    nights.move_file(COPY, f"{NEXT_DAY}/renamed.dat.gz")
    nights.copy_file(f"{NEXT_DAY}/renamed.dat.gz", f"{DAYS[20]}/report.dat.gz")
    nights.sort_new_files(f"{DAYS[20]}/a.dat")
    nights.check_complete()

    nights.copy_file(f"{NEXT_DAY}/renamed.dat.gz", f"{DAYS[21]}/kept.dat.gz")
    nights.run_nightly(DAYS[21], "--duplicate-files", "keep")
    assert len(nights.run_read("--partition", DAYS[21]).stdout) == make_scans().size


@pytest.mark.parametrize("is_expired", [False, True])
def test_other_content_under_the_name_of_a_copy_is_pending_until_it_is_renamed(nights, is_expired):
    sort_nights_with_copy(nights)
    if is_expired:
        close_first_night(nights)
    records = nights.deliver_file(COPY)
    assert "changed" in nights.run_nightly(NEXT_DAY, expected_status=4).stderr
    nights.check_pending(COPY)
    nights.move_file(COPY, f"{NEXT_DAY}/new.dat.gz")
    nights.expected_files[COPY] = records
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()


@pytest.mark.parametrize("name", ["late.dat", "a.dat"], ids=["new_name", "reused_name"])
def test_late_file_of_an_expired_night_is_pending_and_releases_no_copy(nights, name):
    sort_nights_with_copy(nights)
    close_first_night(nights)
    nights.deliver_file(f"{DAY}/{name}")
    assert f"{DAY}/{name}" in nights.run_nightly(NEXT_DAY, expected_status=4).stderr
    assert nights.list_pending_urls() == [nights.get_file_url(f"{DAY}/{name}")]
    nights.check_expected_files()


@pytest.mark.all_storages
@pytest.mark.parametrize("case", ["one_file", "two_files", "late_file", "renamed_neighbour"])
def test_misfiled_file_is_in_the_dataset_once_after_its_night_is_sorted_again(nights, case):
    """A move is no declaration, so the deletion of the output loses nothing."""
    nights.declare_sparse_dates()
    paths = [ORIGINAL, f"{DAY}/c.dat"][:1 + (case == "two_files")]
    nights.add_files(f"{DAY}/a.dat")
    if case == "late_file":
        nights.run_nightly(DAY)
    nights.add_files(*paths)
    nights.run_nightly(DAY)
    for path in paths:
        nights.move_file(path, path.replace(DAY, DAYS[3]))
    if case == "renamed_neighbour":
        nights.move_file(f"{DAY}/a.dat", f"{DAY}/renamed.dat")
    nights.sort_new_files(f"{DAYS[3]}/a.dat")
    nights.check_complete()
    for name in nights.list_outputs()[:-1]:
        nights.delete_output(name)
    nights.run_nightly(DAY)
    nights.run_nightly(DAYS[3])
    nights.check_complete()


def test_copy_names_its_content_in_a_restoration_but_not_in_a_withdrawal(nights):
    sort_nights_with_copy(nights)
    assert nights.get_file_url(ORIGINAL) in nights.withdraw_file(COPY, expected_status=2).stderr
    nights.check_complete()
    nights.withdraw_file(ORIGINAL)
    records = nights.expected_files.pop(ORIGINAL)
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()
    nights.run_command("restore", "--file", nights.get_file_url(COPY))
    nights.expected_files[ORIGINAL] = records
    nights.run_nightly(NEXT_DAY)
    nights.check_complete()


def test_keep_for_tonight_sorts_no_grown_file_of_another_night(nights):
    nights.sort_new_files(ORIGINAL)
    nights.deliver_file(ORIGINAL, np.vstack([nights.expected_files[ORIGINAL], make_scans(1)]))
    nights.add_files(f"{NEXT_DAY}/a.dat")
    assert ORIGINAL in nights.run_nightly(NEXT_DAY, "--duplicate-files", "keep",
                                          expected_status=4).stderr
    nights.check_pending(ORIGINAL)


def test_keep_for_every_night_applies_to_late_files_and_to_grown_copies(nights):
    nights.write_config('duplicate_files = "keep"\n')
    nights.sort_new_files(f"{DAY}/a.dat")
    records = nights.add_files(ORIGINAL)
    for path, part in ((f"{DAY}/c.dat", records), (COPY, np.vstack([records, make_scans(1)]))):
        nights.expected_files[path] = nights.deliver_file(path, part)
    for _ in range(2):
        nights.run_nightly(NEXT_DAY)
    nights.check_output(f"{DAY}-late-1", ORIGINAL, f"{DAY}/c.dat")
    nights.check_complete()


def test_dataset_of_daily_full_copies_sorts_each_night_whole(nights):
    nights.options = ("--identity-scope", "partition")
    paths = []
    for day in (DAY, NEXT_DAY):
        paths.append(f"all/{day}.dat")
        nights.add_files(paths[-1])
        for path in paths:
            nights.copy_file(path, path.replace("all/", f"{day}/"))
        nights.run_nightly(day)
        nights.check_output(day, *paths)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_commit_reads_no_copy_and_reports_none_as_late(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gate = cluster.create_gate()
    gate.open()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    nights = Nights(cluster, "--duplicate-files", "skip")
    nights.sort_new_files(ORIGINAL)
    nights.deliver_file(COPY, nights.expected_files[ORIGINAL])
    nights.add_files(f"{NEXT_DAY}/b.dat")
    gate.close()
    nightly = nights.start_nightly(NEXT_DAY)
    coordinator.wait_for_log("(?s)point=coordinator.late_files.*point=coordinator.late_files")
    rule = proxy.add_rule(r"^GET \S*/copy\.dat\.gz\s", [make_error_action(403, "AccessDenied")])
    gate.open()
    assert nightly.wait_for_exit() == 0, nightly.read_log()
    assert rule.match_count == 0
    assert not nights.check_output(NEXT_DAY, f"{NEXT_DAY}/b.dat").get("late_files")
    nights.check_complete()
