"""Fixtures and checks for tests that run rangesort as real processes."""

import os

# No test, and no process that it starts, may query a cloud's instance metadata address.
NO_METADATA_ENVIRONMENT = {"AWS_EC2_METADATA_DISABLED": "true"}
os.environ.update(NO_METADATA_ENVIRONMENT)
