"""Open bugs of `read` and of the Python reader."""

import shutil

from support.arrow_python import run_arrow_code
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.reader_warnings import list_warnings
from support.records import create_job, make_records


@mark_known_bug(143)
def test_shards_of_plain_url_do_not_mix_two_outputs(cluster):
    records = make_records(1000)
    url = get_output_url(publish_records(cluster, records))
    first_shard = cluster.run_command("read", url, "--shard", "0/2").stdout
    shutil.rmtree(url)
    cluster.storage.write_file("input/new.dat", b"Z" * 100 * 500)
    publish_records(cluster, records)
    result = cluster.run_command("read", url, "--shard", "1/2", expected_status=None)
    content = first_shard + result.stdout
    with expect_bug():
        assert result.returncode != 0 or all(record.tobytes() in content for record in records)


@mark_known_bug(45)
def test_night_that_was_replaced_by_its_merge_does_not_lack_its_late_output(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "night", ["in/a.dat"])
    tree.write_files("in/b.dat")
    tree.sort(["in"], "night-late-1", ["in/b.dat"], ("--exclude-sorted", tree.get_url("night")))
    tree.sort(["night*"], "both", ["in/a.dat", "in/b.dat"])
    storage.delete_directory("night")
    (storage.root / "both").rename(storage.root / "night")
    warnings = list_warnings(cluster, tree.get_url("night"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(210)
def test_verify_accepts_the_files_of_a_directory_below_an_excluded_name(cluster, storage):
    job = create_job(storage, make_records(1000), "--exclude", "tmp", directory="tmp/in")
    cluster.start(1)
    cluster.run_job(job)
    output_url = storage.get_url(job.output)
    cluster.run_command("verify", output_url, "--input", storage.get_url("tmp/in"))
    input_urls = [storage.get_url(path) for path in storage.list_files("tmp/in")]
    with expect_bug():
        cluster.run_command("verify", output_url, "--input", *input_urls)


@mark_known_bug(18)
def test_merge_of_a_merge_accepts_the_late_output_of_its_night(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "night", ["in/a.dat"])
    tree.write_files("in/b.dat")
    tree.sort(["night"], "week", ["in/a.dat"])
    tree.sort(["week"], "month", ["in/a.dat"])
    tree.write_files("in/b.dat", record_count=60)
    tree.sort(["in"], "night-late-1", ["in/b.dat"], ("--exclude-sorted", tree.get_url("night")))
    assert list_warnings(cluster, tree.get_url("week"), tree.get_url("night-late-1")) == []
    warnings = list_warnings(cluster, tree.get_url("month"), tree.get_url("night-late-1"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(107)
def test_verify_accepts_a_late_output_that_was_copied_alone(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "night", ["in/a.dat"])
    tree.write_files("in/b.dat")
    tree.sort(["in"], "night-late-1", ["in/b.dat"], ("--exclude-sorted", tree.get_url("night")))
    cluster.run_command("verify", tree.get_url("night-late-1"), "--input", tree.get_url("in"))
    copy_path = shutil.copytree(storage.root / "night-late-1", storage.root / "backup/night-late-1")
    with expect_bug():
        cluster.run_command("verify", copy_path, "--input", tree.get_url("in"))


@mark_known_bug(155)
def test_scanner_of_a_table_accepts_a_column_named_like_a_field_of_arrow(cluster):
    url = get_output_url(publish_records(cluster, make_records(1000)))

    def count_rows(name):
        return run_arrow_code(cluster, f"""
import rangesort
table = rangesort.SortedOutput({url!r}).open_table(columns="{name}=0:20:text")
scanner = table.__class__.scanner(table, columns=["{name}"])
""", "scanner.to_reader().read_all().num_rows")

    assert count_rows("filename") == 1000
    row_count = count_rows("__filename")
    with expect_bug():
        assert row_count == 1000
