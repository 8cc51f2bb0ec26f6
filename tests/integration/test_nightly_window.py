"""Exit status 0 of rangesort-nightly: each file of each night in the window is in one output."""

import json
import re
import shlex
import subprocess

import pytest

from support.cluster import REPOSITORY
from support.nightly import SYSTEM_PATH, Nights, run_nightly, start_nightly
from support.outputs import damage_range
from support.process import wait_until
from support.records import make_records

DAYS = [f"2027-03-{day:02}" for day in range(1, 9)]
# Daylight saving time starts on 2027-03-28 at 02:00, and on 2027-04-30 at 00:00.
BERLIN_TIME_ZONE = "CET-1CEST,M3.5.0,M10.5.0/3"
CAIRO_TIME_ZONE = "EET-2EEST,M4.5.5/0,M10.5.4/24"


@pytest.fixture
def nights(cluster):
    cluster.start(1)
    return Nights(cluster)


def sort_new_file(nights, day, name="a.dat", **arguments):
    nights.deliver_file(day, name)
    return nights.sort_day(day, **arguments)


def get_timer_command():
    unit = (REPOSITORY / "deploy/rangesort-nightly.service").read_text()
    return shlex.split(re.search(r"^ExecStart=(.*)$", unit, re.MULTILINE)[1].replace("$$", "$"))


def get_cron_command():
    page = (REPOSITORY / "docs/nightly.md").read_text()
    return ["sh", "-c", re.search(r"^30 0 \* \* \* rangesort (.*)$", page, re.MULTILINE)[1]]


@pytest.mark.parametrize("get_command", [get_timer_command, get_cron_command])
@pytest.mark.parametrize("time, expected_day", [
    ("2027-03-28 00:30", "2027-03-27"), ("2027-03-29 00:30", "2027-03-28"),
    ("2027-10-31 23:30", "2027-10-30"), ("2027-11-01 00:30", "2027-10-31")])
def test_schedule_names_the_previous_date_around_a_clock_change(tmp_path, get_command, time,
                                                                expected_day):
    (tmp_path / "rangesort-nightly").symlink_to("/bin/echo")
    arguments = subprocess.check_output(["faketime", time, *get_command()], text=True, env={
        "PATH": f"{tmp_path}:{SYSTEM_PATH}", "TZ": BERLIN_TIME_ZONE, "NIGHTLY_OPTIONS": "",
        "NIGHTLY_INPUT": "/data/scans", "NIGHTLY_OUTPUT": "/data/sorted",
        "RANGESORT_COORDINATOR": "127.0.0.1:7400"}).split()
    assert arguments[1:3] == [f"/data/scans/{expected_day}", f"/data/sorted/{expected_day}"]


@pytest.mark.parametrize("time_zone, day", [
    (CAIRO_TIME_ZONE, "2027-04-30"), (CAIRO_TIME_ZONE, "2027-04-29"),
    (BERLIN_TIME_ZONE, "2027-03-28")])
def test_timers_start_the_service_once_on_each_date(tmp_path, time_zone, day):
    (tmp_path / "systemctl").symlink_to("/bin/echo")
    environment = {"PATH": f"{tmp_path}:{SYSTEM_PATH}", "TZ": time_zone}

    def read_values(unit_name, key):
        unit = (REPOSITORY / "deploy" / unit_name).read_text()
        return re.findall(rf"^{key}=(.*)$", unit, re.MULTILINE)

    start_count = 0
    for timer in ["rangesort-nightly.timer", *read_values("rangesort-nightly.timer", "Wants")]:
        events = subprocess.check_output(
            ["systemd-analyze", "calendar", "--base-time", f"{day[:8]}{int(day[8:]) - 1} 12:00",
             *read_values(timer, "OnCalendar")], text=True, env=environment)
        for time in re.findall(rf"Next elapse: \w+ ({day} \S+)", events):
            [command] = read_values(timer.replace(".timer", ".service"), "ExecStart")
            start_count += timer == "rangesort-nightly.timer" or subprocess.check_output(
                ["faketime", time, *shlex.split(command)], text=True, env=environment
            ) == "start --no-block rangesort-nightly.service\n"
    assert start_count == 1


@pytest.mark.all_storages
@pytest.mark.parametrize("has_upload", [False, True], ids=["accepted", "refused"])
def test_night_with_files_but_no_output_is_reported_until_it_is_sorted(nights, has_upload):
    nights.sort_day(DAYS[0], expected_status=2)
    nights.deliver_file(DAYS[0], "a.dat.gz")
    if has_upload:
        nights.storage.write_file(f"scans/{DAYS[0]}/b.dat.part", bytes(50))
    for day in (DAYS[1], DAYS[3]):
        messages = sort_new_file(nights, day, expected_status=4).stderr
        assert f"scans/{DAYS[0]} is not sorted" in messages and "is complete" not in messages
    assert nights.list_outputs() == [DAYS[1], DAYS[3]]
    if has_upload:
        nights.storage.delete_file(f"scans/{DAYS[0]}/b.dat.part")
    nights.sort_day(DAYS[0])
    nights.sort_day(DAYS[3])
    nights.check_outputs()


def test_nights_without_new_records_or_not_yet_due_need_no_output(nights):
    config_path = nights.cluster.directory / "job.toml"
    config_path.write_text('exclude = ["*.md5"]\n')
    nights.options = ("--config", config_path)
    sort_new_file(nights, DAYS[0])
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[1]}/copy.dat")
    nights.storage.write_file(f"scans/{DAYS[2]}/a.md5", b"text\n")
    nights.storage.write_file(f"scans/{DAYS[3]}/empty.dat", b"")
    nights.deliver_file(DAYS[5], "a.dat")
    sort_new_file(nights, DAYS[4])
    assert nights.list_outputs() == [DAYS[0], DAYS[4]]


def test_night_whose_output_was_deleted_is_not_sorted_again(nights):
    sort_new_file(nights, DAYS[0])
    nights.delete_output(DAYS[0])
    assert "archive the input" in sort_new_file(nights, DAYS[1], expected_status=4).stderr
    nights.storage.delete_directory(f"scans/{DAYS[0]}")
    nights.sort_day(DAYS[1])
    assert nights.list_outputs() == [DAYS[1]]


@pytest.mark.parametrize("name, expected_status", [(None, 2), ("cut.dat", 2), ("cut.dat.gz", 1)],
                         ids=["empty", "refused", "failed"])
def test_night_without_success_sorts_the_late_files_of_other_nights(nights, name, expected_status):
    sort_new_file(nights, DAYS[0])
    nights.deliver_file(DAYS[0], "late.dat")
    if name:
        nights.deliver_file(DAYS[1], name)
        nights.deliveries.pop()
        path = f"scans/{DAYS[1]}/{name}"
        nights.storage.write_file(path, nights.storage.read_file(path)[:-30])
    assert json.loads(nights.sort_day(DAYS[1], expected_status=expected_status).stdout)["error"]
    nights.check_outputs()


@pytest.mark.all_storages
def test_file_that_a_later_night_skipped_is_sorted_once_its_holder_is_sorted_again(nights):
    nights.deliver_file(DAYS[0], "misplaced.dat")
    sort_new_file(nights, DAYS[0])
    nights.copy_file(f"{DAYS[0]}/misplaced.dat", f"{DAYS[3]}/moved.dat")
    sort_new_file(nights, DAYS[3])
    nights.storage.delete_file(f"scans/{DAYS[0]}/misplaced.dat")
    nights.delete_output(DAYS[0])
    nights.sort_day(DAYS[0])
    nights.check_outputs()


def test_late_output_that_outlives_the_first_one_is_not_sorted_again(nights):
    for name in ("a.dat", "late.dat"):
        sort_new_file(nights, DAYS[0], name)
    nights.delete_output(DAYS[0])
    for _ in range(2):
        nights.sort_day(DAYS[0])
        nights.check_outputs()


def deliver_shared_file(nights):
    for day in DAYS[:2]:
        nights.deliver_file(day, "own.dat")
    nights.deliver_file(DAYS[0], "shared.dat")
    nights.copy_file(f"{DAYS[0]}/shared.dat", f"{DAYS[1]}/shared.dat")


def count_jobs(cluster):
    return len(cluster.run_client("status")["jobs"])


@pytest.mark.all_storages
@pytest.mark.parametrize("is_interrupted", [False, True], ids=["concurrent", "interrupted"])
def test_night_excludes_the_output_of_an_unfinished_job(cluster, is_interrupted):
    cluster.start_coordinator()
    nights = Nights(cluster)
    deliver_shared_file(nights)
    first = nights.start_day(DAYS[0])
    wait_until(lambda: count_jobs(cluster), "the first job is accepted")
    if is_interrupted:
        first.kill()
    second = nights.start_day(DAYS[1])
    wait_until(lambda: re.search("^waiting for", second.read_log(), re.MULTILINE)
               or count_jobs(cluster) == 2, "the second command waits")
    cluster.start(1)
    assert second.wait_for_exit() == 0, second.read_log()
    assert is_interrupted or first.wait_for_exit() == 0, first.read_log()
    nights.check_outputs()


def test_command_that_an_unfinished_job_refuses_starts_no_late_job(cluster):
    [worker] = cluster.start(1)
    nights = Nights(cluster)
    sort_new_file(nights, DAYS[0])
    worker.kill()
    nights.deliver_file(DAYS[0], "late.dat")
    job = nights.make_job(DAYS[1]).replace(records=nights.deliver_file(DAYS[1], "a.dat"))
    cluster.submit_job(job.replace(key="0:10"))
    nights.sort_day(DAYS[1], "--timeout", "1s", expected_status=2, RANGESORT_NIGHTLY_ATTEMPTS="1")
    assert count_jobs(cluster) == 2


def test_nights_that_start_together_sort_a_file_once(nights):
    deliver_shared_file(nights)
    commands = [nights.start_day(day) for day in DAYS[:2]]
    # If the second night is first, it reports that the other has no output.
    assert [command.wait_for_exit() for command in commands] in ([0, 0], [0, 4])
    nights.check_outputs()


def test_unfinished_job_of_other_outputs_delays_no_urgent_night(cluster, storage):
    cluster.start_coordinator()
    nights = Nights(cluster, "--priority", 1)
    records = nights.deliver_file(DAYS[0], "a.dat")
    cluster.submit_job(nights.make_job(DAYS[0]).replace(output=f"other/{DAYS[0]}", options=(),
                                                        records=records))
    nightly = nights.start_day(DAYS[0])
    wait_until(lambda: count_jobs(cluster) == 2, "the urgent job is accepted")
    cluster.start(1)
    assert nightly.wait_for_exit() == 0, nightly.read_log()


@pytest.mark.parametrize("has_other_key", [False, True])
def test_file_in_two_outputs_is_reported_until_a_night_is_sorted_again(nights, has_other_key):
    deliver_shared_file(nights)
    if has_other_key:
        nights.deliver_file("2027-02-28", "a.dat")
        nights.deliveries.pop()
        run_nightly(nights.cluster, nights.make_job("2027-02-28").replace(key="0:10"))
    for day in DAYS[:2]:
        nights.sort_day(day, RANGESORT_NIGHTLY_WINDOW_DAYS="0")
    for day in DAYS[:2]:
        messages = nights.sort_day(day, expected_status=4).stderr
        assert "two outputs hold one file" in messages and "shared.dat" in messages
    nights.delete_output(DAYS[1])
    nights.sort_day(DAYS[1])
    if has_other_key:
        nights.delete_output("2027-02-28")
    nights.check_outputs()


def test_lock_delays_only_nights_that_can_share_a_file_and_obeys_the_timeout(cluster):
    cluster.start_coordinator()
    nights = Nights(cluster)
    days = ["depot1/2027-03-01", "depot1/2027-03-10", "depot1/2027-03-11", "depot2/2027-03-01"]
    for day in days:
        nights.deliver_file(day, "a.dat")
    start_nightly(cluster, nights.make_job(days[0]))
    wait_until(lambda: count_jobs(cluster), "the first job is accepted")
    for day in days[1:]:
        result = nights.sort_day(day, "--timeout", "1s500ms", expected_status=3,
                                 RANGESORT_NIGHTLY_ATTEMPTS="1")
        assert json.loads(result.stdout)["error"]
        assert ("lock_file=" in result.stderr) == (day == days[1])


def test_unreadable_output_stops_only_the_jobs_that_exclude_it(nights):
    (nights.storage.root / "sorted").mkdir()
    (nights.storage.root / "sorted" / DAYS[0]).symlink_to(DAYS[0])
    sort_new_file(nights, DAYS[4])
    assert DAYS[0] in sort_new_file(nights, DAYS[3], expected_status=1).stderr
    assert nights.list_outputs() == [DAYS[4]]


@pytest.mark.parametrize("option", ["--input", "--input-list"])
def test_other_inputs_do_not_make_a_night_without_input_unsorted(cluster, nights, option):
    def sort_day(day):
        nights.deliver_file(day, "a.dat")
        nights.deliver_file("shared", f"{day}.dat")
        value = nights.storage.get_url("scans/shared")
        if option == "--input-list":
            (cluster.directory / f"{day}.txt").write_text(value)
            value = cluster.directory / f"{day}.txt"
        nights.sort_day(day, option, value)

    sort_day(DAYS[0])
    nights.deliver_file(DAYS[0], "late.dat")
    sort_day(DAYS[2])
    nights.check_outputs()


def test_full_verification_accepts_a_renamed_late_file(nights):
    for name in ("a.dat", "late.dat"):
        sort_new_file(nights, DAYS[0], name, RANGESORT_NIGHTLY_VERIFY="full")
    directory = nights.storage.root / "scans" / DAYS[0]
    (directory / "late.dat").rename(directory / "renamed.dat")
    nights.sort_day(DAYS[0], RANGESORT_NIGHTLY_VERIFY="full")


def test_outputs_may_differ_in_their_key_and_keep_duplicates(cluster, nights):
    sort_new_file(nights, DAYS[0])
    nights.deliver_file(DAYS[1], "a.dat")
    run_nightly(cluster, nights.make_job(DAYS[1]).replace(key="0:10"))

    config_path = cluster.directory / "job.toml"
    config_path.write_text('duplicate_files = "keep"\n')
    nights.options = ("--config", config_path)
    content = nights.deliver_file(DAYS[6], "a.dat").tobytes()
    nights.storage.write_file(f"scans/{DAYS[7]}/grown.dat", content + bytes(100))
    for day in DAYS[6:]:
        nights.sort_day(day)


def test_night_runs_without_a_writable_home_directory(nights):
    assert "lock_file=" in sort_new_file(nights, DAYS[0], HOME="/dev/null").stderr
    nights.check_outputs()


@pytest.mark.parametrize("previous_day, day, time_zone", [
    ("2027-04-29", "2027-04-30", CAIRO_TIME_ZONE),
    ("2027-03/2027-03-31", "2027-04/2027-04-01", "UTC0"),
    ("2026/12/31/2026-12-31", "2027/01/01/2027-01-01", "UTC0"),
    ("2026/202612/2026-12-31", "2027/202701/2027-01-01", "UTC0"),
    ("year=2026/month=12/day=2026-12-31", "year=2027/month=01/day=2027-01-01", "UTC0"),
    ("year=2027/month=3/day=9/2027-03-09", "year=2027/month=3/day=10/2027-03-10", "UTC0"),
    ("2027/9/2027-09-30", "2027/10/2027-10-01", "UTC0"),
    ("2027/09/2027-09-30", "2027/10/2027-10-01", "UTC0"),
    ("2027/10/9/2027-10-09", "2027/10/10/2027-10-10", "UTC0"),
    ("2027-03-09/2027/03/09", "2027-03-10/2027/03/10", "UTC0"),
    ("v2027/2027-01-15/04/2026-12-31", "v2027/2027-01-15/04/2027-01-01", "UTC0")])
def test_window_reaches_the_previous_night(nights, previous_day, day, time_zone):
    sort_new_file(nights, previous_day, TZ=time_zone)
    nights.deliver_file(previous_day, "late.dat")
    nights.copy_file(f"{previous_day}/a.dat", f"{day}/copy.dat")
    sort_new_file(nights, day, "b.dat", TZ=time_zone)
    nights.check_outputs()


def test_late_file_is_sorted_although_another_input_is_archived_or_newer(nights):
    def sort_day(day):
        nights.sort_day(day, "--input", nights.storage.get_url(f"scans/partner/{day}"))

    sort_new_file(nights, DAYS[0])
    for day in DAYS[1:3]:
        nights.deliver_file(day, "a.dat")
        nights.deliver_file(f"partner/{day}", "a.dat")
        sort_day(day)
    nights.storage.delete_directory(f"scans/partner/{DAYS[1]}")
    for day in DAYS[:2]:
        nights.deliver_file(day, "late.dat")
    sort_day(DAYS[2])
    nights.check_outputs()
    nights.storage.delete_directory(f"scans/{DAYS[1]}")
    sort_day(DAYS[2])


def test_listed_input_that_is_archived_hides_no_late_file(cluster, nights):
    def sort_day(day, **arguments):
        (cluster.directory / f"{day}.txt").write_text("".join(
            nights.storage.get_url(f"scans/{depot}/{day}\n") for depot in "ab"))
        return nights.sort_day(day, "--input-list", cluster.directory / f"{day}.txt", **arguments)

    for day in DAYS[:2]:
        for directory in (day, f"a/{day}", f"b/{day}"):
            nights.deliver_file(directory, "a.dat")
        sort_day(day)
    nights.storage.delete_directory(f"scans/a/{DAYS[0]}")
    nights.deliver_file(f"b/{DAYS[0]}", "late.dat")
    assert f"a/{DAYS[0]}: matches no file" in sort_day(DAYS[1], expected_status=4).stderr


@pytest.mark.parametrize("damage", ["missing", "corrupt"])
def test_damaged_late_output_fails_each_command_of_its_window(nights, damage):
    for name in ("a.dat", "late.dat"):
        sort_new_file(nights, DAYS[0], name)
    url = damage_range(nights.make_job(DAYS[0]).replace(output=f"sorted/{DAYS[0]}-late-1",
                                                        records=nights.deliveries[1]), 0, damage)
    nights.deliver_file(DAYS[1], "a.dat")
    for day in DAYS[:2]:
        assert url in nights.sort_day(day, expected_status=1).stderr
    assert DAYS[1] in nights.list_outputs()


@pytest.mark.parametrize("day", DAYS[:2])
def test_failed_and_unfinished_late_jobs_keep_their_exit_status(cluster, storage, day):
    [worker] = cluster.start(1, "--scratch-limit", "2MB")
    nights = Nights(cluster)
    for sorted_day in DAYS[:2]:
        sort_new_file(nights, sorted_day)
    worker.kill()
    nights.deliver_file(DAYS[0], "late.dat")
    nights.sort_day(day, "--timeout", "1s", expected_status=3, RANGESORT_NIGHTLY_ATTEMPTS="1",
                    RANGESORT_NIGHTLY_VERIFY="none")
    assert cluster.run_client("status")["jobs"][-1]["output"].endswith("-late-1")
    worker.start()
    nights.sort_day(day)
    nights.check_outputs()

    storage.write_file(f"scans/{DAYS[0]}/large.dat", make_records(100_000, seed=99).tobytes())
    assert "scratch_exhausted" in nights.sort_day(day, expected_status=1).stderr


def test_empty_night_that_was_allowed_can_be_repeated(nights):
    (nights.storage.root / "scans" / DAYS[0]).mkdir(parents=True)
    for _ in range(2):
        nights.sort_day(DAYS[0], "--allow-empty")
    sort_new_file(nights, DAYS[1])


@pytest.mark.all_storages
@pytest.mark.parametrize("record_step", [1, -1], ids=["exact", "reordered"])
def test_night_of_copies_gets_an_empty_output(nights, record_step):
    sort_new_file(nights, DAYS[0])
    nights.storage.write_file(f"scans/{DAYS[1]}/copy.dat",
                              nights.deliveries[0][::record_step].tobytes())
    nights.deliver_file(DAYS[0], "late.dat")
    for _ in range(2):
        assert json.loads(nights.sort_day(DAYS[1]).stdout)["input_bytes"] == 0
    assert nights.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1", DAYS[1]]
    nights.check_outputs()


def test_night_of_empty_files_is_refused(nights):
    sort_new_file(nights, DAYS[0])
    nights.storage.write_file(f"scans/{DAYS[1]}/empty.dat", b"")
    nights.sort_day(DAYS[1], expected_status=2)
    assert nights.list_outputs() == [DAYS[0]]
