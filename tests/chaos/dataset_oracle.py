"""What a dataset must contain, derived from the delivered files and the operator's declarations.

Shares no code with rangesort, and never reads the dataset's log. A file is a pair (partition,
name). A content is the index of an array of records.
"""

import collections
import concurrent.futures
import contextlib
import dataclasses
import threading

import numpy as np
import xxhash

from support.datasets import PARCEL_COUNT, check_sorted_content
from support.records import KEY, RECORD_SIZE, make_records, normalize_keys, view_as_strings

RECORDS_PER_FILE = 40
CORRECTED_RECORD_COUNT = 4
READ_THREAD_COUNT = 3
READ_INTERVAL_SECONDS = 0.2


@dataclasses.dataclass(frozen=True)
class Change:
    """Contents that must leave and enter the dataset in one version."""

    removed: frozenset = frozenset()
    added: frozenset = frozenset()


class Contents:
    """The first record of each content is in no other, and identifies it in a read."""

    def __init__(self):
        self.records = []
        self._contents_by_first_record = {}

    def create_content(self, original=None, record_count=None):
        """Returns a new content, which has most records of `original` if that is given. Unrelated
        ones differ in their counts, so that none passes for the correction of a deleted file."""
        content = len(self.records)
        record_count = record_count or RECORDS_PER_FILE + content
        records = make_records(record_count, PARCEL_COUNT, seed=2 * content)
        if original is not None:
            records = np.vstack([records[:CORRECTED_RECORD_COUNT],
                                 self.records[original][CORRECTED_RECORD_COUNT:]])
        self.records.append(records)
        self._contents_by_first_record[records[0].tobytes()] = content
        return content

    def do_overlap(self, first, second):
        return np.array_equal(self.records[first][-1], self.records[second][-1])

    def find_contents(self, data):
        records = (data[offset:offset + RECORD_SIZE] for offset in range(0, len(data), RECORD_SIZE))
        return frozenset(map(self._contents_by_first_record.get, records)) - {None}

    def check_data(self, data, ordered_contents, unordered_contents):
        """Checks that `data` has exactly these contents' records in key order, and that equal keys
        follow the order of `ordered_contents`."""
        records = np.frombuffer(data, np.uint8).reshape(-1, RECORD_SIZE)
        keys = view_as_strings(normalize_keys(records, KEY))
        assert (keys[:-1] <= keys[1:]).all(), "the records are not in key order"
        is_ordered = np.ones(len(records), bool)
        for content in unordered_contents:
            is_member = np.isin(view_as_strings(records), view_as_strings(self.records[content]))
            check_sorted_content(records[is_member].tobytes(), [self.records[content]])
            is_ordered &= ~is_member
        check_sorted_content(records[is_ordered].tobytes(),
                             [self.records[content] for content in ordered_contents])


class Model:
    """The documented rules for listed files. Each method that changes `live` appends to
    `changes`."""

    def __init__(self):
        self.files = {}  # The present content of each input file.
        self.bad_files = set()
        self.accepted = {}  # The content that the dataset has recorded for each file.
        self.live = set()
        self.withdrawn = set()
        self.expired = set()
        self.expired_partitions = set()
        self.relocated = set()  # Live under the name of a copy, since the original was corrected.
        self.contents_by_partition = collections.defaultdict(set)  # All that it has accepted.
        self.sorted_partitions = {}  # By content.
        self.changes = []

    def list_files_of(self, content):
        return sorted({file for files in (self.files, self.accepted)
                       for file, other in files.items() if other == content})

    def list_changed_files(self):
        return [file for file, content in self.files.items()
                if self.accepted.get(file, content) != content]

    def is_waiting(self, file):
        """Whether only a step takes the changed file, since another has delivered its old
        content."""
        old_content = self.accepted[file]
        return (list(self.accepted.values()).count(old_content) > 1
                or self.sorted_partitions[old_content] != file[0])

    def is_settled(self, content):
        """Whether every file that has or had `content` is accepted, present and unchanged."""
        return all(self.files.get(file) == self.accepted.get(file)
                   for file in self.list_files_of(content))

    def can_rebuild(self, partition):
        """Whether every file that the partition's outputs may need is present."""
        return partition not in self.expired_partitions and all(
            file in self.files for content in self.contents_by_partition[partition] & self.live
            for file in self.list_files_of(content))

    def apply_sync(self, last_partition, replaces_changed_files):
        """Returns the files that a complete sync leaves pending."""
        pending_files = set()
        for file, content in sorted(self.files.items()):
            old_content = self.accepted.get(file)
            if file[0] > last_partition or old_content == content:
                continue
            is_new = content not in self.live | self.withdrawn | self.expired
            if (file in self.bad_files or (is_new and file[0] in self.expired_partitions)
                    or (old_content is not None
                        and (not replaces_changed_files or self.is_waiting(file)))):
                pending_files.add(file)
                continue
            self.accept_file(file)
        return pending_files

    def accept_file(self, file):
        """The old content leaves, unless another file has it."""
        content, old_content = self.files[file], self.accepted.get(file)
        is_new = content not in self.live | self.withdrawn | self.expired
        self.accepted[file] = content
        self.contents_by_partition[file[0]].add(content)
        if old_content in self.accepted.values():
            self.relocated.add(old_content)
        self._record_change(self.live & {old_content} - set(self.accepted.values()),
                            {content} if is_new else set())

    def withdraw_content(self, content):
        self.withdrawn.add(content)
        self._record_change({content}, set())

    def restore_content(self, content):
        self.withdrawn.remove(content)
        self.accepted = {file: other for file, other in self.accepted.items() if other != content}

    def expire_partition(self, partition, contents):
        self.expired_partitions.add(partition)
        self.expired |= contents
        self._record_change(contents, set())

    def _record_change(self, removed, added):
        if removed or added:
            self.live = self.live - removed | added
            self.changes.append(Change(frozenset(removed), frozenset(added)))


class VersionChecker:
    """Reads every version once, and checks that it differs from its predecessor only by whole
    changes of the model, each of which happens once."""

    def __init__(self, dataset, contents, model):
        self.dataset = dataset
        self.contents = contents
        self.model = model
        self.digests = []  # Of the read of each version.
        self.contents_by_version = []
        self.first_retained_version = 0  # Vacuum may have deleted outputs of earlier ones.
        # The partition, the version that added it and the file's name: the order of equal keys.
        self.positions = {}

    def read_partition(self, partition, version):
        result = self.dataset.run_read("--partition", partition, "--as-of", version,
                                       expected_status=None)
        return self.contents.find_contents(result.stdout)

    def check_new_versions(self, has_deleted_output=False):
        """After the last new version, the dataset must hold the model's live contents."""
        versions = range(len(self.digests), self.dataset.get_version() + 1)
        for version, result in zip(versions, self.read_versions(versions)):
            if has_deleted_output and result.returncode == 1 and version != versions[-1]:
                self.digests.append(self.digests[-1])
                self.contents_by_version.append(self.contents_by_version[-1])
                continue
            # A version before the first commit has nothing to read.
            assert result.returncode == 0 or (result.returncode == 2 and not any(
                self.contents_by_version)), f"version={version}: {result.stderr}"
            try:
                self._check_version(version, result.stdout)
            except AssertionError as error:
                raise AssertionError(f"version={version}: {error}") from error
        assert not self.model.changes, f"version={versions.stop - 1} lacks {self.model.changes}"
        assert self.contents_by_version[-1] == self.model.live

    def read_versions(self, versions):
        with concurrent.futures.ThreadPoolExecutor(READ_THREAD_COUNT) as pool:
            yield from pool.map(lambda version: self.dataset.run_read(
                "--as-of", version, expected_status=None), versions)

    def check_old_versions(self, versions, lost_contents):
        """A version returns the same bytes forever, unless it fails for a vacuumed output or for
        one of `lost_contents`."""
        for version, result in zip(versions, self.read_versions(versions)):
            contents = self.contents_by_version[version]
            may_fail = contents & lost_contents or version < self.first_retained_version
            if not contents or (result.returncode == 1 and may_fail):
                continue
            assert result.returncode == 0, f"version={version}: {result.stderr}"
            assert compute_digest(result.stdout) == self.digests[version], f"version={version}"

    def _check_version(self, version, data):
        previous = self.contents_by_version[-1] if version else frozenset()
        found = self.contents.find_contents(data)
        expected = previous
        for change in list(self.model.changes):
            if change.added & found or change.removed - found:
                expected = expected - change.removed | change.added
                self.model.changes.remove(change)
        assert found == expected, f"lost={set(expected - found)} unexpected={set(found - expected)}"
        for content in found - previous:
            self.positions[content] = self._find_position(content, version)
            self.model.sorted_partitions[content] = self.positions[content][0]
            self.model.relocated.discard(content)
        relocated = found & self.model.relocated
        self.contents.check_data(data, sorted(found - relocated, key=self.positions.get), relocated)
        self.digests.append(compute_digest(data))
        self.contents_by_version.append(found)

    def _find_position(self, content, version):
        """If several partitions have a file with `content`, any one of them may sort it."""
        files = [file for file, other in sorted(self.model.files.items()) if other == content]
        if len({partition for partition, _ in files}) > 1:
            files = [file for file in files if content in self.read_partition(file[0], version)]
        [partition] = {partition for partition, _ in files}
        return partition, version, files[0][1]


def compute_digest(data):
    return xxhash.xxh3_128_hexdigest(data)


Read = collections.namedtuple("Read", "first_version last_version digest error may_fail")


class ContinuousReader(contextlib.AbstractContextManager):
    """Reads the newest version again and again, on a thread of its own."""

    def __init__(self, dataset):
        self.dataset = dataset
        self.reads = []
        self._deletion_sequence = 0  # Odd while an output may be absent.
        self._is_stopped = threading.Event()
        self._pool = concurrent.futures.ThreadPoolExecutor(1)
        self._future = self._pool.submit(self._run_reads)

    def __exit__(self, *_):
        self._is_stopped.set()
        self._pool.shutdown()

    @contextlib.contextmanager
    def allow_failures(self):
        self._deletion_sequence += 1
        yield
        self._deletion_sequence += 1

    def check_reads(self, digests):
        """Stops, and checks that each read returned a version that was current during it."""
        self._is_stopped.set()
        self._future.result()
        for read in self.reads:
            assert read.may_fail if read.error else (
                read.digest in digests[read.first_version:read.last_version + 1]), read

    def _run_reads(self):
        while not self._is_stopped.wait(READ_INTERVAL_SECONDS):
            sequence = self._deletion_sequence
            first_version = self.dataset.get_version()
            result = self.dataset.run_read(expected_status=None)
            self.reads.append(Read(
                first_version, self.dataset.get_version(), compute_digest(result.stdout),
                result.returncode and f"exit_status={result.returncode}: {result.stderr}",
                result.returncode == 1 and (sequence % 2 or sequence != self._deletion_sequence)))
