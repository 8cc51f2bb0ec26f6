#!/usr/bin/python3
"""Writes "Known issues" in README.md and "Bugs" in journal/README.md from journal/bug-*.md.

An entry starts with `# Bug NUMBER: TITLE` and has a line `State: open`, `fixed` or `continued`. An
open one also has the lines `Class:`, `Cause:` and `Known issue:`.
"""

import argparse
import re
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
STATES = ("open", "fixed", "continued")
# The classes under each heading, worst first.
CLASSES_BY_HEADING = {
    "Lost data and wrong answers": ("loss", "wrong answer"),
    "Security": ("security",),
    "Crashes, hangs and other broken promises": ("crash", "hang", "broken promise"),
}
CLASSES = tuple(name for names in CLASSES_BY_HEADING.values() for name in names)
# The packages have the README but not the journal, so it has no links to it.
KNOWN_ISSUES_INTRODUCTION = (
    "These are the open bugs, by cause. In the source, `journal/` has an entry for each number.")
BUG_INDEX_INTRODUCTION = (
    "Model testers found most of these: 1 to 121 in release 1.2, and 501 to 800 in release 2.0. "
    "The state `continued` means that a later entry, which the file names, has the remainder.")


@dataclass(frozen=True)
class Entry:
    number: int
    path: Path
    text: str

    def get_field(self, name: str, allowed_values: tuple[str, ...] = ()) -> str:
        match = re.search(rf"^{name}: (.+)", self.text, re.MULTILINE)
        if not match:
            sys.exit(f"path={self.path} has no line that starts with '{name}: '")
        if allowed_values and match[1] not in allowed_values:
            sys.exit(f"path={self.path}: {name}={match[1]!r} is not one of {allowed_values}")
        return match[1]


def read_entries() -> list[Entry]:
    entries: dict[int, Entry] = {}
    for path in sorted(REPOSITORY.glob("journal/bug-*.md")):
        number = int(path.name.split("-")[1])
        if number in entries:
            sys.exit(f"path={path} has the number of {entries[number].path}")
        entries[number] = Entry(number, path, path.read_text())
    return [entries[number] for number in sorted(entries)]


def format_known_issues(entries: list[Entry]) -> str:
    open_entries = sorted(
        (entry for entry in entries if entry.get_field("State", STATES) == "open"),
        key=lambda entry: CLASSES.index(entry.get_field("Class", CLASSES)))
    paragraphs = [KNOWN_ISSUES_INTRODUCTION]
    for heading, classes in CLASSES_BY_HEADING.items():
        lines_by_cause: dict[str, list[str]] = {}
        for entry in open_entries:
            if entry.get_field("Class") in classes:
                lines_by_cause.setdefault(entry.get_field("Cause"), []).append(
                    f"- {entry.get_field('Known issue')} (Bug {entry.number})")
        if lines_by_cause:
            paragraphs.append(f"### {heading}")
        for cause, lines in lines_by_cause.items():
            paragraphs += [f"**{cause}**", "\n".join(lines)]
    return "\n\n".join(paragraphs)


def format_bug_index(entries: list[Entry]) -> str:
    lines = [BUG_INDEX_INTRODUCTION, "", "| Bug | Effect | State |", "|---|---|---|"]
    for entry in entries:
        title = entry.get_field(f"# Bug {entry.number}").replace("|", "\\|")
        lines.append(f"| [{entry.number}]({entry.path.name}) | "
                     f"{title[0].upper()}{title[1:]} | {entry.get_field('State', STATES)} |")
    return "\n".join(lines)


def replace_section(page: str, heading: str, body: str) -> str:
    before, after = page.split(f"\n## {heading}\n")
    _, separator, later_sections = after.partition("\n## ")
    return f"{before}\n## {heading}\n\n{body}\n{separator}{later_sections}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail instead of changing a file")
    is_check = parser.parse_args().check
    entries = read_entries()
    for name, heading, body in [("README.md", "Known issues", format_known_issues(entries)),
                                ("journal/README.md", "Bugs", format_bug_index(entries))]:
        page = (REPOSITORY / name).read_text()
        updated_page = replace_section(page, heading, body)
        if updated_page != page:
            if is_check:
                sys.exit(f"{name} is outdated; run scripts/update_bug_lists.py")
            (REPOSITORY / name).write_text(updated_page)


if __name__ == "__main__":
    main()
