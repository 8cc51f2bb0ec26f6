"""Random values of each key type. Their order is that of Python's values, not of rangesort."""

import dataclasses
import datetime
import decimal
import json
import math
import random
import struct
from typing import Any

import numpy as np

NULL_RANK = -1
FIXED_SIZES = {"bytes": (1, 3, 8, 10, 20, 40), "packed": (1, 3, 8, 19), "zoned": (1, 5, 8, 38),
               "float-be": (4, 8), "float-le": (4, 8),
               **dict.fromkeys(("uint-be", "uint-le", "int-be", "int-le"), (1, 2, 4, 8))}
TEXT_TYPES = ("text", "text", "int", "decimal", "float", "timestamp", "date")
SPECIAL_FLOATS = (0.0, -0.0, math.inf, -math.inf, math.nan, -math.nan, 5e-324, -5e-324, 1.0, -1.0)


@dataclasses.dataclass
class Column:
    """A pool of values. Equal values have equal `ranks`, but may have different `encodings`."""

    name: str
    type: str
    encodings: list[bytes]  # As in a record.
    literals: list[str]  # As in `read --key`.
    ranks: np.ndarray


def compute_ranks(values: list[Any]) -> np.ndarray:
    ranks = {value: rank for rank, value in enumerate(sorted(set(values) - {None}))}
    return np.array([ranks.get(value, NULL_RANK) for value in values], np.int64)


def draw_integer(generator: random.Random, minimum: int, maximum: int) -> int:
    scale = 2 ** generator.randint(1, maximum.bit_length())
    return min(max(generator.randint(-scale if minimum else 0, scale), minimum), maximum)


def draw_float(generator: random.Random, max_exponent: int) -> float:
    if generator.random() < 0.2:
        return generator.choice(SPECIAL_FLOATS)
    return generator.uniform(-1, 1) * 10.0 ** generator.randint(-max_exponent, max_exponent)


def draw_decimal_value(generator: random.Random, type_name: str,
                       size_bytes: int) -> tuple[bytes, str, int]:
    digit_count = 2 * size_bytes - 1 if type_name == "packed" else size_bytes
    magnitude, sign = draw_integer(generator, 0, 10**digit_count - 1), generator.choice("abcdef")
    digits = f"{magnitude:0{digit_count}}"
    nibbles = (digits + sign if type_name == "packed"
               else "".join(f"f{digit}" for digit in digits[:-1]) + sign + digits[-1])
    number = -magnitude if sign in "bd" else magnitude
    return bytes.fromhex(nibbles), str(number), number


def draw_float_value(generator: random.Random, type_name: str,
                     size_bytes: int) -> tuple[bytes, str, tuple[bool, float]]:
    layout = (">" if type_name.endswith("be") else "<") + ("f" if size_bytes == 4 else "d")
    encoding = generator.choice((generator.randbytes(size_bytes),
                                 struct.pack(layout, draw_float(generator, 30))))
    [value] = struct.unpack(layout, encoding)
    return encoding, repr(value), (math.isnan(value), 0.0 if math.isnan(value) else value)


def draw_fixed_value(generator: random.Random, type_name: str,
                     size_bytes: int) -> tuple[bytes, str, Any]:
    """Returns the encoding, the literal and the value."""
    if type_name == "bytes":
        suffix = generator.randbytes(generator.randint(1, min(size_bytes, 6)))
        value = suffix.rjust(size_bytes, b"Z")
        return value, f"0x{value.hex()}", value
    if type_name in ("packed", "zoned"):
        return draw_decimal_value(generator, type_name, size_bytes)
    if type_name.startswith("float"):
        return draw_float_value(generator, type_name, size_bytes)
    is_signed = type_name.startswith("int")
    limit = 2 ** (8 * size_bytes - is_signed)
    number = draw_integer(generator, -limit * is_signed, limit - 1)
    byte_order = "big" if type_name.endswith("be") else "little"
    return number.to_bytes(size_bytes, byte_order, signed=is_signed), str(number), number


def draw_fixed_column(generator: random.Random, name: str, value_count: int) -> Column:
    type_name = generator.choice(("bytes", "bytes", *FIXED_SIZES))
    size_bytes = generator.choice(FIXED_SIZES[type_name])
    encodings, literals, values = map(list, zip(*(
        draw_fixed_value(generator, type_name, size_bytes) for _ in range(value_count))))
    return Column(name, type_name, encodings, literals, compute_ranks(values))


def draw_text_value(generator: random.Random, type_name: str, alphabet: str) -> tuple[str, Any]:
    """Returns the text and the value."""
    if type_name == "text":
        text = generator.choice(("", "", "1Z999AA10123", "k" * 70)) + "".join(
            generator.choices(alphabet, k=generator.randint(1, 6)))
        return text, text.encode()
    if type_name == "int":
        number = draw_integer(generator, -10**30, 10**30)
        return str(number), number
    if type_name == "decimal":
        text = (f"{draw_integer(generator, -10**9, 10**9)}."
                f"{generator.choice(('0', '5', '50', '125'))}{generator.choice(('', '', 'e-2'))}")
        return text, decimal.Decimal(text)
    if type_name == "float":
        while not math.isfinite(value := draw_float(generator, 300)):
            pass
        return repr(value), value
    instant = datetime.datetime(1969, 12, 1, tzinfo=datetime.timezone.utc) + datetime.timedelta(
        milliseconds=draw_integer(generator, 0, 2**41))
    if type_name == "date":
        return instant.date().isoformat(), instant.date()
    zone = datetime.timezone(datetime.timedelta(minutes=generator.choice((0, 330, -480))))
    return instant.astimezone(zone).isoformat(), instant


def quote_csv(text: str) -> str:
    return '"' + text.replace('"', '""') + '"'


def encode_text(generator: random.Random, format_name: str, type_name: str, text: str) -> bytes:
    if format_name == "jsonl" and type_name not in ("int", "decimal", "float"):
        return json.dumps(text, ensure_ascii=generator.random() < 0.5).encode()
    needs_quotes = any(character in text for character in '",\t\n') or generator.random() < 0.1
    return (quote_csv(text) if format_name in ("csv", "tsv") and needs_quotes else text).encode()


def draw_text_column(generator: random.Random, name: str, value_count: int,
                     format_name: str) -> Column:
    type_name = generator.choice(TEXT_TYPES)
    alphabet = "abcZ09é~" + ("" if format_name == "lines" else ' ",\n\t')
    texts, values = map(list, zip(*(
        draw_text_value(generator, type_name, alphabet) for _ in range(value_count))))
    encodings = [encode_text(generator, format_name, type_name, text) for text in texts]
    literals = [quote_csv(text) for text in texts]
    if value_count > 1 and format_name != "lines" and generator.random() < 0.5:
        index = generator.randrange(min(value_count, 4))
        encodings[index] = b"null" if format_name == "jsonl" else b""
        literals[index], values[index] = encodings[index].decode() or quote_csv(""), None
    return Column(name, type_name, encodings, literals, compute_ranks(values))
