"""Workers are idle during some requests of the coordinator, so it repeats none without need."""

import itertools

import pytest

from support.checker import check_output, is_published
from support.process import wait_until
from support.records import create_job, make_records
from support.s3_proxy import Request, insert_s3_proxy, make_error_action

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


def test_independent_requests_are_in_flight_together(cluster, storage, minio_server):
    """No request of a group gets its reply before all of the group have arrived."""
    def add_group(*patterns):
        def hold_request(request):
            wait_until(lambda: len(rules) == len(patterns)
                       and all(rule.match_count for rule in rules), f"all of {patterns}")
            request.forward_request()

        rules = []
        rules.extend(proxy.add_rule(pattern, itertools.repeat(hold_request))
                     for pattern in patterns)
        all_rules.extend(rules)

    all_rules = []
    proxy = start_proxied_coordinator(cluster, minio_server)
    add_group(r"^HEAD /[^/]+/output\n", r"^GET \S*prefix=output%2F\n")
    add_group(r"^GET \S*prefix=input%2F\n", r"^GET \S*prefix=input\n")
    add_group(r"^GET \S*\?versioning", r"^GET \S*delimiter=\S*prefix=\n")
    add_group(r"^PUT \S*/output/\S*\.probe-\w+\n", r"^POST \S*\.probe-\w+\?uploads",
              r"^GET \S*%2F_inputs\n")
    add_group(r"^PUT \S*/_inputs-", r"^PUT \S*/_checksums-", r"^HEAD \S*/\.permit-",
              r"^PUT \S*/_manifest\.json\?partNumber")
    add_group(r"^DELETE \S*/\.manifest-", r"^GET \S*_manifest\.json&uploads")
    cluster.start_worker()
    job = create_job(storage, make_records(1000))
    cluster.run_job(job)
    check_output(job)
    assert [rule.pattern for rule in all_rules if rule.match_count == 0] == []


def test_sent_manifest_is_not_completed_without_its_input_list(cluster, storage, minio_server):
    def refuse_input_list(request):
        wait_until(lambda: part.match_count, "the manifest's part")
        make_error_action(403, "AccessDenied")(request)

    proxy = start_proxied_coordinator(cluster, minio_server)
    part = proxy.add_rule(r"^PUT \S*/_manifest\.json\?partNumber", [Request.forward_request])
    proxy.add_rule(r"^PUT \S*/_inputs-", itertools.repeat(refuse_input_list))
    cluster.start_worker()
    job = create_job(storage, make_records(1000))
    assert "AccessDenied" in cluster.run_job(job, expected_status=1)["error"]["message"]
    assert part.match_count == 1 and not is_published(job)
    assert "Uploads" not in storage.client.list_multipart_uploads(
        Bucket=storage.bucket, Prefix="output/_manifest.json")


def test_concurrent_pages_show_files_that_the_job_does_not_know(cluster, storage, minio_server):
    proxy = start_proxied_coordinator(cluster, minio_server)
    rules = [proxy.add_rule(rf"^GET \S*start-after={name}%2F",
                            itertools.repeat(Request.forward_request))
             for name in ("input", "output")]
    job = create_job(storage, make_records(3006), "--ranges", 1001, file_count=1002)
    added_path = sorted(storage.list_files("input"))[600]
    added_content = storage.read_file(added_path)
    storage.delete_file(added_path)
    job_id = cluster.submit_job(job)
    storage.write_file(added_path, added_content)
    storage.write_file("output/foreign", b"x")
    cluster.start_worker(threads=8, memory="256MiB")
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "output_exists"
    assert all(rule.match_count > 0 for rule in rules)
    storage.delete_file("output/foreign")
    assert cluster.run_job(job, expected_status=None)["late_files"] == [storage.get_url(added_path)]
