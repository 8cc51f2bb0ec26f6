"""Files of each released format version remain usable. Never regenerate a sample: add one."""

import json
import shutil
from pathlib import Path

import jsonschema
import pytest

import rangesort
from support.checker import check_output, read_manifest
from support.cluster import REPOSITORY
from support.format_sample import MOUNT_POINT, RANGE_COUNT, load_job, mount_sample
from support.gated_job import TRACE_RULES
from support.process import wait_until
from support.records import sort_records
from support.storage import PosixStorage


def copy_sample(name, tmp_path):
    return shutil.copytree(Path(__file__).parent / name, tmp_path / "sample")


@pytest.fixture(params=[f"version-{version}" for version in range(1, 6)])
def sample_directory(request, tmp_path):
    return copy_sample(request.param, tmp_path)


@pytest.mark.filterwarnings("ignore:.*has no block checksums")
def test_output_and_manifest_are_readable(cluster, sample_directory):
    job = load_job(sample_directory, "finished")
    output_path = sample_directory / job.output
    expected_content = sort_records(job.records, job.key).tobytes()
    jsonschema.validate(read_manifest(job),
                        json.loads((REPOSITORY / "docs/manifest.schema.json").read_text()))
    assert cluster.run_command("read", output_path).stdout == expected_content
    assert b"".join(rangesort.SortedOutput(output_path).read_records()) == expected_content
    cluster.run_command("verify", output_path, "--input", sample_directory / "input")


@pytest.mark.parametrize("name, keeps_plan", [
    ("version-1", False), ("version-2", False), ("version-3", True), ("version-4", True),
    ("version-5", True)])
def test_state_opens_with_its_history_and_its_job_finishes(cluster, tmp_path, name, keeps_plan):
    sample_directory = copy_sample(name, tmp_path)
    mount_sample(cluster, sample_directory)
    cluster.start_coordinator()
    finished, unfinished = cluster.run_client("status")["jobs"]
    assert (finished["state"], unfinished["state"]) == ("succeeded", "running")
    assert finished["job_id"] == read_manifest(load_job(sample_directory, "finished"))["job_id"]
    assert finished["reduces"]["completed"] == RANGE_COUNT
    assert cluster.list_events(finished["job_id"], "job_succeeded")
    assert unfinished["reduces"]["completed"] == (RANGE_COUNT // 2 if keeps_plan else 0)
    cluster.run_command("verify", finished["output"])
    finished_job = load_job(sample_directory, "finished").replace(storage=PosixStorage(MOUNT_POINT))
    assert cluster.run_job(finished_job)["job_id"] == finished["job_id"]

    [worker] = cluster.start(1, scratch_directory=sample_directory / "scratch", faults=TRACE_RULES)
    status = cluster.wait_for_job(unfinished["job_id"])
    assert check_output(load_job(sample_directory, "unfinished"))["job_id"] == unfinished["job_id"]
    assert status["input_warning"] is None
    assert bool(cluster.list_events(unfinished["job_id"], "plan_discarded")) != keeps_plan
    # A later release need not adopt the runs of a plan that it keeps.
    # From version 2 on, the copy has given the input other versions, so each first map fails.
    attempt_count = 1 if name == "version-1" else 2
    assert keeps_plan or worker.count_faults("map.start") == attempt_count * status["maps"]["total"]
    # The copy has given the staged ranges other versions, so all ranges are computed.
    assert worker.count_faults("reduce.start") == RANGE_COUNT
    wait_until(lambda: not worker.list_run_files(), "the runs of every plan are deleted")


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("loses_range", [False, True])
def test_decided_commit_is_finished(cluster, tmp_path, version, loses_range):
    sample_directory = copy_sample(f"version-{version}-decided", tmp_path)
    mount_sample(cluster, sample_directory)
    if loses_range:
        next(sample_directory.glob(".decided.*/part-*")).unlink()
    # From version 2 on, the state has the versions of the staged files, which the copy changes.
    needs_worker = loses_range or version > 1
    cluster.start(1 if needs_worker else 0)
    [job_id] = (status["job_id"] for status in cluster.run_client("status")["jobs"])
    assert cluster.wait_for_job(job_id)["input_warning"] is None
    assert check_output(load_job(sample_directory, "decided"))["job_id"] == job_id
    assert bool(cluster.list_events(job_id, "range_revoked")) == needs_worker


@pytest.mark.parametrize("version", [2, 3, 4, 5])
def test_failed_job_keeps_its_error_and_continues(cluster, tmp_path, version):
    sample_directory = copy_sample(f"version-{version}-failed", tmp_path)
    mount_sample(cluster, sample_directory)
    # The sample is older than the default retention.
    cluster.start_coordinator("--retain-failed", "876000h")
    cluster.start(1)
    [failed] = cluster.run_client("status")["jobs"]
    assert (failed["state"], failed["error"]["code"]) == ("failed", "output_unwritable")
    job = load_job(sample_directory, "failed")
    status = cluster.run_job(job.replace(storage=PosixStorage(MOUNT_POINT)))
    assert check_output(job)["job_id"] == status["job_id"] == failed["job_id"]
    assert status["maps"]["attempts"] > failed["maps"]["attempts"] > 0


@pytest.mark.parametrize("name", ["version-2", "version-3", "version-4"])
def test_opened_state_gets_a_version_that_earlier_releases_refuse(cluster, tmp_path, name):
    sample_directory = copy_sample(name, tmp_path)
    mount_sample(cluster, sample_directory)
    cluster.start(0)
    last_segment = max((sample_directory / "state").glob("*.segment"))
    assert last_segment.read_bytes()[:8] == b"RSLG" + (5).to_bytes(4, "little")
