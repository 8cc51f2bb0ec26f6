"""Fixtures and checks for tests that run rangesort as real processes."""
