"""A binary id from read_arrays(), passed as `key`, also selects another id, or is refused."""
# state: fixed

import random
import struct

import rangesort
from common import run_check
from harness import sort_file


def check_behaviour(is_control):
    generator = random.Random(1)
    numbers = [0x101, 0x121, 0x2001] if is_control else [0, 0x100, 0x120, 0x2000, 0x2020]
    records = [struct.pack(">I", number) + generator.randbytes(12) for number in numbers]
    output = rangesort.SortedOutput(sort_file("scans.dat", b"".join(records), "--record-size", 16,
                                              "--key", "parcel_id=0:4"))
    failures = []
    for record, parcel_id in zip(records, next(output.read_arrays())["parcel_id"].tolist()):
        try:
            found = [other[:4].hex() for other in output.read_records(key=parcel_id)]
        except ValueError as error:
            found = [repr(error)]
        if found != [record[:4].hex()]:
            failures.append(f"parcel_id={record[:4].hex()} selects {found}")
    return bool(failures), "; ".join(failures) or "each id selects only its record"


run_check(check_behaviour)
