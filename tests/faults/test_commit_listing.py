"""The listing of the input that precedes the commit, whose result the manifest keeps for good."""

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.records import create_job, make_records
from support.s3_proxy import insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

LIST_INPUT = r"^GET \S*prefix=input"


def run_to_reduce_phase(cluster):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 8)
    gated_job = GatedJob(cluster, job=job)
    gated_job.add_workers(1)
    gated_job.run_to_gate()
    cluster.storage.write_file("input/late.dat", make_records(10, seed=7).tobytes())
    return gated_job


def check_complete_listing(gated_job):
    assert gated_job.run_to_success()["input_warning"] is None
    manifest = check_output(gated_job.job)
    assert manifest["input_warning"] == ""
    assert manifest["late_files"] == [gated_job.job.storage.get_url("input/late.dat")]


def test_stalled_listing_only_delays_the_commit(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gated_job = run_to_reduce_phase(cluster)
    rule = proxy.add_rule(LIST_INPUT, [lambda request: request.rfile.read()])
    check_complete_listing(gated_job)
    assert rule.match_count == 1
