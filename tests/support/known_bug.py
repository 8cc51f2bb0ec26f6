"""Strict expected failures for the bugs whose entry in journal/ says `State: open`."""

import contextlib
import re
import subprocess

import pytest

from support.cluster import BINARY, REPOSITORY


class KnownBugError(AssertionError):
    """The assertion that describes an open bug failed."""


def is_bug_open(bug_number):
    [path] = REPOSITORY.glob(f"journal/bug-{bug_number:03}-*.md")
    state = re.search(r"^State: (.*)", path.read_text(), re.MULTILINE)[1]
    assert state in ("open", "fixed"), f"path={path} has state={state!r}"
    return state == "open"


def mark_known_bug(bug_number):
    """Returns the marker of a test that must fail while the bug is open, and only inside
    expect_bug(). Once the bug is fixed, the test must pass."""
    return pytest.mark.xfail(is_bug_open(bug_number), strict=True, raises=KnownBugError,
                             reason=f"journal/bug-{bug_number:03}-*.md")


@contextlib.contextmanager
def expect_bug():
    """Encloses the assertions that fail while the bug is present. The set-up and the check that
    the trigger happened belong outside, where a failure fails the test."""
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error


def check_disabled_unit_test(library, test_name):
    """Runs the test DISABLED_`test_name`, in which the bug fails one assertion, with the message
    "known bug"."""
    result = subprocess.run([BINARY.parent / f"src/{library}/{library}_test",
                             "--gtest_also_run_disabled_tests",
                             f"--gtest_filter=*.DISABLED_{test_name}"],
                            capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result
    assert result.stdout.count(": Failure\n") == result.stdout.count("\nknown bug\n"), result.stdout
    with expect_bug():
        assert result.returncode == 0, result.stdout
