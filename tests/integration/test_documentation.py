"""The manual's links, and the names that it and the source give for each other."""

import re
import subprocess
import sys

from support.cluster import REPOSITORY

PAGES = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *REPOSITORY.glob("docs/*.md")]
SOURCES = [path for directory in ("bench", "deploy", "examples", "python", "src", "tests")
           for path in (REPOSITORY / directory).rglob("*")
           if path.suffix in (".cc", ".h", ".py", ".sh", ".service", ".timer", ".yml")]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_links_name_existing_headings():
    links = [(page, page.parent / (name or page.name), anchor) for page in PAGES
             for name, anchor in re.findall(r"\]\(([^):#]*)#([^)]*)\)", page.read_text())]
    assert links and [(page.name, target.name, anchor) for page, target, anchor in links
                      if anchor not in list_anchors(target)] == []


def test_source_names_existing_pages():
    names = {name for path in SOURCES for name in re.findall(r"docs/[\w-]+\.md", path.read_text())}
    assert names and [name for name in names if not (REPOSITORY / name).exists()] == []


def test_fault_tolerance_page_names_existing_tests():
    names = re.findall(r"`(test_\w+)`", (REPOSITORY / "docs/fault-tolerance.md").read_text())
    source = "".join(path.read_text() for path in REPOSITORY.glob("tests/faults/*.py"))
    assert names and [name for name in names if f"def {name}(" not in source] == []


def test_runbook_has_every_error_code():
    codes = re.findall(r'return "([a-z_]+)";', (REPOSITORY / "src/proto/job_error.cc").read_text())
    runbook = (REPOSITORY / "docs/runbook.md").read_text()
    assert codes and [code for code in codes if f"`{code}`" not in runbook] == []


def test_journal_index_lists_every_entry():
    index_path = REPOSITORY / "journal/README.md"
    assert set(re.findall(r"\]\(([\w.-]+)\)", index_path.read_text())) == {
        path.name for path in index_path.parent.glob("*.md") if path != index_path}


def test_known_issues_and_the_bug_index_agree_with_the_journal():
    result = subprocess.run([sys.executable, REPOSITORY / "scripts/update_bug_lists.py", "--check"],
                            capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
