"""A dataset drops duplicates in `read` and `dataset export`, and never in `dataset sync`."""

import json
import random

import pytest

from support.datasets import Dataset
from support.duplicates import RULES, Sample, check_content, check_deduplicated_output
from support.text_records import TextJob


def create_dataset(cluster, format_name, record_count=6000, note_bytes=60):
    """Returns a dataset with a late and a withdrawn file, its sample and its live records."""
    sample, generator = Sample(format_name), random.Random(format_name)
    dataset = Dataset(cluster, *sample.get_format_options(), "--duplicate-files", "keep")
    cluster.start(2)
    parts = {}
    for stems in (["day-1/a", "day-1/b", "day-2/a"], ["day-1/late"]):
        for stem in stems:
            parts[stem] = sample.add_records(generator, record_count, note_bytes=note_bytes)
            sample.write_file(cluster.storage, dataset.get_file_path(stem), parts[stem])
        cluster.run_command("dataset", "sync", *cluster.get_coordinator_option(), "--input",
                            dataset.get_file_url("{partition}"), "--output", dataset.url,
                            *dataset.options)
    dataset.withdraw_file(f"day-1/a.{sample.extension}")
    return dataset, sample, parts["day-1/b"] + parts["day-1/late"] + parts["day-2/a"]


# An export maps the outputs of large records that exceed a reducer's memory, and merges the others.
@pytest.mark.parametrize("format_name, sizes", [("fixed", ()), ("csv", ()), ("csv", (20, 200_000))])
def test_retracted_record_displaces_no_live_one(cluster, storage, format_name, sizes):
    dataset, sample, records = create_dataset(cluster, format_name, *sizes)
    for name, rule in RULES.items():
        options = sample.get_rule_options(rule)
        job = TextJob(storage, sample.deduplicate_records(rule, records), sample.header,
                      output=name)
        check_content(dataset.run_read(*options, "--duplicate-files", "keep").stdout,
                      job.sorted_records, sample.header)
        dataset.run_command("export", *cluster.get_coordinator_option(), "--output",
                            storage.get_url(name), "--ranges", 5, *options)
        check_deduplicated_output(cluster, job, records)


def test_repeated_export_needs_the_same_options(cluster, storage):
    dataset, _, _ = create_dataset(cluster, "fixed")

    def export_dataset(*options, **arguments):
        return json.loads(dataset.run_command(
            "export", "--json", *cluster.get_coordinator_option(), "--output",
            storage.get_url("month"), *options, **arguments).stdout)

    first = export_dataset("--unique", "c0")
    dataset.run_command("compact", *cluster.get_coordinator_option())
    for _ in ("before the vacuum", "after it"):
        repeated = export_dataset("--unique", "0:8")
        assert all(repeated[name] == first[name]
                   for name in ("job_id", "version", "dropped_record_count"))
        for options in [(), ("--unique", "c0", "--keep", "last")]:
            assert "--unique" in export_dataset(*options, expected_status=2)["error"]["message"]
        dataset.run_command("vacuum", "--retention", "0s")
        assert "day-1" not in dataset.list_outputs()


@pytest.mark.parametrize("options", [("--unique", "parcel_id"), ("--duplicate-records", "skip")])
def test_sync_and_the_change_feed_refuse_the_options(cluster, options):
    dataset = Dataset(cluster)
    dataset.deliver_file("day-1/a.dat")
    assert "a dataset holds every record" in dataset.run_sync(*options, expected_status=2).stderr
    assert dataset.list_outputs() == []
    dataset.run_sync()
    result = dataset.run_read("--since", 1, "--format", "csv", *options, expected_status=2)
    assert "--since excludes --unique" in result.stderr and result.stdout == b""
