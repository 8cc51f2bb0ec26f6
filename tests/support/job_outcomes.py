"""What a user sees of a command: its status, the bytes of its output, and its report."""

import dataclasses
import json
import re

HEADER = b"id,text\n"


def make_csv(name, record_count=40, header=HEADER, bad_indexes=(), suffix=b""):
    """Each key occurs twice. A record at one of `bad_indexes` has no integer key."""
    return header + b"".join(
        b"%s%d,%s-%d%s\n" % (b"x" if index in bad_indexes else b"", index // 2 * 7919 % 1009,
                             name.encode(), index, suffix) for index in range(record_count))


def get_names(urls):
    """Returns base names without a compression's extension."""
    return [url.rsplit("/", 1)[-1].removesuffix(".gz") for url in urls]


@dataclasses.dataclass
class Outcome:
    is_success: bool
    header: bytes = b""  # Of the first range file.
    records: bytes = b""
    rejected_records: list = None
    omitted_names: list = None
    late_names: list = dataclasses.field(default=None, compare=False)
    removed_names: list = dataclasses.field(default=None, compare=False)
    report: dict = dataclasses.field(default=None, compare=False, repr=False)


def run_submission(cluster, input_paths, output_path, options):
    storage = cluster.storage
    report = cluster.run_client("submit", "--input", *map(storage.get_url, input_paths), "--output",
                                storage.get_url(output_path), *options, expected_status=None)
    return read_outcome(cluster, output_path, report)


def read_outcome(cluster, output_path, report):
    storage = cluster.storage
    if report.get("state") != "succeeded" or report.get("error"):
        return Outcome(False, report=report)
    manifest = json.loads(storage.read_file(f"{output_path}/_manifest.json"))
    paths = sorted(storage.list_files(output_path))
    csv_paths = [path for path in paths if re.search(r"part-\d+\.csv$", path)]
    rejected_entries = [json.loads(line) for path in paths if path.endswith("_rejected.jsonl")
                        for line in storage.read_file(path).splitlines()]
    omitted_names = get_names(file["url"] for file in report["omitted_files"])
    assert omitted_names == get_names(file["url"] for file in manifest["omitted_files"])
    return Outcome(
        True,
        header=b"".join(storage.read_file(path).split(b"\n")[0] for path in csv_paths[:1]),
        records=cluster.run_command("read", storage.get_url(output_path)).stdout,
        rejected_records=[{**entry, "url": get_names([entry["url"]])}
                          for entry in rejected_entries],
        omitted_names=omitted_names, late_names=get_names(report["late_files"]),
        removed_names=get_names(report["removed_sources"]), report=report)
