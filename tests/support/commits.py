"""Late jobs, and leaders that pause in their commit."""

from support.process import wait_until
from support.records import Job, create_job, make_records

CREATE_MANIFEST = r"^(PUT|POST) \S*/_manifest\.json(?s:.*)\nif-none-match: "


def pause_leader_in_publication(cluster, job, point):
    """Returns the leader, paused at `point`, and the job's id. No worker is left."""
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator(faults=f"{point}=stop@1,publish.done=sleep:0")
    [worker] = cluster.start(1)
    job_id = cluster.submit_job(job)
    leader.wait_for_pause()
    worker.kill()
    return leader, job_id


def submit_with_delayed_manifest(cluster, proxy, job):
    """Returns the job's id, and the unanswered request, which fetch_reply delivers to the store."""
    delayed_requests = []

    def delay_request(request):
        delayed_requests.append(request)
        request.rfile.read()

    proxy.add_rule(CREATE_MANIFEST, [delay_request])
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator()
    cluster.start(1)
    job_id = cluster.submit_job(job)
    wait_until(lambda: delayed_requests, "the coordinator sends the manifest")
    leader.kill()
    return job_id, delayed_requests[0]


def sort_locally(cluster, job):
    cluster.run_command("sort", "--workers", 1, *job.get_options())


def create_late_job(cluster):
    """Sorts the output `night`, and returns the job of a file that arrived afterwards."""
    storage = cluster.storage
    sort_locally(cluster, create_job(storage, make_records(1000), output="night"))
    records = make_records(1000, seed=7)
    storage.write_file("input/late.dat", records.tobytes())
    return Job(storage, records, output="night-late-1",
               options=("--exclude-sorted", storage.get_url("night")))
