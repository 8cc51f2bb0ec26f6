"""Operations whose commands have rivals: a scheduled sync, a compaction and a reader."""

import contextlib
from collections import Counter
from collections.abc import Iterator

from ledger.commands import Commands
from ledger.oracle import Record, Violation, parse_records, sum_records
from ledger.operation import require


def group_records(records: Counter[Record]) -> dict[int, Counter[Record]]:
    groups: dict[int, Counter[Record]] = {}
    for record, count in records.items():
        groups.setdefault(record.delivery, Counter())[record] = count
    return groups


class ConcurrentCommands(Commands):
    @contextlib.contextmanager
    def _add_rivals(self) -> Iterator[None]:
        """Each delivery that a rival reads must be whole, as it was before or is afterwards."""
        history, reads = self.history, []
        self._require_scheduled_sync()
        sync_arguments = history.make_sync_arguments(history.series[0], None)
        rivals = [lambda: self.workspace.run_command("dataset", *sync_arguments),
                  lambda: self.workspace.run_command("dataset", "compact", history.root)]
        history.rivals = [
            *(rivals[:1], rivals[1:], rivals)[self.variant % 3],
            lambda: reads.append(self.workspace.run_query("read", *history.get_selection()))]
        before = group_records(sum_records(history.records[history.series[0]].values()))
        try:
            yield
        finally:
            history.rivals = []
        history.run_sync()
        after = group_records(sum_records(history.records[history.series[0]].values()))
        numbers = Counter(delivery.number for delivery in self.ledger.deliveries.values())
        for read in reads:
            if read.returncode and before:
                raise Violation("unreadable", f"concurrent read: {read.stderr[-300:]}")
            groups = group_records(parse_records(read.stdout))
            for number in (number for number, count in numbers.items() if count == 1):
                # A replacement may take two commands, of which the first removes the old records.
                is_replaced = before.get(number) != after.get(number)
                if groups.get(number) not in (before.get(number), after.get(number),
                                              *[None] * is_replaced):
                    raise Violation("torn-read", f"delivery={number}")

    def sync_concurrently(self) -> None:
        with self._add_rivals():
            self.history.get_exit_status(
                *self.history.make_sync_arguments(self.history.series[0], None))

    def resolve_concurrently(self) -> None:
        require(not all(delivery.is_settled for delivery in self.ledger.deliveries.values()))
        self._require_scheduled_sync()
        self.remove_stray_path()
        self.history.run_sync()
        with self._add_rivals():
            self.resolve_files()
