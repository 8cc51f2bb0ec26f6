"""The layouts, and the settings that stay fixed during a history."""

import datetime
from dataclasses import dataclass

FIRST_DATE = datetime.date(2027, 9, 29)
REGIONS = ("north", "east", "north-east", "west 2", "Zürich", "it's", "a$b", "10", "south", "9")


@dataclass(frozen=True)
class Layout:
    input: str  # Below the input root. A `*` stands for the file name.
    outputs: tuple[str, ...]  # Below the dataset's root, one for each series.
    commands: tuple[str, ...] = ("sync", "nightly")
    naming: str = "date"  # Or "number", or "region", whose names have no order.

    def format_template(self, template: str, night_index: int) -> str:
        date = FIRST_DATE + datetime.timedelta(night_index)
        round_index, region_index = divmod(night_index, len(REGIONS))
        partition = {"date": date, "number": f"batch-{night_index + 8}",
                     "region": "x" * round_index + REGIONS[region_index]}[self.naming]
        return (template or "{partition}").format_map(
            {"date": date, "partition": partition, "year": date.year, "-month": date.month})


LAYOUTS = {
    "date": Layout("{date}", ("{date}",)),
    "root": Layout("{partition}", ("",)),
    "unpadded": Layout("{date}", ("{year}/{-month}/{date}",)),
    "flat": Layout("{partition}-*", ("{partition}",), ("sync",)),
    "spaces": Layout("all depots/{date}", ("night {date}",)),
    "undated": Layout("inbox", ("{date}",), ("nightly",)),
    "two-series": Layout("{partition}", ("{partition}", "audit-{partition}"), ("sync",)),
    "numbers": Layout("{partition}", ("{partition}",), ("sync",), "number"),
    "regions": Layout("{partition}", ("",), ("sync",), "region"),
}

# The first value of each is the simplest, which shrinking tries.
CHOICES = {
    "layout": list(LAYOUTS),
    "command": ["sync", "nightly"],
    "format": ["fixed", "csv"],
    "corrections": ["retract", "rebuild"],
    "scope": ["dataset", "partition"],
    "start": ["empty", "1.3", "2.0"],
    "storage": ["posix", "s3"],
}


@dataclass(frozen=True)
class Settings:
    layout: str
    command: str
    format: str
    corrections: str
    scope: str
    start: str  # The release that sorts the first nights.
    storage: str  # Of the input and the dataset.

    @property
    def is_valid(self) -> bool:
        if self.start == "1.3" and (self.format == "csv"
                                    or self.layout in ("two-series", "undated")):
            return False
        return self.command in LAYOUTS[self.layout].commands

    @property
    def other_key(self) -> str:
        return "amount" if self.format == "csv" else "amount=23:16"

    def describe(self) -> list[str]:
        return [f"{name}={value}" for name, value in vars(self).items()
                if value != CHOICES[name][0]]

    def make_config(self) -> str:
        framing = ('record_size = 40\nkey = "parcel=0:8"' if self.format == "fixed"
                   else 'key = "parcel"')
        return (f'{framing}\nduplicate_files = "skip"\ncorrections = "{self.corrections}"\n'
                f'identity_scope = "{self.scope}"\n')
