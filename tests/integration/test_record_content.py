"""The content of a malformed record reaches the client, and no reader of anything else."""

import stat

import pytest

from support.datasets import Dataset
from support.http_api import HttpApi

MARKER = "A111122223333"
CSV_FILES = {
    "field-count.csv": f'k,v\n1,a\n2,"b\\",{MARKER}\n',
    "key.csv": f"k,v\n{MARKER},a\n",
    "quote.csv": f'k,v\n3,"a"b" {MARKER}\n',
    "open-quote.csv": f'k,v\n3,"{MARKER}\n',
    "no-header.csv": f"7,{MARKER}\n8,a\n",
    "other-header.csv": f"k,{MARKER}\n8,a\n",
}
JSON_FILES = {
    "syntax.jsonl": f'{{"k":1,,"v":"{MARKER}"}}\n',
    "array.jsonl": f'{{"k":[],"v":"{MARKER}"}}\n',
    "key.jsonl": f'{{"k":"{MARKER}"}}\n',
}


@pytest.mark.parametrize("bad_files, good_files", [
    (CSV_FILES, {f"a{index}.csv": f"k,v\n{index},good\n" for index in range(3)}),
    (JSON_FILES, {"a.jsonl": '{"k":1}\n'})], ids=["csv", "jsonl"])
def test_malformed_record_is_in_no_shared_file_and_no_http_reply(cluster, bad_files, good_files):
    api = HttpApi(cluster)
    cluster.start(1)
    storage = cluster.storage
    for name, content in (bad_files | good_files).items():
        storage.write_file(f"scans/2027-03-01/{name}", content.encode())
    options = ["--input", storage.get_url("scans/2027-03-01"), "--key", "k:int"]

    failed = cluster.run_client("submit", *options, "--output", storage.get_url("failed"),
                                expected_status=None)
    assert MARKER in failed["error"]["message"]
    omitting = cluster.run_client("submit", *options, "--output", storage.get_url("omitting"),
                                  "--max-bad-files", 10)
    assert sum(MARKER in file["message"] for file in omitting["omitted_files"]) == len(bad_files)
    cluster.run_command("dataset", "sync", *cluster.get_coordinator_option(), "--key", "k:int",
                        "--input", storage.get_url("scans") + "/{partition}", "--max-bad-files", 10,
                        "--output", storage.get_url("sorted"), expected_status=4)
    assert len(Dataset(cluster).list_pending_urls()) == len(bad_files)

    status = api.get_json("/api/status")
    assert "(redacted)" in str(status)
    replies = [status, api.get_metrics(), *(
        api.get_json(f"/api/jobs/{job['job_id']}{suffix}")
        for job in status["jobs"] for suffix in ("", "/details"))]
    assert MARKER not in str(replies)
    shared_paths = [path for path in cluster.directory.parent.rglob("*")
                    if path.is_file() and path.stat().st_mode & stat.S_IROTH
                    and "scans" not in path.parts]
    assert {".json", ".log"} <= {path.suffix for path in shared_paths}
    assert [path for path in shared_paths if MARKER.encode() in path.read_bytes()] == []
