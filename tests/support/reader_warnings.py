"""The warnings of the `read` command and of the Python reader."""

import warnings

import rangesort


def call_with_warnings(function, *arguments):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        return function(*arguments), [f"warning: {item.message}" for item in caught
                                      if item.category is rangesort.OutputWarning]


def list_warnings(cluster, *urls):
    """Returns the warnings on which both readers agree."""
    lines = cluster.run_command("read", *urls).stderr.splitlines()
    assert call_with_warnings(rangesort.SortedOutput, *urls)[1] == lines
    return lines
