"""The refusal of a URL in Hadoop's form, s3a://KEY:SECRET@BUCKET, prints the secret key.

The URL is refused before any request. --control: the bucket name is invalid without credentials.
"""

from common import IS_CONTROL
from harness import WORKER_OPTIONS, run_scenario

SECRET_KEY = "ExampleSecretKey0123456789"


def check_message(workspace):
    authority = "invalid:bucket" if IS_CONTROL else f"EXAMPLEKEYID:{SECRET_KEY}@bucket"
    workspace.write_file("job.toml", f'input = "s3a://{authority}/scans"\n')
    result = workspace.run_command("sort", "--config", "job.toml", "--output", "sorted", "--key",
                                   "0:10", *WORKER_OPTIONS, expected_status=2)
    return SECRET_KEY in result.stdout + result.stderr, f"the message is: {result.stderr.strip()}"


run_scenario(check_message)
