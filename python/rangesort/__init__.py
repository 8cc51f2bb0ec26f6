"""Reads the output of a rangesort job by key range or shard. See docs/billing.md."""

from rangesort.manifest import DataLossError, Manifest, Range
from rangesort.output import SortedOutput

__all__ = ["DataLossError", "Manifest", "Range", "SortedOutput"]
