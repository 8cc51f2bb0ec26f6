"""Outputs and datasets since release 2.0 remain usable. Never regenerate a sample: add one."""

import json
import shutil
import signal
from pathlib import Path

import jsonschema
import pytest

import rangesort
from support.cluster import REPOSITORY
from support.format_sample import MOUNT_POINT
from support.output_sample import (BAD_CSV_RECORD, CHECKPOINT_VERSION, DEDUPLICATED_OUTPUTS,
                                   NUMBER_RECORDS, TAGGED_FILES, TEXT_OUTPUTS, Sample,
                                   make_csv_records, sort_files)
from support.week_sample import mount_directory

SAMPLE_DIRECTORY = Path(__file__).parent / "outputs-2.0"
# The log has recorded another source for the mount.
FORGET_MOUNT = ("--forget-mount", MOUNT_POINT)
# The later one has partition keys, receipts with checksums and checkpoints of the second kind.
each_dataset_sample = pytest.mark.parametrize("sample", ["outputs-2.0", "datasets-checkpoint-2"],
                                              indirect=True)


@pytest.fixture
def sample(cluster, tmp_path, request):
    name = getattr(request, "param", SAMPLE_DIRECTORY.name)
    directory = shutil.copytree(SAMPLE_DIRECTORY.with_name(name), tmp_path / "sample")
    mount_directory(cluster, directory)
    return Sample(cluster, directory)


def test_manifests_of_each_version_match_the_schema():
    schema = json.loads((REPOSITORY / "docs/manifest.schema.json").read_text())
    manifests = [json.loads(path.read_text()) for path in SAMPLE_DIRECTORY.rglob("_manifest.json")]
    for manifest in manifests:
        jsonschema.validate(manifest, schema)
    assert {manifest["format_version"] for manifest in manifests} >= {1, 3, 4, 5, 6}


@pytest.mark.parametrize("name", TEXT_OUTPUTS)
def test_text_output_is_read_verified_and_merged(cluster, sample, name):
    options, header, records = TEXT_OUTPUTS[name]
    assert sample.read_output(name) == b"".join([header, *records])
    assert list(rangesort.SortedOutput(sample.storage.root / name).read_records()) == records
    cluster.run_command("verify", MOUNT_POINT / name, "--output-only")
    cluster.start(1)
    sample.run_job_command("submit", "--input", MOUNT_POINT / name,
                           "--output", MOUNT_POINT / "merged", *options)
    assert sample.read_output("merged") == b"".join([header, *records])


@pytest.mark.parametrize("name, key, index", [
    ("csv", "Lyon,2.50", 1), ("tsv", "-7", 1), ("jsonl", "10", 2), ("lines", "b", 3)])
def test_text_output_is_searched_by_its_stored_keys(sample, name, key, index):
    _, header, records = TEXT_OUTPUTS[name]
    assert sample.read_output(name, f"--key={key}") == header + records[index]


@pytest.mark.parametrize("name", DEDUPLICATED_OUTPUTS)
def test_deduplicated_output_is_read_and_agrees_with_its_input(cluster, sample, name):
    assert sample.read_output(name) == DEDUPLICATED_OUTPUTS[name][1]
    cluster.run_command("verify", MOUNT_POINT / name, "--input", MOUNT_POINT / "duplicates")


def test_output_with_float_and_decimal_keys_is_read_searched_and_verified(cluster, sample):
    assert sample.read_output("numbers") == b"".join(NUMBER_RECORDS)
    assert sample.read_output("numbers", "--key", "2.5,3,-40") == NUMBER_RECORDS[1]
    cluster.run_command("verify", MOUNT_POINT / "numbers", "--input", MOUNT_POINT / "numbers.dat")


def test_rejected_record_is_kept():
    rejected = json.loads((SAMPLE_DIRECTORY / "csv/_rejected.jsonl").read_text())
    assert rejected["record"].encode().strip() == BAD_CSV_RECORD.strip()


@pytest.mark.parametrize("uses_checkpoint", [True, False])
@each_dataset_sample
def test_dataset_returns_each_tagged_version(sample, uses_checkpoint):
    assert sample.storage.list_files("sorted/_dataset/checkpoints")
    if not uses_checkpoint:
        sample.storage.delete_directory("sorted/_dataset/checkpoints")
    for tag, names in TAGGED_FILES.items():
        assert sample.read_output("sorted", "--as-of", tag) == sort_files(names)
    for change, names in {"insert": ["1late", "1b-corrected"], "delete": ["1b", "1c"]}.items():
        content = sample.read_output("sorted", "--since", "first", "--as-of", "corrected",
                                     "--changes", change)
        assert sorted(content.splitlines()) == sorted(sort_files(names).splitlines())


@each_dataset_sample
def test_checkpoint_replaces_the_earlier_entries(sample):
    sample.storage.write_file(f"sorted/_dataset/log/{CHECKPOINT_VERSION // 2:020}.json", b"damaged")
    assert sample.read_output("sorted") == sort_files(TAGGED_FILES["last"])


def test_export_is_read_and_verified(cluster, sample):
    assert sample.read_output("export") == sort_files(TAGGED_FILES["corrected"])
    cluster.run_command("verify", MOUNT_POINT / "export", "--output-only")


@each_dataset_sample
def test_dataset_knows_its_files_and_takes_corrections(cluster, sample):
    cluster.run_command("verify", MOUNT_POINT / "sorted", "--output-only")
    cluster.start(1)
    # Copies of a live, an expired and a withdrawn source.
    for name in ("2b", "0a", "1c"):
        sample.deliver_file(f"scans/day-3/copy-{name}.dat", name)
    sample.sync_fixed_dataset(*FORGET_MOUNT, expected_status=4)
    assert sample.read_output("sorted") == sort_files(TAGGED_FILES["last"])

    sample.deliver_file("scans/day-1/late.dat", "1late-corrected")
    sample.sync_fixed_dataset("--changed-files", "replace")
    expected_content = sort_files(["1a", "1b-corrected", "1late-corrected", "2b", "2a-corrected",
                                   "3b-corrected", "3a-corrected"])
    assert sample.read_output("sorted", "--strict") == expected_content
    sample.run_job_command("dataset", "compact", MOUNT_POINT / "sorted")
    sample.run_dataset_command("vacuum", "--retention", "0s")
    assert sample.read_output("sorted", "--strict") == expected_content
    assert sample.read_output("sorted", "--as-of", "first") == sort_files(TAGGED_FILES["first"])


@each_dataset_sample
def test_text_dataset_is_read_and_takes_corrections(cluster, sample):
    def check_files(*names):
        assert sample.read_output("csv-sorted", "--no-header") == sort_files(names,
                                                                             make_csv_records)

    check_files("b", "a-corrected")
    cluster.run_command("verify", MOUNT_POINT / "csv-sorted")
    cluster.start(1)
    sample.deliver_file("csv-scans/day-1/b.csv", "b-corrected")
    sample.sync_csv_dataset(*FORGET_MOUNT, "--changed-files", "replace")
    check_files("a-corrected", "b-corrected")


@pytest.mark.parametrize("point", ["create.link", "create.done"])
@pytest.mark.parametrize("occurrence", range(1, 9))
def test_first_sync_sorts_nothing_twice_after_a_kill_at_any_write(cluster, sample, point,
                                                                  occurrence):
    cluster.start(1)
    sample.deliver_file("scans/day-2/late.dat", "2late")
    sample.sync_fixed_dataset(*FORGET_MOUNT, expected_status=-signal.SIGKILL,
                              environment={"RANGESORT_FAULTS": f"{point}=kill@{occurrence}"})
    sample.sync_fixed_dataset(*FORGET_MOUNT, expected_status=4)
    names = TAGGED_FILES["last"]
    assert sample.read_output("sorted") == sort_files([*names[:5], "2late", *names[5:]])
    assert sample.read_output("sorted", "--as-of", "last") == sort_files(names)
