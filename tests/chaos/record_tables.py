"""Random records of every format, with their expected order. Shares no code with rangesort."""

import dataclasses
import random
from collections.abc import Iterable

import numpy as np

from chaos.typed_columns import NULL_RANK, draw_fixed_column, draw_text_column

EXTENSIONS = {"fixed": "dat", "csv": "csv", "tsv": "tsv", "jsonl": "jsonl", "lines": "txt"}
DELIMITERS = {"fixed": b"", "csv": b",", "tsv": b"\t", "jsonl": b",", "lines": b" "}
COLUMN_COUNT = 3
MAX_NOTE_BYTES = 300_000
PAYLOAD_BLOCK_COUNT = 5


@dataclasses.dataclass(frozen=True)
class KeyField:
    column_index: int
    is_descending: bool
    has_nulls_first: bool


Key = tuple[KeyField, ...]


@dataclasses.dataclass(frozen=True)
class DuplicateRule:
    """Without `unique_fields` and `skips_identical_records`, it keeps every record."""

    unique_fields: Key = ()
    keeps_last: bool = False
    skips_identical_records: bool = False


@dataclasses.dataclass(frozen=True)
class Table:
    records: np.ndarray  # Of bytes objects.
    value_indexes: np.ndarray  # For each record and column, into the column's pool.

    def __len__(self) -> int:
        return len(self.records)

    def __getitem__(self, selection: slice | np.ndarray) -> "Table":
        return Table(self.records[selection], self.value_indexes[selection])

    def join_records(self) -> bytes:
        return b"".join(self.records)


def concatenate_tables(tables: Iterable[Table]) -> Table:
    tables = [Table(np.empty(0, object), np.empty((0, COLUMN_COUNT), np.int64)), *tables]
    return Table(np.concatenate([table.records for table in tables]),
                 np.concatenate([table.value_indexes for table in tables]))


class Schema:
    """A format with COLUMN_COUNT typed columns, then a serial number and a note."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._arrays = np.random.default_rng(generator.getrandbits(64))
        self._next_serial = 0
        self.format = generator.choice(("fixed", "fixed", "fixed", *EXTENSIONS))
        self.is_fixed = self.format == "fixed"
        self.extension = EXTENSIONS[self.format]
        value_counts = generator.choices((2, 50, 3000, 50_000), (1, 2, 3, 3), k=COLUMN_COUNT)
        self.columns = [
            draw_fixed_column(generator, f"c{index}", count) if self.is_fixed
            else draw_text_column(generator, f"c{index}", count, self.format)
            for index, count in enumerate(value_counts)]
        self._distributions = generator.choices(("uniform", "uniform", "zipf", "hot"),
                                                k=COLUMN_COUNT)
        self._note_bytes = generator.choice((0, 20, 60, 60, 500))
        self._terminator = b"\r\n" if self.format == "csv" and generator.random() < 0.3 else b"\n"
        names = [b"c0", b"c1", b"c2", b"serial", b"note"]
        self.header = (DELIMITERS[self.format].join(names) + self._terminator
                       if self.format in ("csv", "tsv") else b"")
        sample = self.draw_table(1000)
        self.mean_record_bytes = len(sample.join_records()) // len(sample)

    def draw_key(self) -> Key:
        generator = self._generator
        indexes = list(range(COLUMN_COUNT))
        if generator.random() < 0.5:
            generator.shuffle(indexes)
        return tuple(
            KeyField(index, generator.random() < 0.3, not self.is_fixed and generator.random() < .3)
            for index in indexes[:generator.randint(1, COLUMN_COUNT)])

    def draw_rule(self, key: Key) -> DuplicateRule:
        generator = self._generator
        fields = key[:generator.choice((len(key), generator.randint(1, len(key))))]
        return generator.choice((
            DuplicateRule(), DuplicateRule(), DuplicateRule(skips_identical_records=True),
            DuplicateRule(fields, generator.random() < 0.5, generator.random() < 0.2)))

    def get_rule_options(self, rule: DuplicateRule) -> list[str]:
        options = ["--duplicate-records", "skip"] if rule.skips_identical_records else []
        if rule.unique_fields:
            options += ["--unique", ",".join(map(self._format_unique_field, rule.unique_fields)),
                        "--keep", "last" if rule.keeps_last else "first"]
        return options

    def _format_unique_field(self, field: KeyField) -> str:
        """Two random values may differ only in a last space or NUL byte."""
        is_binary = self.is_fixed and self.columns[field.column_index].type.endswith("bytes")
        return self.get_field_name(field) + ":exact" * is_binary

    def get_field_name(self, field: KeyField) -> str:
        index = field.column_index
        return str(index + 1) if self.format == "lines" else self.columns[index].name

    def get_options(self, key: Key) -> list[str]:
        options = ["--key", ",".join(map(self._format_field, key)), "--stable"]
        if self.is_fixed:
            # Random bytes may look like the signature of another format, or like another framing.
            options += ["--record-size", str(self.mean_record_bytes), "--include", "file-*",
                        "--record-terminator", "none"]
        return options

    def draw_table(self, record_count: int, repeat_fraction: float = 0) -> Table:
        """Records differ from all earlier ones. About `repeat_fraction` repeat another of these."""
        value_indexes = np.column_stack([self._draw_value_indexes(index, record_count)
                                         for index in range(COLUMN_COUNT)])
        fields = [np.array(column.encodings, object)[value_indexes[:, index]]
                  for index, column in enumerate(self.columns)]
        serials = range(self._next_serial, self._next_serial + record_count)
        self._next_serial += record_count
        template = self._make_template()
        records = np.empty(record_count, object)
        records[:] = [template % parts
                      for parts in zip(*fields, serials, self._draw_notes(record_count))]
        sources = np.arange(record_count)
        is_repeat = self._arrays.random(record_count) < repeat_fraction
        sources[is_repeat] = record_count * self._arrays.random(is_repeat.sum()) ** 8
        return Table(records, value_indexes)[sources]

    def compute_key_ranks(self, table: Table, key: Key) -> np.ndarray:
        """Returns a row for each record. The rows' lexicographic order is the key order."""
        fields = []
        for field in key:
            ranks = self.columns[field.column_index].ranks
            null_rank = len(ranks) * (-1 if field.has_nulls_first else 1)
            sign = -1 if field.is_descending else 1
            ranks = np.where(ranks == NULL_RANK, null_rank, sign * ranks)
            fields.append(ranks[table.value_indexes[:, field.column_index]])
        return np.column_stack(fields)

    def sort_table(self, table: Table, key: Key) -> Table:
        return table[np.lexsort(self.compute_key_ranks(table, key).T[::-1])]

    def drop_duplicates(self, sorted_table: Table, rule: DuplicateRule) -> Table:
        if rule.unique_fields:
            ranks = self.compute_key_ranks(sorted_table, rule.unique_fields)
            differs = (ranks[1:] != ranks[:-1]).any(axis=1)
            return sorted_table[np.r_[differs, True] if rule.keeps_last else np.r_[True, differs]]
        if not rule.skips_identical_records:
            return sorted_table
        first_indexes: dict[bytes, int] = {}
        for index, record in enumerate(sorted_table.records):
            first_indexes.setdefault(record, index)
        return sorted_table[np.array(list(first_indexes.values()))]

    def split_records(self, content: bytes) -> list[bytes]:
        """`content` has no header."""
        if self.is_fixed:
            size = self.mean_record_bytes
            return [content[offset:offset + size] for offset in range(0, len(content), size)]
        records, lines, quote_count = [], [], 0
        for line in content.split(b"\n")[:-1]:
            lines.append(line)
            quote_count += line.count(b'"') if self.header else 0
            if quote_count % 2 == 0:
                records.append(b"\n".join(lines) + b"\n")
                lines = []
        assert not lines and content[-1:] in b"\n", "the last record is incomplete"
        return records

    def _format_field(self, field: KeyField) -> str:
        column = self.columns[field.column_index]
        text = self.get_field_name(field)
        if self.is_fixed:
            sizes = [len(other.encodings[0]) for other in self.columns]
            text += f"={sum(sizes[:field.column_index])}:{sizes[field.column_index]}"
        return (f"{text}:{column.type}" + ":desc" * field.is_descending +
                ":nulls-first" * field.has_nulls_first)

    def _draw_value_indexes(self, column_index: int, record_count: int) -> np.ndarray:
        value_count = len(self.columns[column_index].ranks)
        if self._distributions[column_index] == "zipf":
            return (self._arrays.zipf(1.3, record_count) - 1) % value_count
        indexes = self._arrays.integers(value_count, size=record_count)
        if self._distributions[column_index] == "hot":
            indexes[self._arrays.random(record_count) < 0.5] = 1
        return indexes

    def _make_template(self) -> bytes:
        if self.format == "jsonl":
            return b'{"c0":%b,"c1": %b,"c2":%b,"serial":%d,"note":"%b"}\n'
        if self.is_fixed:
            return b"%b%b%b%09d%b"
        fields = [b"%b"] * COLUMN_COUNT + [b"%d", b'"%b"' if self.header else b"%b"]
        return DELIMITERS[self.format].join(fields) + self._terminator

    def _draw_notes(self, record_count: int) -> list[bytes]:
        """In text, their sizes have a heavy tail. In CSV and TSV they have quoted line feeds.

        At fixed width, their kind changes now and then, so that runs need different encodings.
        """
        words = [b"depot", b"scan", b"in_transit", *[b"\n1,2,3,4,"] * bool(self.header)]
        text = b"".join(self._generator.choices(words, k=MAX_NOTE_BYTES // 4 + 1000))
        sizes = np.full(record_count, self._note_bytes)
        if not self.is_fixed:
            factors = self._arrays.pareto(1.3, record_count) / 3
            sizes = np.minimum(sizes * factors, MAX_NOTE_BYTES).astype(int)
        offsets = self._arrays.integers(4000, size=record_count)
        if self.is_fixed:
            text = text[:5000] + self._generator.randbytes(5000) + bytes(5000)
            kinds = self._arrays.integers(3, size=PAYLOAD_BLOCK_COUNT)
            offsets += 5000 * kinds[np.arange(record_count) * PAYLOAD_BLOCK_COUNT // record_count]
        return [text[start:start + size] for start, size in zip(offsets.tolist(), sizes.tolist())]
