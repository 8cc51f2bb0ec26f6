"""deploy/nightly.sh, which is installed as rangesort-nightly."""

import datetime
import json
import re
import shlex
import subprocess

import pytest

from support.checker import check_no_output, check_output
from support.cluster import BINARY, REPOSITORY
from support.gated_job import GatedJob
from support.nightly import SCRIPT, SYSTEM_PATH, run_nightly, start_nightly
from support.outputs import damage_range
from support.records import create_job, make_records

START_TIME = datetime.datetime.now(datetime.timezone.utc)
# In this time zone the date is that of START_TIME, and does not change during the tests.
NOON_TIME_ZONE = f"NOON{START_TIME.hour - 12}"


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(1000))


@pytest.mark.all_storages
def test_nightly_script_retries_and_reports_each_outcome(cluster, storage):
    job = create_job(storage, make_records(20_000))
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
    assert nightly.start().wait_for_exit() == 0, nightly.read_log()
    assert json.loads(nightly.stdout_path.read_text())["late_files"] == [
        storage.get_url("input/late.dat")]
    check_output(job.replace(output="output-late-1", records=late_records))

    url = damage_range(job, 0, "corrupt")
    assert nightly.start().wait_for_exit() == 1
    assert url in nightly.read_log()


def test_nightly_script_reports_an_input_warning(cluster, job):
    cluster.start_coordinator(faults="coordinator.late_files=eio")
    cluster.start(1)
    result = run_nightly(cluster, job, expected_status=4)
    assert "see input_warning" in result.stderr
    assert "late files are unknown" in json.loads(result.stdout)["input_warning"]
    check_output(job)


@pytest.mark.parametrize("verification", ["output", "full"])
def test_input_that_grows_after_its_map_gives_status_4(cluster, storage, verification):
    gated_job = GatedJob(cluster)
    gated_job.add_workers(2)
    nightly = start_nightly(cluster, gated_job.job, RANGESORT_NIGHTLY_VERIFY=verification)
    cluster.workers[0].wait_for_fault("reduce.start", "block")
    path = "input/scans-000001.dat"
    storage.write_file(path, storage.read_file(path) + bytes(100))
    gated_job.gate.open()

    assert nightly.wait_for_exit() == 4, nightly.read_log()
    assert storage.get_url(path) in json.loads(nightly.stdout_path.read_text())["input_warning"]
    assert "verified " in nightly.read_log()


@pytest.mark.parametrize("option_format", ["--secret-file {secret}", "--secret-file={secret}",
                                           "--config {config}"])
def test_verification_uses_the_secret_of_the_submission(cluster, job, option_format):
    cluster.start(1)
    config_path = cluster.directory / "job.toml"
    config_path.write_text(f'record_size = 100\nsecret_file = "{cluster.secret_path}"\n')
    options = option_format.format(secret=cluster.secret_path, config=config_path).split()
    del cluster.environment["RANGESORT_SECRET_FILE"]
    assert "verified " in run_nightly(cluster, job.replace(options=options)).stderr


def test_only_full_verification_reads_the_input_again(cluster, storage, job):
    [worker] = cluster.start(1, faults="input.read=sleep:0")
    run_nightly(cluster, job, RANGESORT_NIGHTLY_VERIFY="none")

    def count_reads(**environment):
        first_count = worker.count_faults("input.read")
        run_nightly(cluster, job, **environment)
        return worker.count_faults("input.read") - first_count

    assert 0 == count_reads(RANGESORT_NIGHTLY_VERIFY="none") < count_reads() < count_reads(
        RANGESORT_NIGHTLY_VERIFY="full")


def test_invalid_verification_mode_starts_no_job(cluster, job):
    cluster.start(1)
    result = run_nightly(cluster, job, expected_status=2, RANGESORT_NIGHTLY_VERIFY="yes")
    assert "must be output, full or none" in result.stderr
    assert cluster.run_client("status")["jobs"] == []


def test_dry_run_is_not_reported_as_a_sorted_night(cluster, job):
    cluster.start(1)
    run_nightly(cluster, job.replace(options=("--dry-run",)), expected_status=2,
                RANGESORT_NIGHTLY_VERIFY="none")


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


def run_service(cluster, name):
    """Runs a unit's command with the documented environment file, as systemd would."""
    (cluster.directory / "rangesort-nightly").unlink(missing_ok=True)
    (cluster.directory / "rangesort-nightly").symlink_to(SCRIPT)
    page = (REPOSITORY / "docs/nightly.md").read_text()
    config_path = cluster.directory / "nightly.toml"
    config_path.write_text(re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1])
    page = page.replace("/etc/rangesort/nightly.toml", str(config_path)).replace(
        "=/data/", f"={cluster.storage.root}/")
    unit = (REPOSITORY / f"deploy/rangesort-{name}.service").read_text()
    command = re.search(r"^ExecStart=(.*)$", unit, re.MULTILINE)[1]
    assert not re.search(r"[$%]", command.replace("$$", "")), "systemd would expand it"
    subprocess.run(shlex.split(command.replace("$$", "$")), check=True, env={
        **cluster.environment, **dict(re.findall(r"^(NIGHTLY_\w+)=(.*)$", page, re.MULTILINE)),
        "RANGESORT_COORDINATOR": cluster.coordinator_addresses[0], "TZ": NOON_TIME_ZONE,
        "PATH": f"{cluster.directory}:{BINARY.parent}:{SYSTEM_PATH}"})


def test_nightly_service_sorts_the_previous_day(cluster, storage):
    cluster.start(1)
    day = START_TIME.date() - datetime.timedelta(days=1)
    job = create_job(storage, make_records(1000), directory=f"scans/{day}", output=f"sorted/{day}")
    run_service(cluster, "nightly")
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
