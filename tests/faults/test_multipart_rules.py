"""Stores whose rules for multipart uploads are stricter than MinIO's."""

import collections
import itertools
from urllib.parse import parse_qs, urlsplit

import pytest

from support.checker import check_output
from support.records import create_job, make_random_records, make_records
from support.s3_proxy import Request, insert_s3_proxy, make_error_action

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)

UPLOAD_PART = r"^PUT .*/part-.*\?partNumber="
COMPLETE_UPLOAD = r"^POST .*/part-.*\?uploadId="
COMPLETE_MANIFEST = r"^POST .*/_manifest\.json\?uploadId="


@pytest.fixture
def proxy(cluster, minio_server):
    return insert_s3_proxy(cluster, minio_server)


def get_query_value(request, name):
    return parse_qs(urlsplit(request.path).query)[name][0]


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_store_that_needs_equal_parts_gets_them(cluster, proxy, storage, compression):
    """The reply to the first attempt of each part is lost, so each is also sent again."""
    part_sizes = collections.defaultdict(dict)
    refused_sizes, accepted_sizes = [], []

    def record_part(request):
        sizes = part_sizes[get_query_value(request, "uploadId")]
        part_number = int(get_query_value(request, "partNumber"))
        action = Request.forward_request if part_number in sizes else Request.drop_reply
        sizes[part_number] = int(request.headers["x-amz-decoded-content-length"])
        action(request)

    def check_part_sizes(request):
        sizes = list(part_sizes[get_query_value(request, "uploadId")].values())
        if len(set(sizes[:-1])) > 1 or sizes[-1] > sizes[0]:
            refused_sizes.append(sizes)
            return make_error_action(400, "InvalidPart")(request)
        accepted_sizes.append(sizes)
        return request.forward_request()

    proxy.add_rule(UPLOAD_PART, itertools.repeat(record_part))
    proxy.add_rule(COMPLETE_UPLOAD, itertools.repeat(check_part_sizes))
    job = create_job(storage, make_random_records(1_000_000), "--ranges", 1, "--compression",
                     compression, key="0:10")
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert len(refused_sizes) == 1
    assert len(accepted_sizes) == 1 and len(accepted_sizes[0]) > 2


@pytest.mark.parametrize("conflict_count", [1, 4])
def test_conflict_of_a_completion_starts_a_new_upload(cluster, proxy, storage, conflict_count):
    upload_ids = []

    def refuse_first_uploads(request):
        upload_ids.append(get_query_value(request, "uploadId"))
        if upload_ids[-1] in list(dict.fromkeys(upload_ids))[:conflict_count]:
            return make_error_action(409, "ConditionalRequestConflict")(request)
        return request.forward_request()

    proxy.add_rule(COMPLETE_MANIFEST, itertools.repeat(refuse_first_uploads))
    job = create_job(storage, make_records(1000))
    cluster.shorten_retry_period()
    cluster.start(1)
    cluster.run_job(job)
    check_output(job)
    assert len(upload_ids) == len(set(upload_ids)) == conflict_count + 1
