"""Workers are idle during some requests of the coordinator, so it repeats none without need."""

import itertools

import pytest

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Request, insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)


def start_proxied_coordinator(cluster, minio_server, faults=""):
    """Returns a proxy that only the coordinator uses."""
    environment = dict(cluster.environment)
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start_coordinator(faults=faults)
    cluster.environment.update(environment)
    return proxy


def test_seal_does_not_read_many_mapped_objects(cluster, storage, minio_server):
    proxy = start_proxied_coordinator(cluster, minio_server)
    cluster.start_worker()
    reads = proxy.add_rule(r"^GET /[^/]+/input/", itertools.repeat(Request.forward_request))
    job = create_job(storage, make_records(1000), file_count=65)
    cluster.run_job(job)
    check_output(job)
    assert reads.match_count == 16


def test_first_cleanup_of_many_ranges_uses_the_listing_of_the_check(cluster, storage, minio_server):
    def list_stray_files():
        return [path for path in storage.list_files("output") if "stray" in path or "/." in path]

    def hold_listing(request):
        wait_until(lambda: first_stray_files is not None, "the first cleanup")
        request.forward_request()

    first_stray_files = None
    job = create_job(storage, make_records(3000), "--ranges", 1001)
    gate = cluster.create_gate()
    proxy = start_proxied_coordinator(cluster, minio_server, gate.make_rule("publish.start"))
    job_id = cluster.submit_job(job)
    storage.write_file(f"output/_data/{job_id}/part-early-stray", b"x")
    cluster.start_worker(threads=8, memory="256MiB")
    wait_until(lambda: cluster.count_faults("publish.start"), "the publication")
    for name in ("part-late-stray", ".manifest-stray", "_stray"):
        storage.write_file(f"output/_data/{job_id}/{name}", b"x")
    proxy.add_rule(rf"^GET \S*prefix=output%2F_data%2F{job_id}%2F\s", [hold_listing])
    gate.open()
    assert cluster.wait_for_job(job_id)["cleaned_up"]
    first_stray_files = list_stray_files()
    assert [path.rpartition("/")[2] for path in first_stray_files] == ["part-late-stray"]
    wait_until(lambda: not list_stray_files(), "the second cleanup")
    check_output(job)
