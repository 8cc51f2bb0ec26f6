"""The arguments and exit statuses of rangesort-nightly, and the schedules that run it."""

import datetime
import json
import re
import shlex
import subprocess

import pytest

from support.checker import check_no_output, check_output
from support.cluster import BINARY, REPOSITORY
from support.nightly import (SCRIPT, SEARCH_PATH, SYSTEM_PATH, get_nightly_arguments, run_nightly,
                             start_nightly)
from support.nights import DAYS
from support.outputs import damage_range
from support.process import TIMEOUT_SECONDS, wait_until
from support.records import create_job, make_records

DAY, NEXT_DAY = DAYS[:2]
START_TIME = datetime.datetime.now(datetime.timezone.utc)
# In this time zone the date is that of START_TIME, and does not change during the tests.
NOON_TIME_ZONE = f"NOON{START_TIME.hour - 12}"
# Daylight saving time starts on 2027-03-28 at 02:00, and on 2027-04-30 at 00:00.
BERLIN_TIME_ZONE = "CET-1CEST,M3.5.0,M10.5.0/3"
CAIRO_TIME_ZONE = "EET-2EEST,M4.5.5/0,M10.5.4/24"


@pytest.mark.all_storages
def test_command_without_a_date_reports_each_outcome(cluster, storage):
    job = create_job(storage, make_records(20_000), output="sorted/output")
    nightly = start_nightly(cluster, job.replace(options=("--connect-timeout", "1s")),
                            RANGESORT_NIGHTLY_RETRY_SECONDS="0", RANGESORT_NIGHTLY_ATTEMPTS="1")
    assert nightly.wait_for_exit() == 3
    check_no_output(job)

    nightly.environment["RANGESORT_NIGHTLY_ATTEMPTS"] = "200"
    nightly.start().wait_for_log("outcome unknown after attempt 1 of 200")
    cluster.start(2)
    assert nightly.wait_for_exit() == 0, nightly.read_log()
    assert json.loads(nightly.stdout_path.read_text())["state"] == "succeeded"
    check_output(job)

    late_records = make_records(10, seed=7)
    storage.write_file("input/late.dat", late_records.tobytes())
    run_nightly(cluster, job)
    check_output(job.replace(output="sorted/output-late-1", records=late_records))

    url = damage_range(job, 0, "missing")
    assert url in run_nightly(cluster, job, expected_status=1).stderr


@pytest.mark.parametrize("name, value",
                         [("VERIFY", "yes"), ("VERIFY", "full"), ("WINDOW_DAYS", "0")])
def test_removed_variable_starts_no_job(nights, name, value):
    nights.deliver_file(f"{DAY}/a.dat")
    nights.cluster.environment[f"RANGESORT_NIGHTLY_{name}"] = value
    assert name in nights.run_nightly(DAY, expected_status=2).stderr
    assert nights.list_jobs() == []


def test_cumulative_input_is_sorted_whole_each_night(cluster, nights):
    paths = []
    for day in (DAY, NEXT_DAY):
        paths.append(f"all/{day}.dat")
        nights.add_files(paths[-1])
        job = nights.make_nightly_job(day, "--identity-scope", "partition")
        run_nightly(cluster, job.replace(inputs=("scans/all",)))
        nights.check_output(day, *paths)
    nights.check_records([nights.expected_files[path] for path in (paths[0], *paths)])


@pytest.mark.parametrize("option_format", ["--secret-file {secret}", "--secret-file={secret}",
                                           "--config {config}"])
def test_secret_may_be_an_option(cluster, nights, option_format):
    config_path = cluster.directory / "job.toml"
    config_path.write_text(f'record_size = 100\nsecret_file = "{cluster.secret_path}"\n')
    nights.options = option_format.format(secret=cluster.secret_path, config=config_path).split()
    del cluster.environment["RANGESORT_SECRET_FILE"]
    nights.sort_new_files(f"{DAY}/a.dat", f"{DAY}/late.dat")
    nights.check_complete()


def test_repeat_reads_no_input_and_needs_no_worker(cluster, nights):
    nights.sort_new_files(f"{DAY}/a.dat")
    cluster.workers[0].kill()
    wait_until(lambda: cluster.list_workers()[0]["state"] == "lost", "the loss of the worker")
    result = nights.run_sync("--timeout", "1s", "--verify-bytes", 0,
                             environment={"RANGESORT_FAULTS": "input.read=eio"})
    assert "fault injected" not in result.stderr


@pytest.mark.parametrize("is_late", [False, True], ids=["first_job", "late_job"])
@pytest.mark.parametrize("option", ["--dry-run", "--detach"])
def test_command_that_publishes_nothing_does_not_report_a_sorted_night(cluster, nights, option,
                                                                       is_late):
    if is_late:
        nights.sort_new_files(f"{DAY}/a.dat")
    cluster.workers[0].kill()
    nights.deliver_file(f"{DAY}/b.dat")
    result = nights.run_nightly(DAY, option, expected_status=0 if option == "--dry-run" else 2)
    assert "complete" not in result.stderr
    assert len(nights.list_outputs()) == len(nights.list_jobs()) == is_late


@pytest.mark.parametrize("home, output_suffix", [(None, "//"), ("/dev/null", "/./")])
def test_command_needs_no_home_directory_and_accepts_a_piped_config(cluster, nights, home,
                                                                    output_suffix):
    arguments = get_nightly_arguments(cluster.coordinator_addresses[0],
                                      nights.make_nightly_job(DAY, "--config", "/dev/stdin"))
    arguments[2] += output_suffix
    environment = {**cluster.environment, "PATH": SEARCH_PATH, "HOME": home}
    nights.deliver_file(f"{DAY}/replay.dat")
    for name in ("a.dat", "b.dat"):
        nights.add_files(f"{DAY}/{name}")
        subprocess.run([SCRIPT, *arguments], input=b'exclude = ["replay.dat"]\n', check=True,
                       env={key: value for key, value in environment.items() if value},
                       timeout=TIMEOUT_SECONDS)
    assert nights.list_outputs() == [DAY, f"{DAY}-late-1"]
    nights.check_complete()


def test_documented_cron_entry_sorts_the_previous_day(cluster, storage, tmp_path):
    cluster.start(1)
    job = create_job(storage, make_records(1000), directory="scans/2027-03-07",
                     output="sorted/2027-03-07")
    (tmp_path / "rangesort-nightly").symlink_to(SCRIPT)
    page = (REPOSITORY / "docs/nightly.md").read_text()
    (tmp_path / "nightly.toml").write_text(re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1])
    crontab = (f"RANGESORT_SECRET_FILE={cluster.secret_path}\n"
               + re.search(r"```crontab\n(.*?)```", page, re.DOTALL)[1])
    for documented_text, test_text in {
            "/usr/local/bin": f"{tmp_path}:{BINARY.parent}:{SYSTEM_PATH}",
            "/etc/rangesort/": f"{tmp_path}/", "/data/": f"{storage.root}/",
            "127.0.0.1:7400": cluster.coordinator_addresses[0],
            "yesterday": "2027-03-08 yesterday"}.items():
        assert documented_text in crontab
        crontab = crontab.replace(documented_text, str(test_text))
    *assignments, entry = crontab.splitlines()
    assert "%" not in entry, "cron ends a command at a percent sign"

    # As under cron, the environment holds only HOME and the table's own variables.
    subprocess.run(["/bin/sh", "-c", entry.split(maxsplit=6)[6]], check=True,
                   env={"HOME": str(tmp_path), **dict(line.split("=", 1) for line in assignments)})

    check_output(job)


def read_unit_command(name, options):
    """Returns a unit's command as systemd expands it, with `options` in NIGHTLY_OPTIONS."""
    unit = (REPOSITORY / f"deploy/rangesort-{name}.service").read_text()
    command = re.search(r"^ExecStart=(.*) \$NIGHTLY_OPTIONS$", unit, re.MULTILINE)[1]
    assert not re.search(r"[$%]", command.replace("$$", "")), "systemd would expand it"
    return shlex.split(command.replace("$$", "$")) + shlex.split(options)


def run_service(cluster, name, options=""):
    """Runs a unit's command with the documented environment file, as systemd would."""
    (cluster.directory / "rangesort-nightly").unlink(missing_ok=True)
    (cluster.directory / "rangesort-nightly").symlink_to(SCRIPT)
    page = (REPOSITORY / "docs/nightly.md").read_text()
    config_path = cluster.directory / "nightly.toml"
    config_path.write_text(re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1])
    page = page.replace("/etc/rangesort/nightly.toml", str(config_path)).replace(
        "=/data/", f"={cluster.storage.root}/")
    variables = dict(re.findall(r"^(NIGHTLY_\w+)=(.*)$", page, re.MULTILINE))
    command = read_unit_command(name, f"{variables['NIGHTLY_OPTIONS']} {options}")
    subprocess.run(command, check=True, env={
        **cluster.environment, **variables,
        "RANGESORT_COORDINATOR": cluster.coordinator_addresses[0], "TZ": NOON_TIME_ZONE,
        "PATH": f"{cluster.directory}:{BINARY.parent}:{SYSTEM_PATH}"})


def test_nightly_service_sorts_the_previous_day(cluster, storage):
    cluster.start(1)
    day = START_TIME.date() - datetime.timedelta(days=1)
    job = create_job(storage, make_records(1000), directory=f"scans/{day}", output=f"sorted/{day}")
    run_service(cluster, "nightly")
    check_output(job)


def test_nightly_service_removes_the_quotes_of_its_options(cluster, storage):
    cluster.start(1)
    day = START_TIME.date() - datetime.timedelta(days=1)
    job = create_job(storage, make_records(1000), directory=f"scans/{day}", output=f"sorted/{day}")
    storage.write_file(f"scans/{day}/test 1.dat", make_records(10, seed=7).tobytes())
    run_service(cluster, "nightly", "--exclude 'test *'")
    check_output(job)


def test_prepare_service_prepares_the_current_day(cluster, storage):
    cluster.start(1)
    day = START_TIME.date()
    run_service(cluster, "prepare")
    job = create_job(storage, make_records(1000), directory=f"scans/{day}", output=f"sorted/{day}")
    run_service(cluster, "prepare")
    [status] = cluster.run_client("status")["jobs"]
    assert status["state"] == "prepared" and status["output"] == storage.get_url(job.output)
    check_no_output(job)


def get_timer_command():
    return read_unit_command("nightly", "")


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
