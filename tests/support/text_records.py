"""Text input with known values, and a check of its output by a stable sort in Python. Shares no
code with rangesort."""

import dataclasses
import datetime
import decimal
import json
import math
import struct

import jsonschema
import xxhash

from support.checker import list_leftovers, read_manifest
from support.cluster import REPOSITORY
from support.gated_job import GatedJob
from support.zstd_files import decompress

SCHEMA_PATH = REPOSITORY / "docs/manifest.schema.json"
BLOCK_BYTES = 256 * 1024
OFFSET_BIT_COUNT = 19
EXTENSIONS = {"lines": "txt", "csv": "csv", "tsv": "tsv", "jsonl": "jsonl"}
TYPES = ["text", "int", "decimal", "float", "timestamp"]
EPOCH = datetime.datetime(2027, 3, 1, tzinfo=datetime.timezone.utc)


@dataclasses.dataclass(frozen=True)
class TextJob:
    """The options of a job, and what its output must hold."""

    storage: object
    sorted_records: list
    header: bytes = b""
    inputs: tuple = ("input",)
    output: str = "output"
    options: tuple = ()

    def get_options(self):
        input_options = [part for path in self.inputs
                         for part in ("--input", self.storage.get_url(path))]
        return [*input_options, "--output", self.storage.get_url(self.output), *self.options]

    def replace(self, **changes):
        return dataclasses.replace(self, **changes)


class GatedTextJob(GatedJob):
    def run_to_success(self):
        status = self._run_to_end(expected_status=0)
        check_text_output(self.job)
        return status


@dataclasses.dataclass(frozen=True)
class Field:
    type: str
    is_descending: bool = False
    has_nulls_first: bool = False

    def format(self, name):
        return ":".join([name, self.type] + ["desc"] * self.is_descending +
                        ["nulls-first"] * self.has_nulls_first)


def sort_by_values(records, rows, fields):
    """Returns `records` in the stable order of `rows`, in which None is null."""
    indexes = list(range(len(records)))
    for column, field in reversed(list(enumerate(fields))):
        nulls = [index for index in indexes if rows[index][column] is None]
        others = sorted((index for index in indexes if rows[index][column] is not None),
                        key=lambda index: rows[index][column], reverse=field.is_descending)
        indexes = nulls + others if field.has_nulls_first else others + nulls
    return [records[index] for index in indexes]


def make_value(random, type_name, alphabet):
    """Returns a text, and a Python value that sorts as it should. Values often repeat."""
    scale = random.choice([3, 1000, 10**30])
    number = random.randint(-scale, scale)
    if type_name == "text":
        text = "".join(random.choices(alphabet, k=random.choice([1, 2, 5, 40])))
        return text, text.encode()
    if type_name == "int":
        return str(number), number
    if type_name == "decimal":
        text = random.choice([f"{number}.{random.randrange(100):02}", f"{number}e-2"])
        return text, decimal.Decimal(text)
    if type_name == "float":
        text = random.choice(["nan", "inf", "-inf", "-0.0", *[repr(number / 7)] * 20])
        return text, (1, 0) if math.isnan(float(text)) else (0, float(text))
    zone = datetime.timezone(datetime.timedelta(minutes=random.choice([0, 60, -330])))
    instant = EPOCH + datetime.timedelta(milliseconds=250 * (number % 10**9))
    return instant.astimezone(zone).isoformat(random.choice("T ")), instant


def quote_field(text, delimiter=","):
    needs_quotes = any(character in text for character in f'"\r\n{delimiter}')
    return '"' + text.replace('"', '""') + '"' if needs_quotes else text


def make_note(random, max_bytes):
    """Returns lines whose total size has a heavy tail."""
    size = min(int(20 * random.paretovariate(1.1)), max_bytes)
    return ('a line, "quoted"\n' * (size // 17 + 1))[:size]


def encode_record(format_name, texts, terminator):
    """The last of `texts` is no key field."""
    if format_name == "jsonl":
        members = {f"c{index}": text for index, text in enumerate(texts)
                   if text is not None or index % 2 == 0}
        return (json.dumps({"row": members}, ensure_ascii=len(texts[-1]) % 2 == 0) +
                terminator).encode()
    texts = [text or "" for text in texts]
    if format_name == "lines":
        return ("|".join(texts).replace("\n", " ") + "\n").encode()
    delimiter = "," if format_name == "csv" else "\t"
    return (delimiter.join(quote_field(text, delimiter) for text in texts) + terminator).encode()


def make_random_records(random, format_name, fields, size_bytes, max_note_bytes=100_000):
    """Returns the header, the records, the records in order, and the options for their key."""
    alphabet = "ab é\u2028\x01" + ("" if format_name == "lines" else ',"\n\t')
    terminator = random.choice(["\n", "\r\n"])
    records, rows = [], []
    while size_bytes > 0:
        pairs = [make_value(random, field.type, alphabet) if random.random() >= 0.05
                 else (None, None) for field in fields]
        if format_name == "lines":
            pairs = [("", b"") if text is None and field.type == "text" else (text, value)
                     for field, (text, value) in zip(fields, pairs)]
        texts = [text for text, _ in pairs]
        note = f"{random.getrandbits(64):x} {make_note(random, max_note_bytes)}"
        records.append(encode_record(format_name, [*texts, note], terminator))
        rows.append([value for _, value in pairs])
        size_bytes -= len(records[-1])
    names = [{"lines": str(index + 1), "jsonl": f"row.c{index}"}.get(format_name, f"c{index}")
             for index in range(len(fields))]
    has_header = format_name in ("csv", "tsv")
    header = encode_record(format_name, [*names, "note"], terminator) if has_header else b""
    options = ("--key", ",".join(field.format(name) for field, name in zip(fields, names)),
               *(("--delimiter", "|") if format_name == "lines" else ()))
    return header, records, sort_by_values(records, rows, fields), options


def check_block_entries(entry, content, offsets, entries):
    """`offsets` are those of the records in `content`."""
    hashes = [xxhash.xxh3_64_intdigest(content[start:start + BLOCK_BYTES])
              for start in range(0, len(content), BLOCK_BYTES)]
    digest = sum(xxhash.xxh3_64_intdigest(struct.pack("<Q", value), seed=index)
                 for index, value in enumerate(hashes)) % 2**64
    assert entry["block_digest"] == f"{digest:016x}"
    record_index = 0
    for index, value in enumerate(hashes):
        while record_index < len(offsets) and offsets[record_index] < index * BLOCK_BYTES:
            record_index += 1
        offset = offsets[record_index] if record_index < len(offsets) else 2**63
        block_offset = min(offset - index * BLOCK_BYTES, BLOCK_BYTES)
        position = struct.pack("<Q", record_index << OFFSET_BIT_COUNT | block_offset)
        checksum = (value + index + digest + xxhash.xxh3_64_intdigest(position)) % 2**64
        assert entries[16 * index:16 * index + 16] == struct.pack("<Q", checksum) + position
    return 16 * len(hashes)


def sum_hashes(records):
    return f"{sum(map(xxhash.xxh3_64_intdigest, records)) % 2**64:016x}"


def read_rejected_records(job):
    rejected = read_manifest(job)["rejected"]
    content = job.storage.read_file(f"{job.output}/{rejected['path']}")
    assert rejected["size_bytes"] == len(content)
    assert rejected["file_checksum"] == xxhash.xxh3_64_hexdigest(content)
    entries = [json.loads(line) for line in content.splitlines()]
    for entry in entries:
        text = entry["record"]
        entry["record"] = text.encode() if isinstance(text, str) else bytes.fromhex(text["hex"])
    assert rejected["record_count"] == len(entries)
    assert rejected["checksum"] == sum_hashes(entry["record"] for entry in entries)
    return entries


def check_text_output(job):
    """Checks the bytes, the checksums and the block index of an output. Returns its manifest."""
    manifest = read_manifest(job)
    jsonschema.validate(manifest, json.loads(SCHEMA_PATH.read_text()))
    assert manifest["record_count"] == len(job.sorted_records)
    assert manifest["checksum"] == sum_hashes(job.sorted_records)
    entries = b"".join(job.storage.read_file(f"{job.output}/{file['path']}")
                       for file in manifest["checksum_files"])
    start = 0
    for entry in manifest["ranges"]:
        content = job.storage.read_file(f"{job.output}/{entry['path']}")
        assert len(content) == entry["size_bytes"]
        extension = EXTENSIONS[manifest["format"]["name"]]
        if "compression" in manifest:
            content, extension = decompress(content), f"{extension}.zst"
        assert entry["path"].endswith(f".{extension}") and len(content) == entry["content_bytes"]
        records = job.sorted_records[start:start + entry["record_count"]]
        start += entry["record_count"]
        assert records and content.startswith(job.header)
        offsets, offset = [], len(job.header)
        for record in records:
            is_equal = content.startswith(record, offset)
            assert is_equal, f"path={entry['path']} offset={offset}: expected {record[:200]}"
            offsets.append(offset)
            offset += len(record)
        assert offset == len(content) and entry["checksum"] == sum_hashes(records)
        entries = entries[check_block_entries(entry, content, offsets, entries):]
    assert start == len(job.sorted_records) and not entries
    assert list_leftovers(job) == []
    return manifest
