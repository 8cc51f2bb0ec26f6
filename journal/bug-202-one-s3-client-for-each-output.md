# Bug 202: the Python reader creates one S3 client for each output

State: fixed

Found by the model tester "clients3" (a lead), on 6491d93.

## Symptom

Opening 120 tiny outputs took 1.0 to 1.5 GiB and 27 to 37 s, and ran `credential_process` 122 times.

## Cause

Each `S3Directory` created its own botocore session, which loads the service's model and the credentials.

## Fix

The directories of one `SortedOutput` share a client, and its replacement after a rotation of the keys. One client for the process was rejected: it would keep old settings, and its sockets would be inherited by forked processes.

## Cost

None.

## Tests

`test_python_loads_credentials_once_for_all_outputs_of_a_reader` counted four calls instead of one before the fix. The tester's probe now takes under 80 MiB and two calls, one of them for `find_outputs`.
