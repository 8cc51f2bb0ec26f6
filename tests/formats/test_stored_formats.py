"""Files of each released format version remain usable. Never regenerate a sample: add one."""

import json
import shutil
from pathlib import Path

import jsonschema
import pytest

import rangesort
from support.checker import check_output, read_manifest
from support.cluster import REPOSITORY
from support.format_sample import RANGE_COUNT, load_job, mount_sample
from support.gated_job import TRACE_RULES
from support.records import sort_records


@pytest.fixture(params=["version-1"])
def sample_directory(request, tmp_path):
    return shutil.copytree(Path(__file__).parent / request.param, tmp_path / "sample")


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


def test_unfinished_job_resumes_from_state_runs_and_staged_ranges(cluster, sample_directory):
    mount_sample(cluster, sample_directory)
    cluster.start_coordinator()
    finished, unfinished = cluster.run_client("status")["jobs"]
    assert (finished["state"], unfinished["state"]) == ("succeeded", "running")
    assert finished["job_id"] == read_manifest(load_job(sample_directory, "finished"))["job_id"]
    assert unfinished["reduces"]["completed"] == RANGE_COUNT // 2
    cluster.run_command("verify", finished["output"])

    [worker] = cluster.start(1, scratch_directory=sample_directory / "scratch", faults=TRACE_RULES)
    cluster.wait_for_job(unfinished["job_id"])
    assert check_output(load_job(sample_directory, "unfinished"))["job_id"] == unfinished["job_id"]
    assert worker.count_faults("map.start") == 0
    assert worker.count_faults("reduce.start") == RANGE_COUNT // 2
