"""Faults during a job on CSV with quoted line feeds and heavy-tailed record sizes."""

import functools
import mmap
import random
import tempfile

import pytest

from support.compressors import compress_gzip
from support.storage import parametrize_points
from support.text_records import (Field, GatedTextJob, TextJob, check_text_output,
                                  make_random_records, read_rejected_records)

BAD_RECORD = b"no key\n"


@functools.cache
def make_input():
    return make_random_records(random.Random(1), "csv", [Field("text"), Field("int", True)],
                               24 * 2**20)


def create_csv_job(storage):
    header, records, sorted_records, options = make_input()
    middle = len(records) * 3 // 4
    storage.write_file("input/a.csv", header + b"".join(records[:middle]) + BAD_RECORD)
    storage.write_file("input/b.csv.gz", compress_gzip(header + b"".join(records[middle:])))
    return TextJob(storage, sorted_records, header, options=(
        *options, "--ranges", 24, "--compression", "zstd", "--max-bad-records", 1))


def check_rejected_record(job):
    assert [entry["record"] for entry in read_rejected_records(job)] == [BAD_RECORD]


@parametrize_points(["reduce.start"], ["map.done"])
def test_lost_worker_costs_only_its_runs(cluster, storage, point):
    gated = GatedTextJob(cluster, point, job=create_csv_job(storage))
    workers = gated.add_workers(3)
    gated.run_to_gate()
    assert gated.count_runs(workers[:1]) > 0
    workers[0].destroy()
    status = gated.run_to_success()
    assert status["workers"]["lost"] == 1
    assert 0 < status["maps"]["reruns"] < status["maps"]["total"]
    check_rejected_record(gated.job)


@pytest.mark.all_storages
@pytest.mark.parametrize("point", [
    "coordinator.after_log.partitioning", "coordinator.before_log.ranges",
    "coordinator.after_log.acceptance", "coordinator.after_log.commit", "publish.metadata"])
def test_successor_finishes_the_job(cluster, storage, point):
    coordinator = cluster.start_coordinator(faults=f"{point}=kill")
    job = create_csv_job(storage)
    cluster.start(2)
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    coordinator.wait_for_kill(point)
    coordinator.start()
    assert client.wait_for_exit() == 0
    check_text_output(job)
    check_rejected_record(job)


@pytest.mark.all_storages
def test_staged_block_index_is_published(cluster, storage):
    job = create_csv_job(storage)
    cluster.start(2, faults="reduce.inline_checksums=eio")
    cluster.run_job(job)
    manifest = check_text_output(job)
    assert len(manifest["checksum_files"]) == len(manifest["ranges"])


def test_read_back_finds_a_damaged_range(cluster, storage):
    gated = GatedTextJob(cluster, "verify.start", first_occurrence=1, job=create_csv_job(storage))
    gated.add_workers(2)
    gated.run_to_gate()
    [path] = storage.root.glob(".output.rangesort-*/part-00003-*.csv.zst")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    gated.run_to_success()
    assert "expected checksum=" in gated.list_events("task_failed")[0]["message"]
    assert gated.list_events("range_revoked")


def test_prepared_runs_are_kept_when_an_earlier_file_spells_the_header_otherwise(cluster, storage):
    records = [b"%07d,a\n" % index for index in range(400_000)]
    job = TextJob(storage, records, b"k,v\n", options=("--key", "k", "--input-format", "csv"))
    preparation = job.replace(options=(*job.options, "--prepare"))
    storage.write_file("input/flag", b"")
    cluster.start(2)
    cluster.run_job(preparation)
    storage.write_file("input/b.csv", b"k,v\n" + b"".join(records[1:]))
    prepared = cluster.run_job(preparation)
    storage.write_file("input/a.csv", b'"k","v"\r\n' + records[0])
    status = cluster.run_job(job)
    check_text_output(job.replace(header=b'"k","v"\r\n'))
    assert status["job_id"] == prepared["job_id"]
    assert status["maps"]["attempts"] == prepared["maps"]["attempts"] + 1


def test_scarce_scratch_halves_the_parts_of_a_file(cluster, storage):
    generator = random.Random(5)
    lines = [b"%s\n" % generator.randbytes(99).replace(b"\n", b"a") for _ in range(60_000)]
    storage.write_file("input/a.txt", b"".join(lines))
    gated = GatedTextJob(cluster, "map.start", first_occurrence=1, job=TextJob(
        storage, sorted(lines, key=lambda line: line[:-1])))
    [large_worker] = gated.add_workers(1)
    gated.run_to_gate()
    gated.add_workers(8, "--scratch-limit", "1500KiB")
    large_worker.destroy()
    gated.run_to_success()
    assert gated.list_events("maps_divided")


@pytest.mark.parametrize("changed_index", [None, 0, 100_000, 499_999])
def test_second_read_finds_a_write_that_keeps_the_version(cluster, storage, changed_index):
    records = [b'%07d,"a\nb"\n' % index for index in range(500_000)]
    directory = cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    storage.write_file("input/flag", b"")
    path = storage.root / "input/a.csv"
    path.symlink_to(f"{directory}/a.csv")
    gated = GatedTextJob(cluster, "second_read.start", first_occurrence=1,
                         job=TextJob(storage, records, b"k,v\n", options=("--key", "k")))
    gated.add_workers(1)
    with open(path, "w+b") as file:
        file.truncate(4 + sum(map(len, records)))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"k,v\n" + b"".join(records)
            gated.run_to_gate()
            if changed_index is not None:
                records[changed_index] = records[changed_index].replace(b"a", b"c")
                mapping[4 + changed_index * len(records[0]) + 9] = ord("c")
    assert (gated.run_to_success()["maps"]["reruns"] > 0) == (changed_index is not None)


def test_file_that_changes_its_record_boundaries_is_read_again(cluster, storage):
    records = [b'%07d,"a\nb"\n' % index for index in range(500_000)]
    storage.write_file("input/a.csv", b"k,v\n" + b"".join(records))
    records[0], records[-1] = b'0000000,"a\nbcd"\n', b"9999999,xyz\n"
    gated = GatedTextJob(cluster, "map.done", job=TextJob(storage, records, b"k,v\n",
                                                          options=("--key", "k")))
    gated.add_workers(1, memory="16MiB")
    gated.run_to_gate()
    storage.write_file("input/a.csv", b"k,v\n" + b"".join(records))
    assert gated.run_to_success()["maps"]["reruns"] > 0
