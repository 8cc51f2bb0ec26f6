"""Deliveries, corrections and withdrawals in a dataset, beside compactions, exports and reads."""

import collections
import dataclasses
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from chaos.record_tables import Table, concatenate_tables
from chaos.workload import ENCODERS, Workload

STEP_COUNT = 8
PARTITIONS = ("2027-03-01", "2027-03-02", "2027-03-03", "2027-03-04")


@dataclasses.dataclass(frozen=True, eq=False)
class Content:
    """A version of a file. Its first record is in no other content."""

    stem: str
    path: str
    encoder: tuple[str, Any]
    table: Table
    sorted_table: Table

    def get_partition(self) -> str:
        return self.stem.split("/")[1]


class DatasetWorkload(Workload):
    def write_input(self) -> None:
        self._root = self.storage.get_url("dataset")
        self._contents: list[Content] = []
        self._live_contents: dict[str, Content] = {}  # By stem.
        self._fixed_stems: set[str] = set()  # Copied or archived, so never corrected.
        self._value_indexes: dict[bytes, tuple[int, ...]] = {}  # By record.
        self._contents_by_version: dict[int, frozenset[Content]] = {}
        self._concurrent_reads: list[tuple[int, int, frozenset[Content]]] = []
        self._tagged_records: dict[str, bytes] = {}
        self._vacuumed_version = 0
        self._vacuum_lock = threading.Lock()  # Held while an untagged version is in use.
        self._is_finished = threading.Event()
        self._sync_options = self.draw_output_options()
        for _ in range(3):
            self.deliver_file()

    def run_clients(self) -> None:
        self._sync_and_check({})
        with ThreadPoolExecutor(2) as executor:
            futures = [executor.submit(self._repeat_action, action)
                       for action in (self._read_newest_version, self._maintain_dataset)]
            try:
                for _ in range(STEP_COUNT):
                    if not any(future.done() for future in futures):
                        self._run_step()
            finally:
                self._is_finished.set()
            for future in futures:
                future.result()
        self._check_new_versions(self._live_contents)
        for first_version, last_version, contents in self._concurrent_reads:
            self.check_promise("read_returns_a_current_version", contents in (
                self._contents_by_version[version]
                for version in range(first_version, last_version + 1)), first_version)
        self._vacuum_dataset()
        self.check_promise("verify", self.run_json("verify", self._root)["ok"])
        self._sort_dataset()

    # Each change returns whether it found a file.

    def deliver_file(self) -> bool:
        partition = self.generator.choice(PARTITIONS[:1 + len(self._contents) // 3])
        record_count = int(self.record_count / 15 * self.generator.uniform(0.02, 2)) + 40
        self._add_content(f"input/{partition}/file-{len(self._contents):03}",
                          self.schema.draw_table(record_count), self.generator.choice(ENCODERS))
        return True

    def correct_file(self) -> bool:
        if old := self._choose_content():
            kept = old.table[1:][np.arange(len(old.table) - 1) % 50 != 7]
            self._add_content(old.stem, concatenate_tables([self.schema.draw_table(5), kept]),
                              old.encoder)
        return bool(old)

    def copy_file(self) -> bool:
        if content := self._choose_content():
            self._fixed_stems.add(content.stem)
            partition = self.generator.choice(self._contents).get_partition()
            self.write_file(f"input/{partition}/file-copy-{len(self._fixed_stems)}", content.table)
        return bool(content)

    def archive_file(self) -> bool:
        if content := self._choose_content():
            self._fixed_stems.add(content.stem)
            self.storage.delete_file(content.path)
        return bool(content)

    def withdraw_file(self) -> bool:
        if content := self._choose_content():
            del self._live_contents[content.stem]
            self.run_command("dataset", "withdraw", self._root, *self.coordinator_option,
                             "--file", self.storage.get_url(content.path), may_kill=True)
        return bool(content)

    def _add_content(self, stem: str, table: Table, encoder: tuple[str, Any]) -> None:
        self._value_indexes.update(zip(table.records, map(tuple, table.value_indexes.tolist())))
        content = Content(stem, self.write_file(stem, table, encoder), encoder, table,
                          self.schema.sort_table(table, self.key))
        self._contents.append(content)
        self._live_contents[stem] = content

    def _choose_content(self) -> Content | None:
        contents = [content for stem, content in self._changeable_contents.items()
                    if stem not in self._fixed_stems]
        if not contents:
            return None
        return self._changeable_contents.pop(self.generator.choice(contents).stem)

    def _run_step(self) -> None:
        previous_contents = dict(self._live_contents)
        self._changeable_contents = dict(previous_contents)
        for change in self.generator.choices(
                (self.deliver_file, self.correct_file, self.copy_file, self.archive_file,
                 self.withdraw_file), (6, 4, 1, 1, 1), k=self.generator.randint(1, 4)):
            self.coverage["changes", change.__name__] += change()
        self._sync_and_check(previous_contents)
        self._check_change_feed()
        if self.generator.random() < 0.3:
            self._vacuum_dataset()

    def _sync_and_check(self, previous_contents: dict[str, Content]) -> None:
        reply = self.run_json(
            "dataset", "sync", *self.coordinator_option, *self.schema.get_options(self.key),
            "--input", self.storage.get_url("input/{partition}"), "--output", self._root,
            "--changed-files", "replace", "--expected-interval", "8784h", *self._sync_options,
            *self.storage_options, may_kill=True)
        self._check_new_versions(previous_contents)
        self.check_promise("sync_leaves_the_present_content", self._contents_by_version[
            reply["version"]] == frozenset(self._live_contents.values()), reply)

    def _get_version(self) -> int:
        return self.run_json("dataset", "status", self._root)["version"]

    def _read_version(self, version: int | str) -> bytes:
        return self.read_records(self._root, "--as-of", version)

    def _check_new_versions(self, previous_contents: dict[str, Content]) -> None:
        """In each, a file has its previous or its present content, and never goes back."""
        records = None
        for version in range(len(self._contents_by_version), self._get_version() + 1):
            result = self.run_command("read", self._root, "--as-of", version,
                                      *self.get_header_option(),
                                      statuses=(0,) if previous_contents else (0, 2))
            earlier_contents = self._contents_by_version.get(version - 1, frozenset())
            contents = (earlier_contents if result.stdout == records
                        else self._identify_contents(result.stdout, version))
            if records is not None and contents == earlier_contents:
                self.check_content("maintenance_changes_no_read", result.stdout, records, version)
            records = result.stdout
            self._contents_by_version[version] = contents
            by_stem = {content.stem: content for content in contents}
            self.check_promise("correction_is_atomic", len(by_stem) == len(contents) and all(
                by_stem.get(stem) in (previous_contents.get(stem), self._live_contents.get(stem))
                for stem in {*by_stem, *previous_contents}), version)
            self.check_promise("change_is_not_undone", not (
                earlier_contents - contents) & set(self._live_contents.values()), version)

    def _parse_table(self, content: bytes) -> Table:
        records = self.schema.split_records(content)
        self.check_promise("no_false_record", all(map(self._value_indexes.__contains__, records)))
        return concatenate_tables([] if not records else [Table(
            np.array(records, object), np.array([self._value_indexes[each] for each in records]))])

    def _identify_contents(self, content: bytes, details: Any) -> frozenset[Content]:
        """Checks that `content` has whole files, and ties in partition order and file order."""
        table = self._parse_table(content)
        positions = {record: index for index, record in enumerate(table.records)}
        contents = [each for each in self._contents if each.table.records[0] in positions]
        expected = concatenate_tables(each.table for each in contents)
        self.check_promise("version_has_whole_files_once", len(expected) == len(table) == len(
            positions) and set(expected.records) == positions.keys(), details)
        partitions = np.zeros(len(table), int)
        for each in contents:
            indexes = list(map(positions.get, each.sorted_table.records))
            partitions[indexes] = PARTITIONS.index(each.get_partition())
            self.check_promise("file_order_is_stable", indexes == sorted(indexes), details)
        order = np.lexsort([partitions, *self.schema.compute_key_ranks(table, self.key).T[::-1]])
        self.check_promise("version_is_in_key_order", (order == np.arange(len(table))).all(),
                           details)
        return frozenset(contents)

    def _check_change_feed(self) -> None:
        last_version = len(self._contents_by_version) - 1
        version = self.generator.randint(self._get_oldest_version(), last_version)
        old, new = ({record for content in self._contents_by_version[each]
                     for record in content.table.records} for each in (version, last_version))
        for kind, expected in (("insert", new - old), ("delete", old - new)):
            arguments = [self._root, "--since", version, "--as-of", last_version, "--changes", kind]
            table = self._parse_table(self.read_records(*arguments))
            self.check_promise("change_feed_is_the_difference", collections.Counter(
                table.records) == collections.Counter(expected), arguments)
            self.check_content("change_feed_is_in_key_order", table.join_records(),
                               self.schema.sort_table(table, self.key).join_records(), arguments)

    def _get_oldest_version(self) -> int:
        return self._vacuumed_version or min(
            version for version, contents in self._contents_by_version.items() if contents)

    def _vacuum_dataset(self) -> None:
        with self._vacuum_lock:
            self._check_new_versions(self._live_contents)
            self.run_command("dataset", "vacuum", self._root, "--retention", "0s", may_kill=True)
            self._vacuumed_version = self._get_version()
            self._check_new_versions(self._live_contents)
        for tag, records in list(self._tagged_records.items()):
            self.check_content("tagged_version_is_kept", self._read_version(tag), records, tag)

    def _repeat_action(self, action: Any) -> None:
        while not self._is_finished.wait(0.5):
            action()

    def _read_newest_version(self) -> None:
        with self._vacuum_lock:
            first_version = self._get_version()
            records = self.read_records(self._root)
            last_version = self._get_version()
        self._concurrent_reads.append(
            (first_version, last_version, self._identify_contents(records, "newest")))
        time.sleep(1)

    def _maintain_dataset(self) -> None:
        if self.generator.random() < 0.5:
            with self._vacuum_lock:
                self.run_command("dataset", "compact", self._root, *self.coordinator_option,
                                 *self.draw_output_options(), may_kill=True)
            self.coverage["changes", "compact"] += 1
            return
        tag = f"export-{len(self._tagged_records)}"
        self.run_command("dataset", "tag", self._root, tag)
        records = self._tagged_records[tag] = self._read_version(tag)
        self._identify_contents(records, tag)
        table = self._parse_table(records)
        self.check_selections([self._root, "--as-of", tag], table, self.key)
        if len(table):
            self._export_version(tag, table)

    def _export_version(self, tag: str, table: Table) -> None:
        rule = self.schema.draw_rule(self.key)
        self.run_command("dataset", "export", self._root, *self.coordinator_option, "--as-of", tag,
                         "--output", self.storage.get_url(f"load/outputs/{tag}"),
                         *self.schema.get_rule_options(rule), *self.draw_output_options(),
                         may_kill=True)
        self.check_output(f"load/outputs/{tag}", self.schema.drop_duplicates(table, rule), self.key)
        self.count_rule("export", rule)
        self.coverage["changes", "export"] += 1

    def _sort_dataset(self) -> None:
        """Runs jobs on the dataset's outputs, which may hold retracted records."""
        urls = self.run_command("read", self._root, "--list-outputs").stdout.decode().split()
        table = concatenate_tables(self._parse_table(self.read_records(url)) for url in urls)
        self.check_content("pinned_outputs_are_the_version", self.read_records(self._root),
                           self.schema.sort_table(table, self.key).join_records(), urls)
        for index, key in enumerate((self.key, self.schema.draw_key()) if len(table) else ()):
            rule = self.schema.draw_rule(key)
            self.run_command(
                "submit", *self.coordinator_option, *self.schema.get_options(key),
                "--input", self._root, "--output", self.storage.get_url(f"load/outputs/{index}"),
                "--expect-records", len(table), *self.draw_output_options(), *self.storage_options,
                *self.schema.get_rule_options(rule), may_kill=True)
            self.check_output(f"load/outputs/{index}", self.schema.drop_duplicates(
                self.schema.sort_table(table, key), rule), key)
            self.count_rule("submit", rule)
