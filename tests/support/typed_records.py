"""Records with a column of each type, and the values that a reader must give for them."""

import struct

import numpy as np

KEY = "id=0:4,time=4:2:int-be"
COLUMNS = "note=6:12:text,weight=18:4:int-le,count=22:8:uint-be,flags=30:2"
# Each stored text, and its value in JSON Lines and Arrow, and in CSV.
TEXTS = [(b"plain", "plain", "plain"), (b" a b \0 ", " a b", " a b"), (b"", "", ""),
         ('Zoë "a,b"'.encode(), 'Zoë "a,b"', 'Zoë "a,b"'), (b"=1+1", "=1+1", "'=1+1"),
         (b"-12.5", "-12.5", "-12.5"), (b"-1+cmd", "-1+cmd", "'-1+cmd"), (b"+44", "+44", "'+44"),
         (b"a\nb\\c\0\x7f", "a\nb\\c\0\x7f", r"a\x0ab\\c\x00\x7f"),
         (b"Zo\xeb", r"Zo\xeb", r"Zo\xeb"),
         (b"12345678901\xc3", r"12345678901\xc3", r"12345678901\xc3"),
         (b"\xab2345678901x", r"\xab2345678901x", r"\xab2345678901x")]
ROWS = [{"id": f"P{index:02}", "time": index - 5, "note": text, "weight": -2**31 + index,
         "count": 2**64 - 1 - index, "flags": f"0x00{index + 1:02x}"}
        for index, (_, text, _) in enumerate(TEXTS)]


def make_typed_records():
    content = b"".join(
        struct.pack(">4sh", row["id"].encode(), row["time"]) + stored.ljust(12)
        + struct.pack("<i", row["weight"]) + struct.pack(">Q", row["count"])
        + bytes.fromhex(row["flags"][2:]) for row, (stored, _, _) in zip(ROWS, TEXTS))
    return np.frombuffer(content, np.uint8).reshape(len(ROWS), 32)[::-1]
