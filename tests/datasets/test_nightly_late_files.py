"""After exit status 0, every file of every night is in the dataset, however late it arrived."""

import json
import re
import shlex

import pytest

from support.datasets import make_scans
from support.nights import DAYS, Nights, make_large_scans
from support.process import wait_until

DAY, NEXT_DAY = DAYS[:2]


@pytest.mark.all_storages
def test_each_round_of_late_files_gets_the_next_output_and_a_repeat_changes_nothing(nights):
    names = [DAY, f"{DAY}-late-1", f"{DAY}-late-2"]
    for name, path in zip(names, (f"{DAY}/a.dat", f"{DAY}/b.dat.gz", f"{DAY}/c.dat")):
        nights.sort_new_files(path)
        version = nights.get_version()
        assert "warning" not in nights.run_nightly(DAY).stderr
        assert nights.get_version() == version
        nights.check_output(name, path)
    assert nights.list_outputs() == names
    nights.check_records(nights.expected_files.values())


@pytest.mark.parametrize("faults", ["", "coordinator.late_files=eio@1"],
                         ids=["listed", "failed_listing"])
def test_file_that_arrives_during_the_job_is_sorted_by_the_same_command(cluster, faults):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=faults)
    [worker] = cluster.start(1, faults=gate.make_rule("reduce.start"))
    nights = Nights(cluster)
    nights.add_files(f"{DAY}/a.dat")
    nightly = nights.start_nightly(DAY)
    worker.wait_for_fault("reduce.start", "block")
    nights.add_files(f"{DAY}/late.dat")
    gate.open()

    assert nightly.wait_for_exit() == 0, nightly.read_log()
    assert coordinator.count_faults("coordinator.late_files") == bool(faults)
    nights.check_output(DAY, f"{DAY}/a.dat")
    nights.check_output(f"{DAY}-late-1", f"{DAY}/late.dat")
    nights.check_complete()


@pytest.mark.parametrize("case", ["empty", "deleted_original"])
def test_complete_night_gives_no_warning_about_the_late_files_of_its_first_job(cluster, case):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    nights = Nights(cluster, "--duplicate-files", "skip")
    nights.add_files(f"{DAY}/a.dat")
    nightly = nights.start_nightly(DAY)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    nightly.kill()
    records = nights.add_files(f"{DAY}/c.dat")
    nights.deliver_file(f"{DAY}/b.dat", records[:0 if case == "empty" else None])
    gate.open()
    [job] = nights.list_jobs()
    assert nights.get_file_url(f"{DAY}/c.dat") in cluster.wait_for_job(job["job_id"])["late_files"]
    assert nights.get_file_url(f"{DAY}/c.dat") in nights.list_pending_urls()
    if case == "deleted_original":
        nights.delete_file(f"{DAY}/b.dat")  # No command has read it, so nothing shows the copy.
        assert "vanished" in nights.run_nightly(DAY, expected_status=4).stderr
        nights.run_command("acknowledge", "--file", nights.get_file_url(f"{DAY}/b.dat"))
    nights.run_nightly(DAY)
    nights.check_complete()


def test_night_sorts_the_late_files_of_every_earlier_night(nights):
    nights.declare_sparse_dates()
    old_days = ["2026-12-31", *DAYS[:3]]
    nights.sort_new_files(*(f"{day}/a.dat" for day in old_days))
    nights.archive_input(DAYS[1])
    late_days = [old_days[0], DAYS[0], DAYS[2]]
    nights.add_files(*(f"{day}/b.dat" for day in late_days))
    nights.sort_new_files(f"{DAYS[20]}/a.dat")
    assert set(nights.list_outputs()) == {*old_days, DAYS[20],
                                          *(f"{day}-late-1" for day in late_days)}
    nights.check_complete()


@pytest.mark.all_storages
@pytest.mark.parametrize("has_upload", [False, True], ids=["accepted", "refused"])
def test_missed_night_is_sorted_by_the_next_one_or_reported(nights, has_upload):
    nights.declare_sparse_dates()
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.run_nightly(NEXT_DAY, expected_status=2)
    records = nights.deliver_file(f"{NEXT_DAY}/a.dat.gz")
    if has_upload:
        nights.deliver_file(f"{NEXT_DAY}/b.dat.part")
        for day in (DAYS[2], DAYS[9]):
            messages = nights.sort_new_files(f"{day}/a.dat", expected_status=4).stderr
            assert f"{NEXT_DAY}/b.dat.part" in messages
            assert NEXT_DAY in nights.check_expected_files()
        nights.delete_file(f"{NEXT_DAY}/b.dat.part")
    nights.expected_files["missed"] = records
    nights.sort_new_files(f"{DAYS[10]}/a.dat")
    nights.check_output(NEXT_DAY, "missed")
    nights.check_complete()


def test_first_night_whose_command_ran_before_its_files_is_sorted_by_the_next_one(nights):
    nights.run_nightly(DAY, expected_status=2)
    nights.add_files(f"{DAY}/a.dat")
    nights.sort_new_files(f"{NEXT_DAY}/a.dat")
    nights.check_complete()


@pytest.mark.parametrize("location", ["config", "command_line"])
def test_nights_of_copies_or_excluded_files_or_not_yet_due_are_not_missed(nights, location):
    nights.write_config('exclude = ["*.log"]\n')
    if location == "command_line":
        nights.options = ("--exclude", "*.log")
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.copy_file(f"{DAY}/a.dat", f"{DAYS[1]}/copy.dat")
    nights.storage.write_file(f"scans/{DAYS[2]}/a.log", b"text\n")
    nights.storage.write_file(f"scans/{DAYS[3]}/empty.dat", b"")
    if location == "command_line":
        nights.run_nightly(DAYS[2])
    nights.deliver_file(f"{DAYS[5]}/a.dat")
    nights.sort_new_files(f"{DAYS[4]}/a.dat", expected_status=4)
    nights.check_pending(DAYS[3])
    nights.run_sync("--partition", DAYS[3], "--allow-empty")
    nights.check_complete()


@pytest.mark.parametrize("name, expected_status", [(None, 2), ("cut.dat", 2), ("cut.dat.gz", 1)],
                         ids=["empty", "refused", "failed"])
def test_night_without_success_sorts_the_late_files_of_other_nights(nights, name, expected_status):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.add_files(f"{DAY}/late.dat")
    if name:
        nights.deliver_file(f"{NEXT_DAY}/{name}", make_large_scans(), cut_bytes=30)
    result = nights.run_nightly(NEXT_DAY, expected_status=expected_status)
    assert json.loads(result.stdout)["error"] and (name or NEXT_DAY) in result.stderr
    nights.check_expected_files()


def test_empty_night_that_was_allowed_can_be_repeated(nights):
    (nights.storage.root / "scans" / DAY).mkdir(parents=True)
    for _ in range(2):
        nights.run_nightly(DAY, "--allow-empty")
    nights.sort_new_files(f"{NEXT_DAY}/a.dat", f"{DAY}/late.dat")
    nights.check_complete()


def test_night_of_empty_files_is_refused(nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.deliver_file(f"{NEXT_DAY}/empty.dat", make_scans()[:0])
    nights.run_nightly(NEXT_DAY, expected_status=2)
    assert nights.list_outputs() == [DAY]


@pytest.mark.parametrize("day", [DAY, NEXT_DAY])
def test_failed_and_unfinished_late_jobs_keep_their_exit_status(cluster, day):
    [worker] = cluster.start(1, "--scratch-limit", "2MB")
    nights = Nights(cluster)
    nights.sort_new_files(f"{DAY}/a.dat", f"{NEXT_DAY}/a.dat")
    worker.kill()
    nights.add_files(f"{DAY}/late.dat")
    cluster.environment["RANGESORT_NIGHTLY_ATTEMPTS"] = "1"
    nights.run_nightly(day, "--timeout", "1s", expected_status=3)
    assert nights.list_jobs()[-1]["output"].endswith("-late-1")
    worker.start()
    nights.run_nightly(day)
    nights.check_complete()

    nights.deliver_file(f"{DAY}/large.dat", make_scans(100_000))
    assert "scratch_exhausted" in nights.run_nightly(day, expected_status=1).stderr
    assert DAY in nights.check_expected_files()


@pytest.mark.all_storages
@pytest.mark.parametrize("is_interrupted", [False, True], ids=["concurrent", "interrupted"])
@pytest.mark.parametrize("day, directory", [(NEXT_DAY, None), (DAYS[19], "shared")],
                         ids=["copy", "undated_input"])
def test_nights_that_overlap_in_time_sort_a_common_file_once(cluster, is_interrupted, day,
                                                             directory):
    cluster.start_coordinator()
    nights = Nights(cluster)
    nights.declare_sparse_dates()
    nights.add_files(f"{DAY}/own.dat", f"{day}/own.dat", f"{directory or DAY}/common.dat")
    if directory:
        nights.options = ("--input", nights.get_file_url(directory))
    else:
        nights.copy_file(f"{DAY}/common.dat", f"{day}/common.dat")
    first = nights.start_nightly(DAY)
    wait_until(nights.list_jobs, "the first job is accepted")
    if is_interrupted:
        first.kill()
    second = nights.start_nightly(day)
    wait_until(second.read_log, "the second command has started")
    cluster.start(1)
    assert second.wait_for_exit() == 0, second.read_log()
    assert is_interrupted or first.wait_for_exit() == 0, first.read_log()
    nights.check_complete()


@pytest.mark.parametrize("directory", [None, "shared"], ids=["copy", "undated_input"])
def test_nights_that_start_together_sort_a_common_file_once(nights, directory):
    nights.declare_sparse_dates()
    nights.sort_new_files("2027-02-28/a.dat")
    nights.add_files(f"{DAY}/own.dat", f"{DAYS[19]}/own.dat", f"{directory or DAY}/common.dat")
    if directory:
        nights.options = ("--input", nights.get_file_url(directory))
    else:
        nights.copy_file(f"{DAY}/common.dat", f"{DAYS[19]}/common.dat")
    commands = [nights.start_nightly(day) for day in (DAY, DAYS[19])]
    assert [command.wait_for_exit() for command in commands] == [0, 0], [
        command.read_log() for command in commands]
    nights.check_complete()


def test_night_does_not_abort_a_transaction_whose_job_is_about_to_be_submitted(nights):
    nights.declare_sparse_dates()
    nights.sort_new_files("2027-02-28/a.dat")
    nights.add_files(f"{DAY}/own.dat", f"{DAYS[19]}/own.dat", "shared/common.dat")
    nights.options = ("--input", nights.get_file_url("shared"))
    gate = nights.cluster.create_gate()
    first = nights.start_nightly(DAY, faults=gate.make_rule("dataset.after_begin"))
    first.wait_for_log("fault injected")
    second = nights.start_nightly(DAYS[19])
    second.wait_for_log("waiting for the job|writing output")
    gate.open()
    assert [first.wait_for_exit(), second.wait_for_exit()] == [0, 0]
    assert f"{DAY}-late-1" not in nights.list_outputs(), "the first transaction was replaced"
    nights.check_complete()


def test_unfinished_job_of_other_outputs_delays_no_urgent_night(cluster):
    cluster.start_coordinator()
    nights = Nights(cluster, "--priority", 1)
    records = nights.add_files(f"{DAY}/a.dat")
    cluster.submit_job(nights.make_nightly_job(DAY).replace(output=f"other/{DAY}", options=(),
                                                            records=records))
    nightly = nights.start_nightly(DAY)
    wait_until(lambda: len(nights.list_jobs()) == 2, "the urgent job is accepted")
    cluster.start(1)
    assert nightly.wait_for_exit() == 0, nightly.read_log()
    nights.check_complete()


def test_unfinished_night_delays_no_other_dataset_and_each_command_obeys_its_timeout(cluster):
    cluster.start_coordinator()
    datasets = [Nights(cluster, root=f"sorted/{depot}", input_directory=f"scans/{depot}")
                for depot in ("depot1", "depot2")]
    for dataset in datasets:
        dataset.add_files(f"{DAY}/a.dat", f"{DAYS[9]}/a.dat")
    datasets[0].start_nightly(DAY)
    wait_until(datasets[0].list_jobs, "the first job is accepted")
    cluster.environment["RANGESORT_NIGHTLY_ATTEMPTS"] = "1"
    datasets[0].run_nightly(DAYS[9], "--timeout", "1s500ms", expected_status=3)
    datasets[1].run_nightly(DAY, "--timeout", "1s500ms", expected_status=3)
    assert f"{datasets[1].url}/{DAY}" in [job["output"] for job in datasets[1].list_jobs()]


@pytest.mark.all_storages
@pytest.mark.parametrize("decision", ["sort", "expire", "acknowledge"])
def test_nearest_night_before_the_first_is_missed_until_the_operator_decides(nights, decision):
    nights.declare_sparse_dates()
    earlier_files = {f"{day}/a.dat": nights.deliver_file(f"{day}/a.dat") for day in DAYS[:2]}
    nights.storage.write_file(nights.get_file_path(f"{DAYS[2]}/.keep"), b"")
    nights.add_files(f"{DAYS[3]}/a.dat")
    nights.run_nightly(DAYS[3], expected_status=4)
    nights.run_sync(expected_status=4)
    assert nights.list_pending_urls() == [nights.get_file_url(DAYS[1])]
    assert nights.list_outputs() == [DAYS[3]]
    nights.run_read("--strict", expected_status=1)
    if decision == "sort":
        nights.run_nightly(DAYS[1], expected_status=4)
        assert nights.list_pending_urls() == [nights.get_file_url(DAYS[0])]
        nights.run_sync("--partition", DAYS[0])
        nights.expected_files = {**earlier_files, **nights.expected_files}
    elif decision == "expire":
        nights.run_command("expire", "--partition", DAYS[1])
    else:
        nights.run_command("acknowledge", "--file", nights.get_file_url(DAYS[1]))
        nights.run_sync(expected_status=4)
        assert nights.list_pending_urls() == [nights.get_file_url(DAYS[0])]
        nights.run_command("acknowledge", "--file", nights.get_file_url(DAYS[0]))
        nights.run_sync()
        warnings = nights.run_read("--strict", expected_status=1).stderr
        commands = re.findall(r"(?m)^warning: .* for good, run `rangesort (.*)`", warnings)
        assert len(commands) == 2
        for command in commands:
            nights.cluster.run_command(*shlex.split(command))
    nights.run_nightly(DAYS[3])
    nights.run_sync()
    nights.check_complete()
