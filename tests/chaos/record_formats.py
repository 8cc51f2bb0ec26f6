"""The encodings of a scan event. Each key is in memcmp order within its slice."""

import datetime

MAX_CSV_RECORD_BYTES = 200_000


def format_parcel_id(parcel_number):
    return b"1Z999AA10123%08d" % (parcel_number % 10**8)


class FixedFormat:
    name = "fixed"
    extension = ".dat"
    header = b""
    keys = {"parcel_id=0:20,scan_time=20:8:uint-be": slice(0, 28),
            "scan_time=20:8:uint-be": slice(20, 28)}

    @staticmethod
    def encode_record(parcel_number, scan_time, payload, generator):
        return b"%b%b%-72b" % (format_parcel_id(parcel_number), scan_time.to_bytes(8, "big"),
                               payload)


class CsvFormat:
    """A note has quoted lines that look like records. Its size has a heavy tail, and depends on
    the key."""

    name = "csv"
    extension = ".csv"
    header = b"parcel_id,scan_time,note\n"
    keys = {"parcel_id,scan_time:timestamp": slice(0, 40), "scan_time:timestamp": slice(21, 40)}

    @staticmethod
    def encode_record(parcel_number, scan_time, payload, generator):
        timestamp = datetime.datetime(2027, 3, 1) + datetime.timedelta(seconds=scan_time)
        fields = b"%b,%b," % (format_parcel_id(parcel_number), timestamp.isoformat().encode())
        line = fields + b'""note""\n'
        size_bytes = (40 if parcel_number % 8 == 0 else 5) * generator.paretovariate(1.1)
        line_count = int(min(size_bytes, MAX_CSV_RECORD_BYTES - 100)) // len(line)
        return b'%b"%b%b"\n' % (fields, line * line_count, payload[:16].hex().encode())


RECORD_FORMATS = {record_format.name: record_format for record_format in (FixedFormat, CsvFormat)}
