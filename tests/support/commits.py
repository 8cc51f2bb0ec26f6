"""Jobs of a dataset, and leaders that pause in their commit."""

from support.checker import check_output
from support.datasets import Dataset
from support.process import wait_until
from support.records import Job, make_records, write_records

CREATE_MANIFEST = r"^(PUT|POST) \S*/_manifest\.json(?s:.*)\nif-none-match: "


class DatasetJob(Job):
    """The job of the first output of a partition of Dataset(cluster)."""


def create_dataset_job(cluster, *options):
    records = make_records(1000)
    write_records(cluster.storage, "scans/night", records)
    return DatasetJob(cluster.storage, records, ("scans/night",), "sorted/night", options=options)


def submit_job(cluster, job):
    """As Cluster.submit_job(). For a DatasetJob, kills `dataset sync` once it has submitted the
    job. Requires: the job cannot reach a point at which the leader pauses."""
    if not isinstance(job, DatasetJob):
        return cluster.submit_job(job)
    client = Dataset(cluster, *job.options).start_sync(faults="sync.planned=sleep:0")
    client.wait_for_fault("sync.planned")
    [job_id] = wait_until(
        lambda: [status["job_id"] for status in cluster.run_client("status")["jobs"]
                 if status["state"] in ("queued", "running")], "the job is accepted")
    client.kill()
    return job_id


def abort_transaction(cluster, **arguments):
    return Dataset(cluster).run_command("abort", **arguments)


def check_committed(cluster, job):
    """Checks that the dataset is the output of the DatasetJob, and lacks nothing."""
    check_output(job, is_cleaned_up=False)
    assert Dataset(cluster).check_records([job.records]) == ""


def pause_leader_in_publication(cluster, job, point):
    """Returns the leader, paused at `point`, and the job's id. No worker is left."""
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator(faults=f"{point}=stop@1,publish.done=sleep:0")
    job_id = submit_job(cluster, job)
    worker = cluster.start_worker()
    leader.wait_for_pause()
    worker.kill()
    return leader, job_id


def fail_with_unknown_commit(cluster, job):
    """Returns the job's id. The cause, note.txt, is still in its output."""
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.start")
    leader.kill()
    cluster.storage.write_file(f"{job.output}/note.txt", b"note")
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=3)["error"]["code"] == "commit_unknown"
    cluster.coordinator_addresses.reverse()  # run_nightly uses only the first address.
    cluster.start(1)
    return job_id


def submit_with_delayed_manifest(cluster, proxy, job):
    """Returns the job's id, and the unanswered request, which fetch_reply delivers to the store."""
    delayed_requests = []

    def delay_request(request):
        delayed_requests.append(request)
        request.rfile.read()

    proxy.add_rule(CREATE_MANIFEST, [delay_request])
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator()
    job_id = submit_job(cluster, job)
    cluster.start_worker()
    wait_until(lambda: delayed_requests, "the coordinator sends the manifest")
    leader.kill()
    return job_id, delayed_requests[0]


def sort_locally(cluster, job):
    cluster.run_command("sort", "--workers", 1, *job.get_options())
