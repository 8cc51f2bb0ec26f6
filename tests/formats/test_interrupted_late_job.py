"""After an upgrade during a late job of release 1.3, the nightly command sorts each file once."""

import shutil
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.datasets import Dataset
from support.format_sample import MOUNT_POINT
from support.interrupted_sample import BUCKET, LATE_PATHS, OPTIONS, SORTED_PATHS
from support.records import KEY
from support.storage import PosixStorage, S3Storage
from support.week_sample import DAYS, make_file_records, mount_directory

SAMPLE_NAMES = ["interrupted-1.3", "interrupted-1.3-s3", "interrupted-1.3-s3-decided"]
all_samples = pytest.mark.parametrize("cluster", SAMPLE_NAMES, indirect=True)


@pytest.fixture
def cluster(request, tmp_path):
    """A cluster without processes, on a copy of the sample."""
    sample = PosixStorage(Path(__file__).parent / request.param)
    is_on_s3 = "-s3" in request.param
    storage = (S3Storage(request.getfixturevalue("minio_server"), BUCKET) if is_on_s3
               else PosixStorage(shutil.copytree(sample.root, tmp_path / "sample")))
    with Cluster(tmp_path / "cluster", storage) as created:
        if is_on_s3:
            for path in sample.list_files():
                storage.write_file(path, sample.read_file(path))
        else:
            mount_directory(created, storage.root)
            storage.get_url = lambda path: str(MOUNT_POINT / path)
            created.state_url = storage.get_url("state")
        yield created
    storage.delete_directory("")
    if is_on_s3:
        storage.client.delete_bucket(Bucket=BUCKET)
    created.check_no_crash()


def run_nightly(dataset, day, expected_status=0):
    cluster = dataset.cluster
    return cluster.run_command(
        "dataset", "nightly", *cluster.get_coordinator_option(), "--input",
        dataset.get_file_url(day), "--output", f"{dataset.url}/{day}", "--key", KEY, "--stable",
        *OPTIONS, expected_status=expected_status)


def start_coordinator(cluster, faults=""):
    """Returns the id of the interrupted job."""
    cluster.start_coordinator(faults=faults)
    _, job = cluster.run_client("status")["jobs"]
    return job["job_id"]


def list_sample_records():
    return [make_file_records(path) for path in (*SORTED_PATHS, *LATE_PATHS)]


@all_samples
def test_next_night_adopts_the_finished_job(cluster):
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{day}/new.dat") for day in DAYS[:2]]
    job_id = start_coordinator(cluster)
    cluster.start(1)
    assert cluster.wait_for_job(job_id)["late_files"] == []
    run_nightly(dataset, DAYS[1])
    assert dataset.check_records(list_sample_records() + parts) == ""
    assert dataset.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1", f"{DAYS[0]}-late-2", DAYS[1]]


@all_samples
def test_command_during_the_job_has_no_outcome_and_its_repeat_adopts_the_output(cluster):
    dataset = Dataset(cluster)
    gate = cluster.create_gate()
    job_id = start_coordinator(cluster, gate.make_rule("publish.start"))
    cluster.environment["RANGESORT_NIGHTLY_ATTEMPTS"] = "1"
    assert job_id in run_nightly(dataset, DAYS[0], expected_status=3).stderr
    assert LATE_PATHS[0] in dataset.check_records(list_sample_records()[:len(SORTED_PATHS)])
    gate.open()
    cluster.start(1)
    cluster.wait_for_job(job_id)
    run_nightly(dataset, DAYS[0])
    assert dataset.check_records(list_sample_records()) == ""
    assert len(cluster.run_client("status")["jobs"]) == 2


@pytest.mark.parametrize("cluster", SAMPLE_NAMES[:2], indirect=True)
def test_command_sorts_the_files_of_a_job_that_fails_for_a_changed_file(cluster):
    dataset = Dataset(cluster)
    parts = [*list_sample_records()[:-1], dataset.deliver_file(LATE_PATHS[-1])]
    job_id = start_coordinator(cluster)
    cluster.start(1)
    error = cluster.wait_for_job(job_id, expected_status=1)["error"]
    assert "--exclude-sorted was removed" in error["message"]
    run_nightly(dataset, DAYS[0])
    assert dataset.check_records(parts) == ""
    assert dataset.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1"]
