"""Strict expected failures for the open bugs that README.md lists under "Known issues"."""

import contextlib

import pytest


class KnownBugError(AssertionError):
    """The assertion that describes an open bug failed."""


def mark_known_bug(bug_number):
    """Returns the marker of a test that must fail, and only inside expect_bug()."""
    return pytest.mark.xfail(strict=True, raises=KnownBugError,
                             reason=f"journal/bug-{bug_number:03}-*.md")


@contextlib.contextmanager
def expect_bug():
    """Encloses the assertions that fail while the bug is present. The set-up and the check that
    the trigger happened belong outside, where a failure fails the test."""
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error
