"""Random histories of a dataset, checked against what was delivered and declared."""
