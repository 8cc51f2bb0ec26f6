"""Reads the output of a rangesort job by key range or shard. See docs/billing.md."""

from rangesort.documents import DataLossError
from rangesort.manifest import Manifest, OutputWarning, Range
from rangesort.output import SortedOutput

__all__ = ["DataLossError", "Manifest", "OutputWarning", "Range", "SortedOutput"]
