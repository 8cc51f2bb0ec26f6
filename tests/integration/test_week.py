"""Weeks of nightly sorts on MinIO, with the mistakes of depots, and the billing run."""

import collections
import csv
import json
import subprocess
import sys

import pytest

from support.cluster import REPOSITORY
from support.nightly import Nights, run_nightly, split_records, start_nightly
from support.process import wait_until
from support.records import Job

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

DAYS = [f"2027-03-{day:02}" for day in range(1, 8)]
HEADER = b"SCANS v2" + bytes(8)
SHARD_COUNT = 3


def run_billing(cluster, output_url, csv_path):
    """Returns the scan counts of the billing example, in the order of its rows."""
    subprocess.run([sys.executable, REPOSITORY / "examples/total_scans.py", output_url, csv_path,
                    "--shards", str(SHARD_COUNT)], check=True,
                   env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    return [int(row["scan_count"]) for row in csv.DictReader(csv_path.read_text().splitlines())]


def test_billing_counts_each_scan_of_a_week_once(cluster, storage, tmp_path):
    cluster.start(2)
    nights = Nights(cluster, "--header-bytes", len(HEADER), "--exclude", "*.md5")

    def deliver_file(day, name):
        nights.deliver_file(day, name, HEADER)
        storage.write_file(f"scans/{day}/{name}.md5", b"d41d8cd98f00b204e9800998ecf8427e\n")

    for day in DAYS:
        deliver_file(day, "depot-a.dat")
        deliver_file(day, "depot-b.dat.gz")
        nights.sort_day(day)
    for day, name in [(DAYS[1], "depot-c.dat.gz"), (DAYS[4], "depot-c.dat.zst"),
                      (DAYS[1], "depot-d.dat")]:
        deliver_file(day, name)
        nights.sort_day(day)

    first_url, *other_urls = nights.list_output_urls()
    weekly_job = Job(storage, None, inputs=(f"sorted/{DAYS[0]}",), output="weekly",
                     options=tuple(part for url in other_urls for part in ("--input", url)))
    run_nightly(cluster, weekly_job)
    weekly_url = storage.get_url("weekly")

    expected_records = nights.list_expected_records()
    expected_totals = sorted(collections.Counter(
        record[:20] for record in expected_records).items())
    weekly_content = cluster.run_command("read", weekly_url).stdout
    assert sorted(split_records(weekly_content)) == expected_records
    assert run_billing(cluster, weekly_url, tmp_path / "totals.csv") == [
        count for _, count in expected_totals]

    # Reading the nightly outputs together gives the same, and each parcel is in one shard.
    shards = [cluster.run_command("read", first_url, *other_urls,
                                  "--shard", f"{index}/{SHARD_COUNT}").stdout
              for index in range(SHARD_COUNT)]
    assert b"".join(shards) == weekly_content
    assert [total for shard in shards for total in collections.Counter(
        record[:20] for record in split_records(shard)).items()] == expected_totals

    # The weekly output already holds every late file.
    repeated_job = Job(storage, None, inputs=("weekly",), output="twice",
                       options=("--input", storage.get_url(f"sorted/{DAYS[1]}-late-2")))
    assert "depot-d.dat" in run_nightly(cluster, repeated_job, expected_status=2).stderr


def test_week_of_depot_mistakes_needs_no_command_by_hand(cluster, storage):
    config_path = cluster.directory / "nightly.toml"
    config_path.write_text(f'header_bytes = {len(HEADER)}\nheader_prefix = "SCANS"\n'
                           'max_bad_files = 2\nduplicate_files = "skip"\ndeadline = "4h"\n')
    nights = Nights(cluster, "--config", config_path)
    gate = cluster.create_gate()
    gate.open()
    workers = cluster.start(3, faults=gate.make_rule("reduce.start"))

    def prepare_day(day):
        status = json.loads(nights.sort_day(day, "--prepare").stdout)
        assert status["state"] == "prepared" and day not in nights.list_outputs()
        return status

    def deliver_usual_files(day):
        """Returns the status of the day's last preparation."""
        nights.sort_day(day, "--prepare")
        nights.deliver_file(day, "depot-a.dat", HEADER)
        prepare_day(day)
        nights.deliver_file(day, "depot-b.dat.gz")
        status = prepare_day(day)
        nights.deliver_file(day, "depot-c.dat.zst", HEADER)
        return status

    def sort_night(day, **arguments):
        return json.loads(nights.sort_day(day, **arguments).stdout)

    prepared = deliver_usual_files(DAYS[0])
    status = sort_night(DAYS[0])
    assert status["job_id"] == prepared["job_id"] and status["maps"]["reruns"] == 0

    # A file of the first day is late.
    nights.deliver_file(DAYS[0], "depot-d.dat")
    deliver_usual_files(DAYS[1])
    sort_night(DAYS[1])

    # An upload is truncated, and is repaired two days later.
    truncated_path = f"scans/{DAYS[2]}/depot-d.dat.gz"
    nights.deliver_file(DAYS[2], "depot-d.dat.gz", HEADER)
    content = storage.read_file(truncated_path)
    storage.write_file(truncated_path, content[:-1000])
    deliver_usual_files(DAYS[2])
    [omitted_file] = sort_night(DAYS[2], expected_status=4)["omitted_files"]
    assert omitted_file["url"] == storage.get_url(truncated_path)

    # A file is sent again under another name.
    deliver_usual_files(DAYS[3])
    nights.copy_file(f"{DAYS[3]}/depot-a.dat", f"{DAYS[3]}/resent.dat")
    assert truncated_path in nights.sort_day(DAYS[3], expected_status=4).stderr

    # Yesterday's file is sent again.
    storage.write_file(truncated_path, content)
    nights.copy_file(f"{DAYS[3]}/depot-b.dat.gz", f"{DAYS[4]}/yesterday.dat.gz")
    deliver_usual_files(DAYS[4])
    sort_night(DAYS[4])

    # A worker is lost with its runs while the ranges are written.
    job_id = deliver_usual_files(DAYS[5])["job_id"]
    gate.close()
    block_count = cluster.count_faults("reduce.start", "block")
    nightly = start_nightly(cluster, nights.make_job(DAYS[5]))
    wait_until(lambda: cluster.count_faults("reduce.start", "block") > block_count,
               "a reducer is blocked")
    max(workers, key=lambda worker: cluster.get_worker_status(worker)["run_count"]).destroy()
    cluster.wait_for_events(job_id, "worker_lost")
    gate.open()
    assert nightly.wait_for_exit() == 0, nightly.read_log()
    assert cluster.get_status(job_id)["maps"]["reruns"] > 0

    deliver_usual_files(DAYS[6])
    sort_night(DAYS[6])

    assert set(nights.list_outputs()) == {*DAYS, f"{DAYS[0]}-late-1", f"{DAYS[2]}-late-1"}
    nights.check_outputs()
