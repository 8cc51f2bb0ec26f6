"""Records with many duplicates in every format, and the oracle of deduplication."""

import dataclasses
import json
import struct

import jsonschema

from support.checker import list_leftovers, read_manifest
from support.text_records import (EXTENSIONS, SCHEMA_PATH, Field, TextJob, encode_record,
                                  sort_by_values, sum_hashes)

FORMAT_NAMES = ["fixed", *EXTENSIONS]
FIELDS = [Field("text"), Field("int", is_descending=True), Field("int")]
FIXED_KEY = "c0=0:8,c1=8:4:int-le:desc,c2=12:8:int-be"
RECORD_SIZE = 100


@dataclasses.dataclass(frozen=True)
class Rule:
    field_count: int = 0  # Of --unique. If 0, only identical records are duplicates.
    keep: str = "first"


RULES = {"first": Rule(1), "last": Rule(1, "last"), "pair-last": Rule(2, "last"),
         "key-first": Rule(3), "key-last": Rule(3, "last"), "identical": Rule()}


class Sample:
    """Records of one format in input order, and the values of their three key fields."""

    def __init__(self, format_name):
        self.format_name = format_name
        self.records = []
        self.values = {}
        self.names = [{"lines": str(index + 1), "jsonl": f"row.c{index}"}.get(
            format_name, f"c{index}") for index in range(len(FIELDS))]
        self.header = (encode_record(format_name, [*self.names, "note"], "\n")
                       if format_name in ("csv", "tsv") else b"")
        self.extension = EXTENSIONS.get(format_name, "dat")

    def add_records(self, random, record_count, hot_fraction=0.5, prefix="", note_bytes=60):
        """Returns the new records. `hot_fraction` of them have one key, and a fifth are copies.
        Only text takes `prefix`, with which most values of its first field start."""
        is_fixed = self.format_name == "fixed"
        hot_row = (random.choice([b"\0" * 8, b"\xff" * 8, b"00000500"]) if is_fixed
                   else f"{prefix}500".encode(), 1, 0)
        start = len(self.records)
        for _ in range(record_count):
            if self.records and random.random() < 0.2:
                self.records.append(random.choice(self.records))
                continue
            number = random.randrange(record_count // 20 + 1)
            row = hot_row if random.random() < hot_fraction else (
                b"%08d" % number if is_fixed else f"{prefix * (number % 5 > 0)}{number}".encode(),
                random.choice([-1, 0, 1, 300] + [None] * (not is_fixed)), random.randint(-1, 1))
            note = random.randbytes(note_bytes // 2).hex()
            if is_fixed:
                record = (row[0] + struct.pack("<i", row[1]) + struct.pack(">q", row[2]) +
                          random.randbytes(RECORD_SIZE - 20))
            else:
                # Equal numbers are duplicates, however they are spelled.
                numbers = [value if value is None else random.choice(["%d", "%+d", "%03d"]) % value
                           for value in row[1:]]
                record = encode_record(self.format_name, [row[0].decode(), *numbers, f"a\n{note}"],
                                       "\n")
            self.records.append(record)
            self.values[record] = row
        return self.records[start:]

    def get_format_options(self):
        if self.format_name == "fixed":
            return ("--key", FIXED_KEY)
        return ("--key", ",".join(map(Field.format, FIELDS, self.names)),
                *(("--delimiter", "|") if self.format_name == "lines" else ()))

    def get_rule_options(self, rule):
        if rule.field_count == 0:
            return ("--duplicate-records", "skip")
        return ("--unique", ",".join(self.names[:rule.field_count]), "--keep", rule.keep)

    def deduplicate_records(self, rule, records=None):
        """Returns, in key order, those of `records` (default: all) that must remain."""
        records = self.records if records is None else records
        kept = {}
        for record in sort_by_values(records, [self.values[item] for item in records], FIELDS):
            identity = self.values[record][:rule.field_count] or record
            if rule.keep == "last" or identity not in kept:
                kept[identity] = record
        return list(kept.values())

    def write_file(self, storage, stem, records):
        storage.write_file(f"{stem}.{self.extension}", self.header + b"".join(records))

    def write_input(self, storage, file_count=3):
        for index in range(file_count):
            self.write_file(storage, f"input/{index}", self.records[
                index * len(self.records) // file_count:
                (index + 1) * len(self.records) // file_count])

    def make_job(self, storage, rule, *options, **fields):
        """Files that share records would be refused without --duplicate-files."""
        return TextJob(storage, self.deduplicate_records(rule), self.header, options=(
            *self.get_format_options(), *self.get_rule_options(rule), "--duplicate-files", "keep",
            *options), **fields)


def check_content(content, expected_records, header=b""):
    expected = header + b"".join(expected_records)
    is_equal = content == expected
    assert is_equal, f"size_bytes={len(content)} differs from expected size_bytes={len(expected)}"


def check_deduplicated_output(cluster, job, input_records):
    """Checks the records, the totals of the dropped ones and `verify`. Returns the manifest."""
    url = job.storage.get_url(job.output)
    check_content(cluster.run_command("read", url).stdout, job.sorted_records, job.header)
    manifest = read_manifest(job)
    jsonschema.validate(manifest, json.loads(SCHEMA_PATH.read_text()))
    dropped = manifest["deduplication"]
    dropped_count = len(input_records) - len(job.sorted_records)
    assert (manifest["format_version"], dropped["dropped_record_count"]) == (6, dropped_count)
    assert manifest["checksum"] == sum_hashes(job.sorted_records)
    assert (int(manifest["checksum"], 16) + int(dropped["dropped_checksum"], 16)) % 2**64 == int(
        sum_hashes(input_records), 16)
    report = json.loads(cluster.run_command("verify", "--json", url).stdout)
    assert report["dropped_record_count"] == dropped_count
    assert list_leftovers(job) == []
    return manifest
