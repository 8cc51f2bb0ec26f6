"""A prepared job whose input changes, urgent jobs beside it, and then a merge of their outputs."""

import contextlib
import dataclasses
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from chaos.elastic_faults import ElasticFaultInjector, can_name_hosts
from chaos.record_tables import DuplicateRule, Key, Table, concatenate_tables
from chaos.workload import ENCODERS, Workload
from support.process import wait_until

MIN_BALANCED_RECORD_COUNT = 10_000
MAX_RANGE_RATIO = 1.1
OLD_WORKER_COUNT = 2
SPREADING_TIMEOUT_SECONDS = 90


class JobWorkload(Workload):
    def write_input(self) -> None:
        generator = self.generator
        self._has_small_scratch = False
        self._rules: dict[str, DuplicateRule] = {}  # By output.
        table = self.schema.draw_table(self.record_count, generator.choice((0, 0.02, 0.3)))
        if generator.random() < 0.15:
            table = self.schema.sort_table(table, self.key)
        bounds = [0, *sorted(generator.sample(range(1, len(table)),
                                              generator.choice((0, 2, 7, 40)))), len(table)]
        self._tables = [table[start:end] for start, end in itertools.pairwise(bounds)]
        self._encoders = generator.choices(generator.sample(ENCODERS, 3), k=len(self._tables))
        for index in range(len(self._tables)):
            self._write_input_file(index)

    def start_cluster(self, injector: ElasticFaultInjector) -> list[str]:
        if self.storage_options and self.generator.random() < 0.4:
            self._has_small_scratch = True
            input_bytes = self.record_count * self.schema.mean_record_bytes
            injector.worker_options += ["--scratch-limit",
                                        input_bytes // self.generator.choice((8, 50))]
        return injector.start_cluster()

    def run_clients(self) -> None:
        generator = self.generator
        options = self.draw_output_options()
        if generator.random() < 0.4:
            self._submit_job(["input"], "main", self.key, *options, "--prepare")
            self._correct_input_file(generator.randrange(len(self._tables)))
        urgent_tables = [self.schema.draw_table(max(100, self.record_count // 30))
                         for _ in range(generator.randint(1, 3))]
        with ThreadPoolExecutor(1) as executor:
            job = executor.submit(self._submit_job, ["input"], "main", self.key, *options)
            for index, table in enumerate(urgent_tables):
                time.sleep(generator.uniform(0, 1.5))
                self.write_file(f"urgent-input-{index}/file-0", table)
                self._submit_job([f"urgent-input-{index}"], f"urgent-{index}", self.key,
                                 "--priority", generator.randint(0, 2), *self.draw_output_options())
            job.result()
        outputs = {"main": self._check_job("main", self._tables, self.key)}
        for index, table in enumerate(urgent_tables):
            outputs[f"urgent-{index}"] = self._check_job(f"urgent-{index}", [table], self.key)
        self._merge_outputs(outputs)

    def _write_input_file(self, index: int) -> None:
        self.write_file(f"input/file-{index:03}", self._tables[index], self._encoders[index])

    def _correct_input_file(self, index: int) -> None:
        table = self._tables[index]
        self._tables[index] = concatenate_tables([table[:-1], self.schema.draw_table(1)])
        self._write_input_file(index)

    def _submit_job(self, inputs: list[str], output: str, key: Key, *options: Any) -> dict:
        rule = self.schema.draw_rule(key)
        if self._has_small_scratch:  # The records of one key are compared in scratch.
            rule = dataclasses.replace(rule, skips_identical_records=False)
        rule = self._rules.setdefault(output, rule)
        # Repeated records can make small files overlap.
        return self.run_json(
            "submit", *self.coordinator_option, *self.schema.get_options(key),
            "--input", *map(self.storage.get_url, inputs), "--duplicate-files", "keep",
            "--output", self.storage.get_url(f"load/outputs/{output}"),
            *self.schema.get_rule_options(rule), *self.storage_options, *options, may_kill=True)

    def _check_job(self, output: str, tables: list[Table], key: Key) -> Table:
        """Returns the output's records."""
        rule, table = self._rules[output], self.schema.sort_table(concatenate_tables(tables), key)
        expected = self.schema.drop_duplicates(table, rule)
        manifest = self.check_output(f"load/outputs/{output}", expected, key)
        self.count_rule("submit", rule)
        self.check_promise("dropped_count", len(table) - len(expected) == manifest.get(
            "deduplication", {}).get("dropped_record_count", 0), output)
        self.check_promise("no_false_warning", not any(
            manifest[name] for name in ("late_files", "changed_files", "omitted_files",
                                        "removed_sources", "input_warning")), output)
        counts = [entry["record_count"] for entry in manifest["ranges"]]
        if (self.schema.is_fixed and rule == DuplicateRule() and
                np.mean(counts) >= MIN_BALANCED_RECORD_COUNT):
            self.check_promise("balance", max(counts) <= MAX_RANGE_RATIO * np.mean(counts), counts)
        self.check_promise("verify", self.run_json(
            "verify", self.storage.get_url(f"load/outputs/{output}"))["ok"], output)
        return expected

    def _merge_outputs(self, outputs: dict[str, Table]) -> None:
        generator = self.generator
        inputs = {f"load/outputs/{name}": outputs[name]
                  for name in generator.sample(list(outputs), len(outputs))}
        self.check_content(
            "merged_read", self.read_records(*map(self.storage.get_url, inputs)),
            self.schema.sort_table(concatenate_tables(inputs.values()), self.key).join_records(),
            list(inputs))
        if generator.random() < 0.5:
            inputs["plain"] = self.schema.draw_table(self.record_count // 5)
            self.write_file("plain/file-0", inputs["plain"])
        key = generator.choice((self.key, self.key, self.key[:1], self.schema.draw_key()))
        self._submit_job(list(inputs), "merge", key, *self.draw_output_options())
        self._check_job("merge", list(inputs.values()), key)


class GrowthWorkload(JobWorkload):
    """One host maps the input and serves it slowly. Five more join during the reduces, and in
    half of the seeds a standby then takes over."""

    def start_cluster(self, injector: ElasticFaultInjector) -> list[str]:
        injector.has_host_names = True
        injector.worker_rules = ["fetch.serve=sleep:700"]
        addresses = injector.start_cluster(worker_count=OLD_WORKER_COUNT)
        self.coordinator_option = ["--coordinator", ",".join(addresses)]
        self._options = [*self.draw_output_options()[:2], "--ranges", 150]
        with ThreadPoolExecutor(1) as executor:
            injector.supervise_until_done(executor.submit(self._start_reduces))
        injector.clear_worker_rules()
        while injector.add_workers():
            pass
        if self.generator.random() < 0.5:
            self.history.record_event("fault", kind="kill_leader", target=injector.kill_leader())
        with ThreadPoolExecutor(1) as executor:
            injector.supervise_until_done(executor.submit(self._check_spreading))
        return addresses

    def run_clients(self) -> None:
        self._submit_job(["input"], "main", self.key, *self._options)
        self._check_job("main", self._tables, self.key)

    def _start_reduces(self) -> None:
        self._job_id = self._submit_job(["input"], "main", self.key, *self._options,
                                        "--detach")["job_id"]
        wait_until(lambda: self._query_job("status")["phase"] in ("reduce", "commit", "done"),
                   "the reduces start")

    def _query_job(self, command: str) -> dict:
        return self.run_json(command, self._job_id, *self.coordinator_option)

    def _check_spreading(self) -> None:
        """The random faults follow, while the runs move. Each old worker keeps at least one run."""
        def list_event_types() -> set[str]:
            return {event["type"] for event in self._query_job("events")["events"]}

        if self._query_job("status")["maps"]["total"] <= OLD_WORKER_COUNT or not can_name_hosts():
            return
        with contextlib.suppress(AssertionError):
            wait_until(lambda: list_event_types() & {"runs_spread", "job_succeeded"},
                       "the runs spread", SPREADING_TIMEOUT_SECONDS)
        types = list_event_types()
        self.check_promise("runs_spread", types & {"runs_spread", "job_succeeded"}, types)
