"""A directory whose files change while a job reads it, with every state that it has had."""

import dataclasses
import gzip
import hashlib
import itertools
import time

from chaos.datasets import compress_zstd, compute_digests, generate_records, join_records

FILE_COUNT = 6
MAX_FILE_RECORD_COUNT = 8000


@dataclasses.dataclass(frozen=True)
class File:
    origin: str  # The name under which the file was added.
    records: list
    is_truncated: bool = False
    gzip_level: int = 1
    version: int = 0  # Differs after each write.

    def describe(self):
        content = hashlib.sha256(b"".join(self.records)).hexdigest()[:16]
        return {"origin": self.origin, "version": self.version,
                "content": None if self.is_truncated else content}

    def encode_content(self, record_format, name):
        content = join_records(record_format, self.records)
        if name.endswith(".gz"):
            content = gzip.compress(content, self.gzip_level, mtime=0)
        elif name.endswith(".zst"):
            content = compress_zstd(content)
        return content[:-3] if self.is_truncated else content


class ChangingInput:
    def __init__(self, load, job, generator):
        self._load = load
        self._job = job
        self._record_format = job.dataset.record_format
        self._generator = generator
        self._name_count = 0
        self._versions = itertools.count()
        self._states = [{}]  # Each maps names to files.
        self._change_times = []  # The start and the end of the change that led to each state.
        for _ in range(FILE_COUNT):
            self._add_file(None, None)
        self._states, self._change_times = self._states[-1:], self._change_times[-1:]

    def change_file(self):
        name, file = self._generator.choice(sorted(self._states[-1].items()))
        self._generator.choice((
            self._append_records, self._correct_record, self._reverse_records, self._write_file,
            self._recompress_file, self._rename_file, self._add_file, self._remove_file,
            self._truncate_file))(name, file)

    def repair_files(self):
        for name, file in self._states[-1].items():
            if file.is_truncated:
                self._write_file(name, dataclasses.replace(file, is_truncated=False))

    def describe_states(self, recorded_names):
        """Returns each state's files and times, and the digest of its recorded files."""
        descriptions = []
        for files, (start, _), (_, end) in zip(self._states, self._change_times,
                                               [*self._change_times[1:], (None, time.monotonic())]):
            digest = None
            if all(name in files and not files[name].is_truncated for name in recorded_names):
                records = [record for name in sorted(recorded_names)
                           for record in files[name].records]
                digest = compute_digests(self._record_format, records)[self._job.key]
            descriptions.append({"files": {name: file.describe() for name, file in files.items()},
                                 "start": start, "end": end, "digest": digest})
        return descriptions

    def _change_state(self, files, operation, name, *arguments):
        start = time.monotonic()
        self._load.retry_storage(operation, f"{self._job.changing_directory}/{name}", *arguments)
        self._states.append(files)
        self._change_times.append((start, time.monotonic()))

    def _generate_records(self, max_count):
        return generate_records(self._record_format, self._job.dataset.name,
                                self._generator.randint(1, max_count), self._generator)

    def _draw_name(self, extension):
        self._name_count += 1
        return f"{self._generator.randrange(100):02}n{self._name_count}{extension}"

    def _write_file(self, name, file):
        file = dataclasses.replace(file, version=next(self._versions))
        self._change_state({**self._states[-1], name: file}, self._load.storage.replace_file, name,
                           file.encode_content(self._record_format, name))

    def _remove_file(self, name, file):
        if len(self._states[-1]) > FILE_COUNT // 2:
            self._change_state({other: file for other, file in self._states[-1].items()
                                if other != name}, self._load.storage.delete_file, name)

    def _add_file(self, name, file):
        name = self._draw_name(self._record_format.extension
                               + self._generator.choice(("", ".gz", ".zst")))
        self._write_file(name, File(name, self._generate_records(MAX_FILE_RECORD_COUNT)))

    def _append_records(self, name, file):
        self._write_file(name, File(file.origin, file.records + self._generate_records(100)))

    def _correct_record(self, name, file):
        self._write_file(name, File(file.origin, file.records[:-1] + self._generate_records(1)))

    def _reverse_records(self, name, file):
        self._write_file(name, File(file.origin, file.records[::-1]))

    def _recompress_file(self, name, file):
        self._write_file(name, File(file.origin, file.records, gzip_level=10 - file.gzip_level))

    def _rename_file(self, name, file):
        """The new name may be that of another file."""
        extension = name[name.index("."):]
        other_names = [other for other in self._states[-1]
                       if other != name and other.endswith(extension)]
        self._remove_file(name, file)
        if name not in self._states[-1]:
            self._write_file(
                self._generator.choice([self._draw_name(extension), *other_names[:1]]), file)

    def _truncate_file(self, name, file):
        self._write_file(name, dataclasses.replace(file, is_truncated=True))
