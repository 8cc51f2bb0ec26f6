"""`column_types` with the path of a JSON key must give that member, or be refused.

Needs pyarrow. The control has the member at the top level of each record.
"""

import json

import pyarrow

import rangesort
from common import IS_CONTROL
from harness import run_main, sort_input


def check(directory, stack):
    expected = ["A1", "B2", "C3"]
    records = [{"id": value} if IS_CONTROL else {"parcel": {"id": value}}
               for value in reversed(expected)]
    (directory / "a.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    sort_input(directory / "a.jsonl", directory / "sorted", "--key",
               "id" if IS_CONTROL else "parcel.id")
    output = rangesort.SortedOutput(directory / "sorted")
    [name] = output.field_names
    try:
        values = output.read_batches(column_types={name: pyarrow.string()}).read_all()[name]
    except ValueError as error:
        return False, f"refused: {error}"
    return values.to_pylist() != expected, f"column={name} has values={values.to_pylist()}"


run_main(check)
