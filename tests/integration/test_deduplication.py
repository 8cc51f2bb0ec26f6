"""--unique, --keep and --duplicate-records in jobs, readers and `verify`."""

import json
import random

import pytest
import rangesort

from support.checker import check_no_output, read_manifest
from support.cluster import BINARY
from support.duplicates import (FORMAT_NAMES, RULES, Rule, Sample, check_content,
                                check_deduplicated_output)
from support.outputs import pin_urls, serialize_manifest
from support.text_records import TextJob

INVALID_STATUS = 2


def create_sample(storage, format_name, record_count=3000, seed=1, **options):
    sample = Sample(format_name)
    sample.add_records(random.Random(seed), record_count, **options)
    sample.write_input(storage)
    return sample


def make_plain_job(storage, sample, *options, **fields):
    return TextJob(storage, [], options=(*sample.get_format_options(), "--duplicate-files", "keep",
                                         *options), **fields)


def check_every_rule(cluster, sample, choose_options):
    for name, rule in RULES.items():
        job = sample.make_job(cluster.storage, rule, *choose_options(), output=name)
        status = cluster.run_job(job)
        check_deduplicated_output(cluster, job, sample.records)
        assert status["dropped_record_count"] == len(sample.records) - len(job.sorted_records)


@pytest.mark.parametrize("format_name", FORMAT_NAMES)
@pytest.mark.parametrize("seed", range(3))
def test_random_input_matches_the_oracle(cluster, storage, format_name, seed):
    generator = random.Random(f"{format_name} {seed}")
    sample = create_sample(storage, format_name, [3, 300, 20_000][seed], generator.random(),
                           hot_fraction=generator.choice([0, 0.1, 0.5, 1]))
    compressions = ["none", "zstd"] + ["columns"] * (format_name == "fixed")
    cluster.start(2)
    check_every_rule(cluster, sample, lambda: (
        "--ranges", generator.choice([1, 2, 7, 40]), "--compression",
        generator.choice(compressions)))


@pytest.mark.all_storages
@pytest.mark.parametrize("format_name", ["fixed", "csv"])
@pytest.mark.parametrize("rule_name", ["first", "key-last", "identical"])
def test_key_with_half_of_the_records_spans_windows_of_one_range(cluster, storage, format_name,
                                                                 rule_name):
    sample = create_sample(storage, format_name, 250_000 if storage.name == "posix" else 80_000)
    cluster.start(2, faults="reduce.duplicates_spill=sleep:0")
    job = sample.make_job(storage, RULES[rule_name], "--ranges", 8)
    status = cluster.run_job(job)
    check_deduplicated_output(cluster, job, sample.records)
    [event] = cluster.list_events(status["job_id"], "rebalanced")
    counts = dict(part.split("=") for part in event["message"].split())
    assert int(counts["ranges"]) < 8
    assert storage.name != "posix" or int(counts["windows"]) > int(counts["ranges"])
    assert (cluster.count_faults("reduce.duplicates_spill") > 0) == (rule_name == "identical")


@pytest.mark.parametrize("prefix_bytes", [1012, 1019, 1500])
def test_keys_around_the_size_of_a_cut_are_compared_whole(cluster, storage, prefix_bytes):
    sample = create_sample(storage, "csv", 8000, prefix="p" * prefix_bytes)
    cluster.start(2)
    check_every_rule(cluster, sample, lambda: ("--ranges", 6))


def test_large_records_remain_whole(cluster, storage):
    sample = create_sample(storage, "jsonl", 100, note_bytes=300_000)
    cluster.start(2)
    check_every_rule(cluster, sample, lambda: ("--ranges", 3))


@pytest.mark.parametrize("options", [("--unique", "line"), ("--duplicate-records", "skip")])
def test_sort_of_lines_equals_a_sorted_set(cluster, storage, options):
    generator = random.Random(1)
    lines = [bytes(generator.choices(b"\0ab\xff", k=generator.randrange(6))) for _ in range(9000)]
    storage.write_file("a.txt", b"".join(line + b"\n" for line in lines))
    result = cluster.run_command("sort", "--input", storage.get_url("a.txt"), "--input-format",
                                 "lines", "--output", "-", "--workers", 1, "--ranges", 50, *options)
    check_content(result.stdout, [line + b"\n" for line in sorted(set(lines))])


@pytest.mark.parametrize("format_name", ["fixed", "csv"])
def test_empty_input_gives_an_empty_output(cluster, storage, format_name):
    sample = create_sample(storage, format_name, 0)
    cluster.start(1)
    job = sample.make_job(storage, RULES["last"], "--allow-empty")
    cluster.run_job(job)
    check_deduplicated_output(cluster, job, [])


@pytest.mark.parametrize("format_name", ["fixed", "csv"])
@pytest.mark.parametrize("rule_name", ["first", "pair-last", "identical"])
def test_merge_of_deduplicated_outputs_equals_one_job(cluster, storage, format_name, rule_name):
    rule, sample, generator = RULES[rule_name], Sample(format_name), random.Random(1)
    cluster.start(2)
    kept_records = []
    for name in "abc":
        records = sample.add_records(generator, 5000)
        kept_records += sample.deduplicate_records(rule, records)
        sample.write_file(storage, f"input/{name}/scans", records)
        cluster.run_job(sample.make_job(storage, rule, "--ranges", 3, inputs=(f"input/{name}",),
                                        output=name))
    merge = sample.make_job(storage, rule, "--ranges", 4, inputs=tuple("abc"))
    assert cluster.run_job(merge)["maps"]["total"] == 0
    check_deduplicated_output(cluster, merge, kept_records)

    # Without the options, neither a job nor a reader drops the duplicates among the outputs.
    cluster.run_job(make_plain_job(storage, sample, inputs=tuple("abc"), output="plain"))
    urls = [storage.get_url(name) for name in "abc"]
    content = cluster.run_command("read", *urls, "--duplicate-files", "keep").stdout
    assert len(content) == len(sample.header) + sum(map(len, kept_records))
    check_content(cluster.run_command("read", storage.get_url("plain")).stdout, [content])
    check_content(cluster.run_command("read", *urls, "--duplicate-files", "keep",
                                      *sample.get_rule_options(rule)).stdout,
                  merge.sorted_records, sample.header)


def test_sources_of_an_output_are_skipped_only_under_its_options(cluster, storage):
    sample, generator = Sample("fixed"), random.Random(1)
    cluster.start(1)
    sample.write_file(storage, "input/a", sample.add_records(generator, 3000))
    first = sample.make_job(storage, RULES["last"], output="first")
    cluster.run_job(first)
    later = Sample("fixed")
    later.write_file(storage, "input/b", later.add_records(generator, 3000))
    sample.records += later.records
    sample.values.update(later.values)

    def make_merge(*options):
        return TextJob(storage, [], inputs=("first", "input"), options=(
            *sample.get_format_options(), "--duplicate-files", "skip", *options))

    for options in [(), ("--unique", "c0")]:
        error = cluster.run_job(make_merge(*options), expected_status=INVALID_STATUS)["error"]
        assert "lacks dropped_record_count=" in error["message"]
    merge = make_merge(*sample.get_rule_options(RULES["last"]))
    cluster.run_job(merge)
    check_deduplicated_output(
        cluster, merge.replace(sorted_records=sample.deduplicate_records(RULES["last"])),
        first.sorted_records + later.records)

    # A merge has the sources of its input, but neither its options nor its dropped records.
    cluster.run_job(make_plain_job(storage, sample, inputs=("first",), output="plain"))
    for source in ("plain", "output"):
        job = make_merge(*sample.get_rule_options(RULES["last"]) * (source == "output")).replace(
            inputs=(source, "input"), output="refused")
        error = cluster.run_job(job, expected_status=INVALID_STATUS)["error"]
        assert "an earlier job has dropped record_count=" in error["message"]


@pytest.mark.parametrize("record_size", [1, 65536])
@pytest.mark.parametrize("options", [("--unique", "0:1", "--keep", "last"),
                                     ("--duplicate-records", "skip")])
def test_smallest_and_largest_fixed_records(cluster, storage, record_size, options):
    values = random.Random(1).choices([0, 1, 7, 255], k=300)
    records = [bytes([value]) * record_size for value in values]
    storage.write_file("input/a.dat", b"".join(records))
    cluster.start(1)
    job = TextJob(storage, sorted(set(records)), options=(
        "--key", "0:1", "--record-size", record_size, "--ranges", 9, *options))
    cluster.run_job(job)
    check_deduplicated_output(cluster, job, records)


@pytest.mark.parametrize("format_name", FORMAT_NAMES)
def test_reader_drops_what_a_job_would(cluster, storage, monkeypatch, format_name):
    monkeypatch.setenv("RANGESORT_BINARY", str(BINARY))
    sample = create_sample(storage, format_name, 40_000)
    cluster.start(2)
    cluster.run_job(make_plain_job(storage, sample, "--ranges", 5))
    url = storage.get_url("output")
    for rule in RULES.values():
        expected = sample.deduplicate_records(rule)
        options = (*pin_urls(cluster, url), *sample.get_rule_options(rule))
        check_content(cluster.run_command("read", *options).stdout, expected, sample.header)
        check_content(b"".join(cluster.run_command(
            "read", *options, "--no-header", "--shard", f"{index}/4").stdout
            for index in range(4)), expected)
        document = json.loads(cluster.run_command("read", *options, "--json").stdout)
        assert document["record_count"] == len(expected)
        output = rangesort.SortedOutput(url, **(
            {"unique": sample.names[:rule.field_count], "keep": rule.keep} if rule.field_count
            else {"duplicate_records": "skip"}))
        check_content(b"".join(output.read_records()), expected)


def test_reader_drops_duplicates_among_the_selected_records(cluster, storage):
    storage.write_file("input/a.csv", b"id,time\na,1\na,2\na,3\nb,1\n")
    cluster.start(1)
    cluster.run_job(TextJob(storage, [], options=("--key", "id,time:int")))
    result = cluster.run_command("read", storage.get_url("output"), "--unique", "id", "--keep",
                                 "last", "--to", "a,3")
    assert result.stdout == b"id,time\na,2\n"


def test_options_identify_a_finished_job(cluster, storage, monkeypatch):
    monkeypatch.setenv("RANGESORT_BINARY", str(BINARY))
    sample = create_sample(storage, "fixed")
    cluster.start(1)
    job = sample.make_job(storage, RULES["pair-last"])
    status = cluster.run_job(job)
    repeated = cluster.run_job(make_plain_job(storage, sample, "--unique", "8:4, c0", "--keep",
                                              "last", "--duplicate-records", "skip"))
    assert all(repeated[name] == status[name] for name in ("job_id", "dropped_record_count"))
    for other in [make_plain_job(storage, sample), *(
            sample.make_job(storage, rule) for rule in (Rule(2), RULES["last"], Rule()))]:
        assert "--unique" in cluster.run_job(other, expected_status=INVALID_STATUS)["error"][
            "message"]
    check_deduplicated_output(cluster, job, sample.records)
    manifest = rangesort.SortedOutput(storage.get_url("output")).manifest
    assert (manifest.unique, manifest.keep, manifest.dropped_record_count) == (
        "c0,c1", "last", status["dropped_record_count"])


@pytest.mark.parametrize("format_name, options, message", [
    ("fixed", ("--unique", "c1"), "leading fields of the key, which has fields=c0,c1,c2"),
    ("fixed", ("--unique", "c0,c0"), "leading fields"),
    ("fixed", ("--unique", "0:4"), "leading fields"),
    ("fixed", ("--keep", "first"), "--keep needs --unique"),
    ("fixed", ("--duplicate-records", "refuse"), "is not keep or skip"),
    ("csv", ("--unique", "c0,c1,c2,note"), "leading fields"),
    ("csv", ("--unique", "c0:int"), "has type=text in the key"),
    ("jsonl", ("--unique", "row"), "leading fields")])
def test_invalid_options_are_refused(cluster, storage, format_name, options, message):
    sample = create_sample(storage, format_name, 10)
    cluster.start(1)
    job = make_plain_job(storage, sample, *options)
    assert message in cluster.run_job(job, expected_status=INVALID_STATUS)["error"]["message"]
    check_no_output(job)
    cluster.run_job(make_plain_job(storage, sample))
    result = cluster.run_command("read", storage.get_url("output"), *options,
                                 expected_status=INVALID_STATUS)
    assert message in result.stderr and result.stdout == b""


def list_problems(cluster, job):
    return "\n".join(json.loads(cluster.run_command(
        "verify", "--json", job.storage.get_url(job.output), expected_status=1).stdout)["problems"])


@pytest.mark.parametrize("format_name", ["fixed", "csv"])
@pytest.mark.parametrize("unique_fields", ["c0", ""])
def test_verify_finds_duplicates_that_a_manifest_denies(cluster, storage, format_name,
                                                        unique_fields):
    sample = create_sample(storage, format_name)
    cluster.start(1)
    job = make_plain_job(storage, sample, "--ranges", 1)
    cluster.run_job(job)
    storage.write_file("output/_manifest.json", serialize_manifest({
        "deduplication": {"unique": unique_fields, "keep_last": False, "dropped_record_count": 0,
                          "dropped_checksum": "0" * 16},
        **read_manifest(job), "format_version": 6}))
    kept_count = len(sample.deduplicate_records(Rule(1 if unique_fields else 0)))
    assert f"duplicate_count={len(sample.records) - kept_count}," in list_problems(cluster, job)


def test_verify_compares_the_dropped_records_with_the_input(cluster, storage):
    sample = create_sample(storage, "fixed")
    cluster.start(1)
    job = sample.make_job(storage, RULES["first"])
    cluster.run_job(job)
    cluster.run_command("verify", storage.get_url("output"), "--input", storage.get_url("input"))
    index = next(index for index, record in enumerate(sample.records)
                 if record not in job.sorted_records)
    sample.records[index] = sample.records[index][:-8] + b"modified"
    sample.write_input(storage)
    assert "with its dropped duplicates, but the input has" in list_problems(cluster, job)


def edit_deduplication(storage, job, **members):
    manifest = read_manifest(job)
    manifest["deduplication"].update(members)
    storage.write_file(f"{job.output}/_manifest.json", serialize_manifest(manifest))


@pytest.mark.parametrize("format_name", ["fixed", "csv"])
@pytest.mark.parametrize(("rule_name", "members", "problem"), [
    ("first", {"keep_last": True}, "has kept another record"),
    ("last", {"keep_last": False}, "has kept another record"),
    ("key-first", {"keep_last": True}, "has kept the wrong record"),
    ("key-last", {"keep_last": False}, "has kept the wrong record"),
    ("key-first", {"unique": ""}, "lacks the input's record")])
def test_verify_finds_that_the_wrong_records_remain(cluster, storage, format_name, rule_name,
                                                    members, problem):
    """The totals add up, and the output has no duplicate by the manifest's rule."""
    cluster.start(1)
    job = create_sample(storage, format_name).make_job(storage, RULES[rule_name])
    cluster.run_job(job)
    assert "notice" not in cluster.run_command("verify", storage.get_url("output")).stderr
    edit_deduplication(storage, job, **members)
    assert problem in list_problems(cluster, job)


def test_dataset_adopts_no_deduplicated_output(cluster, storage):
    sample = create_sample(storage, "fixed")
    cluster.start(1)
    cluster.run_job(sample.make_job(storage, RULES["first"], output="sorted/input"))
    result = cluster.run_command("dataset", "init", storage.get_url("sorted"),
                                 expected_status=INVALID_STATUS)
    assert "was sorted with --unique" in result.stderr
    cluster.run_job(make_plain_job(storage, sample, inputs=("sorted/input",), output="merged/day"))
    result = cluster.run_command("dataset", "init", storage.get_url("merged"),
                                 expected_status=INVALID_STATUS)
    assert "its source files have record_count=3000" in result.stderr


@pytest.mark.parametrize("order", ["", ":desc"])
def test_text_with_two_paddings_is_refused_unless_it_is_exact(cluster, storage, order):
    def run_sort(name, ids, *options, **arguments):
        storage.write_file(f"{name}.dat", b"".join(b"A%b%03d" % (value, index)
                                                   for index, value in enumerate(ids)))
        return cluster.run_command(
            "sort", "--input", storage.get_url(f"{name}.dat"), "--output", storage.get_url(name),
            "--record-size", 8, "--key", f"depot=0:1,id=1:4{order}", "--workers", 1, *options,
            **arguments)

    text_ids = [b"AB  ", b"ABC ", b"AB\0\0", b"ABC "]
    other_ids = [b"0\t0 ", b"Z\tZ ", *(b"%c%02d " % (byte, number) for byte in b"1B"
                                       for number in range(40))]
    assert "id:exact" in run_sort("dirty", text_ids + other_ids, "--unique", "depot,id", "--ranges",
                                  1, expected_status=1).stderr
    # Values with a control byte are the majority, or precede the pair and end with it.
    clustered_ids = [b"%c\t%02d" % (byte, number) for byte in b"0Z" for number in range(40)]
    terminated_ids = [b"0%02d\r" % number for number in range(10)]
    plain_ids = [b"%c%02d " % (byte, number) for byte in b"1BCDEF" for number in range(40)]
    for name, ids in [("clustered", clustered_ids), ("terminated", terminated_ids + plain_ids)]:
        assert "id:exact" in run_sort(name, text_ids + ids, "--unique", "depot,id", "--ranges", 1,
                                      expected_status=1).stderr
    assert "id:exact" in run_sort("refused", text_ids, "--unique", "depot,id",
                                  expected_status=1).stderr
    run_sort("exact", text_ids, "--unique", "depot,id:exact")
    assert len(cluster.run_command("read", storage.get_url("exact")).stdout) == 3 * 8
    assert "id:exact" in cluster.run_command("read", storage.get_url("exact"), "--unique",
                                             "depot,id", expected_status=2).stderr
    run_sort("binary", [number.to_bytes(4, "big") for number in range(0, 0x4000, 0x20)],
             "--unique", "depot,id")
    assert len(cluster.run_command("read", storage.get_url("binary")).stdout) == 0x200 * 8
