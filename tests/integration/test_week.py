"""A week of nightly sorts on MinIO, with late files, and the billing run at its end."""

import collections
import csv
import json
import subprocess
import sys

import pytest

from support.cluster import REPOSITORY
from support.compressors import compress_gzip, compress_zstd
from support.nightly import run_nightly
from support.records import Job, make_records

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

DAYS = [f"2027-03-{day:02}" for day in range(1, 8)]
HEADER = b"SCANS v2" + bytes(8)
INPUT_OPTIONS = ("--header-bytes", len(HEADER), "--exclude", "*.md5")
COMPRESSORS_BY_EXTENSION = {"dat": bytes, "gz": compress_gzip, "zst": compress_zstd}
PARCEL_COUNT = 500
SHARD_COUNT = 3


class Week:
    """The files that the depots deliver, and the outputs that hold them."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.storage = cluster.storage
        self.deliveries = []
        self.outputs_by_day = collections.defaultdict(list)

    def deliver_file(self, day, name):
        """Uploads new scans with a header and a sidecar file, and returns their URL."""
        records = make_records(2000 + len(self.deliveries), PARCEL_COUNT, time_count=10_000,
                               seed=2 * len(self.deliveries))
        self.deliveries.append(records)
        path = f"scans/{day}/{name}"
        compress = COMPRESSORS_BY_EXTENSION[name.rpartition(".")[2]]
        self.storage.write_file(path, compress(HEADER + records.tobytes()))
        self.storage.write_file(f"{path}.md5", b"d41d8cd98f00b204e9800998ecf8427e\n")
        return self.storage.get_url(path)

    def make_job(self, day):
        """Returns the job for those files of `day` that none of its outputs holds."""
        outputs = self.outputs_by_day[day]
        exclusions = [part for url in outputs for part in ("--exclude-sorted", url)]
        return Job(self.storage, None, inputs=(f"scans/{day}",),
                   output=f"sorted/{day}-{len(outputs)}", options=(*INPUT_OPTIONS, *exclusions))

    def sort_day(self, day):
        job = self.make_job(day)
        run_nightly(self.cluster, job)
        self.outputs_by_day[day].append(self.storage.get_url(job.output))
        return job

    def list_outputs(self):
        return [url for day in DAYS for url in self.outputs_by_day[day]]


def split_records(content):
    return [content[offset:offset + 100] for offset in range(0, len(content), 100)]


def run_billing(cluster, output_url, csv_path):
    """Returns the scan counts of the billing example, in the order of its rows."""
    subprocess.run([sys.executable, REPOSITORY / "examples/total_scans.py", output_url, csv_path,
                    "--shards", str(SHARD_COUNT)], check=True,
                   env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    return [int(row["scan_count"]) for row in csv.DictReader(csv_path.read_text().splitlines())]


def test_billing_counts_each_scan_of_a_week_once(cluster, storage, tmp_path):
    cluster.start(2)
    week = Week(cluster)
    last_jobs = {}
    for day in DAYS:
        week.deliver_file(day, "depot-a.dat")
        week.deliver_file(day, "depot-b.dat.gz")
        last_jobs[day] = week.sort_day(day)

    for day, name in [(DAYS[1], "depot-c.dat.gz"), (DAYS[4], "depot-c.dat.zst"),
                      (DAYS[1], "depot-d.dat")]:
        late_url = week.deliver_file(day, name)
        result = run_nightly(cluster, last_jobs[day], expected_status=4)
        assert json.loads(result.stdout)["late_files"] == [late_url]
        last_jobs[day] = week.sort_day(day)

    first_url, *other_urls = week.list_outputs()
    weekly_job = Job(storage, None, inputs=(f"sorted/{DAYS[0]}-0",), output="weekly",
                     options=tuple(part for url in other_urls for part in ("--input", url)))
    run_nightly(cluster, weekly_job)
    weekly_url = storage.get_url("weekly")

    expected_records = sorted(record.tobytes() for records in week.deliveries for record in records)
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
                       options=("--input", week.outputs_by_day[DAYS[1]][2]))
    assert "depot-d.dat" in run_nightly(cluster, repeated_job, expected_status=2).stderr
