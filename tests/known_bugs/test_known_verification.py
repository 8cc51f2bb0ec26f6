"""What `verify` confirms without having compared it."""

from support.checker import read_manifest
from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import serialize_manifest
from support.records import Job, make_records


@mark_known_bug(636)
def test_verify_finds_that_an_export_has_kept_the_wrong_records(cluster, storage):
    cluster.start(1)
    dataset = Dataset(cluster)
    records = make_records(1000)
    records[:, :20] = records[:10, :20].repeat(100, axis=0)
    dataset.deliver_file("night/a.dat", records)
    dataset.run_sync()
    url = storage.get_url("output")
    dataset.run_command("export", "--output", url, "--unique", "parcel_id",
                        *dataset.get_cluster_options())
    manifest = read_manifest(Job(storage, None))
    assert manifest["record_count"] <= 10
    manifest["deduplication"]["keep_last"] = True
    storage.write_file("output/_manifest.json", serialize_manifest(manifest))
    result = cluster.run_command("verify", url, expected_status=None)
    assert result.returncode == 1 or "was not checked" in result.stderr
    with expect_bug():
        assert result.returncode == 1
