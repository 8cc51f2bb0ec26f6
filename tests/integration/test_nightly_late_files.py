"""How rangesort-nightly sorts late files, and files that depots send twice."""

import json

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.nightly import Nights, run_nightly, start_nightly
from support.outputs import damage_range
from support.records import make_records

DAYS = ["2027-02-27", "2027-02-28", "2027-03-01", "2027-03-02", "2027-03-03"]


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return Nights(cluster)


@pytest.mark.all_storages
def test_each_round_of_late_files_gets_the_next_output_and_a_retry_succeeds(nights):
    for name in ("a.dat", "b.dat.gz", "c.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
        assert "rangesort: " not in nights.sort_day(DAYS[0]).stderr
    assert nights.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1", f"{DAYS[0]}-late-2"]
    nights.check_outputs()


def test_file_that_arrives_during_the_job_is_sorted_by_the_same_command(cluster, storage):
    gated_job = GatedJob(cluster)
    [worker] = gated_job.add_workers(1)
    nightly = start_nightly(cluster, gated_job.job)
    worker.wait_for_fault("reduce.start", "block")
    late_records = make_records(10, seed=7)
    storage.write_file("input/late.dat", late_records.tobytes())
    gated_job.gate.open()

    assert nightly.wait_for_exit() == 0, nightly.read_log()
    check_output(gated_job.job)
    check_output(gated_job.job.replace(output="output-late-1", records=late_records))


@pytest.mark.all_storages
def test_files_of_other_nights_are_not_sorted_again(nights):
    nights.deliver_file(DAYS[1], "a.dat")
    nights.sort_day(DAYS[1])
    nights.deliver_file(DAYS[1], "late.dat")
    nights.sort_day(DAYS[1])

    # The last file reaches the directories of both days.
    nights.deliver_file(DAYS[1], "both.dat")
    for name in ("a.dat", "late.dat", "both.dat"):
        nights.copy_file(f"{DAYS[1]}/{name}", f"{DAYS[2]}/{name}")
    nights.deliver_file(DAYS[2], "b.dat")
    nights.sort_day(DAYS[2])
    nights.sort_day(DAYS[1])

    # The second late output is empty, and records the skip of both.dat.
    assert nights.list_outputs() == [DAYS[1], f"{DAYS[1]}-late-1", f"{DAYS[1]}-late-2", DAYS[2]]
    nights.check_outputs()


@pytest.mark.parametrize("is_late", [False, True], ids=["skipped", "late"])
def test_copy_with_reordered_records_needs_no_action(nights, is_late):
    nights.options = ("--duplicate-files", "skip")
    records = nights.deliver_file(DAYS[0], "a.dat")
    if is_late:
        nights.sort_day(DAYS[0])
    nights.storage.write_file(f"scans/{DAYS[0]}/copy.dat", records[::-1].tobytes())
    nights.deliver_file(DAYS[1], "b.dat")
    for day in (DAYS[0], DAYS[0], DAYS[1]):
        assert "no longer exists" not in nights.sort_day(day).stderr
    assert nights.list_outputs() == DAYS[:2]
    nights.check_outputs()
    jobs = nights.cluster.run_client("status")["jobs"]
    # Only a job's maps identify a copy that no output names.
    assert {job["state"] for job in jobs} == {"succeeded", *(["cancelled"] if is_late else [])}


def test_night_sorts_the_late_files_of_the_three_preceding_nights(nights):
    for day in DAYS[:4]:
        nights.deliver_file(day, "a.dat")
        nights.sort_day(day)
    for day in (DAYS[0], DAYS[1], DAYS[3], DAYS[4]):
        nights.deliver_file(day, "b.dat")
    nights.storage.delete_directory(f"scans/{DAYS[2]}")

    nights.sort_day(DAYS[4])

    assert set(nights.list_outputs()) == {*DAYS, f"{DAYS[1]}-late-1", f"{DAYS[3]}-late-1"}
    nights.sort_day(DAYS[4], RANGESORT_NIGHTLY_WINDOW_DAYS="4")
    nights.check_outputs()


def test_cumulative_input_is_sorted_whole_each_night(cluster, nights):
    records = nights.deliver_file("all", "a.dat")
    for day in DAYS[:2]:
        job = nights.make_job(day).replace(inputs=("scans/all",), records=records)
        run_nightly(cluster, job)
        check_output(job)


@pytest.mark.all_storages
def test_damaged_output_of_the_previous_night_does_not_prevent_the_job(nights):
    records = nights.deliver_file(DAYS[0], "a.dat")
    nights.sort_day(DAYS[0])
    url = damage_range(nights.make_job(DAYS[0]).replace(records=records), 0, "missing")
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[1]}/a.dat")
    records = nights.deliver_file(DAYS[1], "b.dat")
    assert url in nights.sort_day(DAYS[1], expected_status=1).stderr
    check_output(nights.make_job(DAYS[1]).replace(records=records))


@pytest.mark.parametrize("name, cause", [("late.dat", "multiple"), ("late.dat.tmp", "upload"),
                                         ("a.dat", "changed")])
@pytest.mark.parametrize("sorted_day", DAYS[:2])
def test_input_that_cannot_be_sorted_gives_status_4(nights, name, cause, sorted_day):
    records = nights.deliver_file(DAYS[0], "a.dat")
    nights.sort_day(DAYS[0])
    nights.storage.write_file(f"scans/{DAYS[0]}/{name}", {
        "late.dat": make_records(10, seed=99).tobytes()[:-1],
        "late.dat.tmp": make_records(10, seed=99).tobytes(),
        "a.dat": records.tobytes() + make_records(10, seed=99).tobytes()}[name])
    nights.deliver_file(DAYS[1], "b.dat")

    result = nights.sort_day(sorted_day, expected_status=4)

    assert name in result.stderr and cause in result.stderr
    assert set(nights.list_outputs()) == {DAYS[0], sorted_day}


def test_replaced_file_gives_status_4_on_every_attempt(nights):
    nights.deliver_file(DAYS[0], "a.dat")
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[0])
    nights.storage.delete_file(f"scans/{DAYS[0]}/a.dat")
    nights.deliver_file(DAYS[0], "a-v2.dat")
    for _ in range(2):
        assert f"{DAYS[0]}/a.dat" in nights.sort_day(DAYS[0], expected_status=4).stderr
    nights.check_outputs()


def test_replaced_late_file_gives_status_4_on_every_attempt(nights):
    for name in ("a.dat", "b.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
    nights.storage.delete_file(f"scans/{DAYS[0]}/b.dat")
    nights.deliver_file(DAYS[0], "b-v2.dat")
    for _ in range(2):
        assert "removed_sources" in nights.sort_day(DAYS[0], expected_status=4).stderr


def test_repaired_file_is_sorted_on_the_next_night(nights):
    nights.options = ("--max-bad-files", 1)
    nights.deliver_file(DAYS[0], "a.dat")
    content = nights.deliver_file(DAYS[0], "cut.dat").tobytes()
    nights.storage.write_file(f"scans/{DAYS[0]}/cut.dat", content[:-30])
    for _ in range(2):
        messages = nights.sort_day(DAYS[0], expected_status=4).stderr
        assert "cut.dat" in messages and "is complete" not in messages
    assert nights.list_outputs() == [DAYS[0]]
    job_table = nights.cluster.run_command("status", *nights.cluster.get_coordinator_option())
    assert job_table.stdout.split()[-1] == b"omitted_files=1"

    nights.deliver_file(DAYS[1], "a.dat")
    assert "cut.dat" in nights.sort_day(DAYS[1], expected_status=4).stderr

    nights.storage.write_file(f"scans/{DAYS[0]}/cut.dat", content)
    nights.sort_day(DAYS[1])
    result = nights.sort_day(DAYS[0])
    assert "is complete: each file is in one of output_count=2" in result.stderr.splitlines()[-1]
    [step] = json.loads(result.stdout)["next_steps"]
    assert step.startswith("read this output") and step.endswith(f"{DAYS[0]}-late-1")
    nights.check_outputs()


@pytest.mark.parametrize("name", ["cut.dat", "cut.dat.gz"])
def test_warnings_of_the_first_output_end_with_the_repair(nights, name):
    nights.options = ("--max-bad-files", 1)
    nights.deliver_file(DAYS[0], "a.dat")
    nights.deliver_file(DAYS[0], name)
    path = f"scans/{DAYS[0]}/{name}"
    content = nights.storage.read_file(path)
    nights.storage.write_file(path, content[:-30])
    for _ in range(2):
        assert path in nights.sort_day(DAYS[0], expected_status=4).stderr
    nights.storage.write_file(path, content)
    for _ in range(2):
        messages = nights.sort_day(DAYS[0]).stderr
        assert "warning:" not in messages and "omitted" not in messages
        assert "run rangesort-nightly again" not in messages and "succeeded" in messages
    nights.check_outputs()


def test_leftover_upload_is_a_bad_file_that_delays_no_other(nights):
    path = f"scans/{DAYS[0]}/a.dat.part"
    nights.storage.write_file(path, nights.deliver_file(DAYS[0], "a.dat")[:100].tobytes())
    assert "unfinished upload" in nights.sort_day(DAYS[0], expected_status=2).stderr
    nights.options = ("--max-bad-files", 1)
    for name in ("b.dat", "late.dat"):
        nights.deliver_file(DAYS[0], name)
        assert path in nights.sort_day(DAYS[0], expected_status=4).stderr
        nights.check_outputs()
    nights.storage.delete_file(path)
    nights.sort_day(DAYS[0])


def test_unrepaired_gzip_file_is_reported_as_bad_and_not_as_removed(nights):
    nights.options = ("--max-bad-files", 1)
    nights.deliver_file(DAYS[0], "a.dat.gz")
    nights.deliver_file(DAYS[0], "cut.dat.gz")
    path = f"scans/{DAYS[0]}/cut.dat.gz"
    nights.storage.write_file(path, nights.storage.read_file(path)[:-30])
    nights.sort_day(DAYS[0], expected_status=4)
    messages = nights.sort_day(DAYS[0], expected_status=4).stderr
    late_job_messages = messages.partition("for late files")[2]
    assert "input_malformed" in late_job_messages and "cut.dat.gz" in late_job_messages
    assert "removed_sources" not in messages and "--allow-empty" not in messages


def test_file_name_that_quotes_a_message_does_not_hide_its_refusal(nights):
    nights.deliver_file(DAYS[0], "a.dat")
    nights.sort_day(DAYS[0])
    nights.storage.write_file(f"scans/{DAYS[0]}/matches no file.dat", bytes(99))
    nights.deliver_file(DAYS[1], "a.dat")
    nights.sort_day(DAYS[1], expected_status=4)


def test_output_of_another_job_gets_no_late_output(cluster, nights):
    for day in DAYS[:2]:
        nights.deliver_file(day, "a.dat")
    nights.sort_day(DAYS[0])
    run_nightly(cluster, nights.make_job(DAYS[0]).replace(inputs=(f"scans/{DAYS[1]}",)),
                expected_status=2)
    assert nights.list_outputs() == [DAYS[0]]


def test_options_for_the_whole_input_do_not_apply_to_late_files(cluster, nights):
    config_path = cluster.directory / "job.toml"
    config_path.write_text("allow_empty = true\n")
    records = nights.deliver_file(DAYS[0], "a.dat")
    nights.options = ("--config", config_path, "--expect-records", len(records))
    nights.sort_day(DAYS[0])
    nights.sort_day(DAYS[0])
    assert nights.list_outputs() == [DAYS[0]]
    nights.deliver_file(DAYS[0], "b.dat")
    nights.sort_day(DAYS[0])
    nights.check_outputs()


def test_exclusions_in_the_config_file_are_not_overridden(cluster, nights):
    config_path = cluster.directory / "job.toml"
    config_path.write_text('exclude_sorted = ["other"]\n')
    for day in DAYS[:2]:
        nights.deliver_file(day, "a.dat")
    nights.sort_day(DAYS[0])
    nights.options = ("--config", config_path)
    assert "on the command line" in nights.sort_day(DAYS[1], expected_status=2).stderr


def test_command_for_a_late_output_adds_no_output(cluster, nights):
    for name in ("a.dat", "b.dat"):
        nights.deliver_file(DAYS[0], name)
        nights.sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "c.dat")
    run_nightly(cluster, nights.make_job(DAYS[0]).replace(
        output=f"sorted/{DAYS[0]}-late-1",
        options=("--exclude-sorted", nights.storage.get_url(f"sorted/{DAYS[0]}"))),
        expected_status=4)
    assert nights.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1"]
