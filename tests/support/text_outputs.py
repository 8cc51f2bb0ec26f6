"""Text outputs of scans, whose values Python's csv and json modules encode and decode."""

import csv
import io
import json

from support.text_records import EXTENSIONS, TextJob

KEYS = {"csv": "depot,weight:int:desc", "tsv": "depot,weight:int:desc",
        "jsonl": "depot,weight:int:desc", "lines": "1,2:int:desc"}
COLUMNS = ["depot", "weight", "note"]
csv.field_size_limit(2**25)


def encode_row(format_name, values):
    if format_name == "jsonl":
        return json.dumps(dict(zip(COLUMNS, values))).encode() + b"\n"
    if format_name == "lines":
        return "|".join("" if value is None else str(value).replace("\n", " ")
                        for value in values).encode() + b"\n"
    text = io.StringIO()
    csv.writer(text, delimiter="," if format_name == "csv" else "\t").writerow(values)
    return text.getvalue().encode()


def get_header(format_name):
    return encode_row(format_name, COLUMNS) if format_name in ("csv", "tsv") else b""


def encode_rows(format_name, rows):
    return get_header(format_name) + b"".join(encode_row(format_name, row) for row in rows)


def get_order(row):
    """The order of KEYS, in which a null weight is last."""
    return row[0].encode(), row[1] is None, -(row[1] or 0)


def make_scans(random, row_count, large_note_count=0):
    """Returns rows of depot, weight and note. One depot has a fifth of them."""
    depots = [f"d{index}" for index in range(200)] + ['a,"b"', "é"] + ["hub"] * 50
    rows = [(random.choice(depots), random.choice([None, *[random.randint(-500, 500)] * 19]),
             f"{random.getrandbits(64):x}" + 'x,"y"\n' * random.randrange(12))
            for _ in range(row_count)]
    for index in random.sample(range(row_count), large_note_count):
        rows[index] = (*rows[index][:2], 'd1,7,"z"\n' * random.randint(30_000, 90_000))
    return rows


def get_format_options(format_name):
    return ("--key", KEYS[format_name], *(("--delimiter", "|") if format_name == "lines" else ()))


def sort_scans(cluster, storage, format_name, rows, *options, name="output"):
    """Sorts `rows` into the output `name`, and returns the job."""
    storage.write_file(f"{name}-input/scans.{EXTENSIONS[format_name]}",
                       encode_rows(format_name, rows))
    job = TextJob(storage, [encode_row(format_name, row) for row in sorted(rows, key=get_order)],
                  get_header(format_name), (f"{name}-input",), name,
                  (*get_format_options(format_name), *options))
    cluster.run_job(job)
    return job
