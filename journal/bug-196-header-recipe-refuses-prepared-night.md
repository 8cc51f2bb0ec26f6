# Bug 196: the header recipe leaves a prepared night refused

State: fixed

Found by the model tester "operator3" (find 12), on 6491d93. Release 1.2 has it too.

## Symptom

After the header options were added during the day, each preparation and the night exited with 2. The script pointed to "End an exclusion".

## Cause

The prepared job has another framing, and the recipe did not say to cancel it. The script gave its hint for every refusal that mentions exclusions.

## Fix

The recipe has that step, and the hint needs a published output. The refusal stays: replacing the prepared job unasked would let one mistyped option discard a day's runs, and its record of removed files.

## Cost

None.

## Tests

`test_prepared_night_accepts_a_new_header_once_its_job_is_cancelled` in `tests/integration/test_nightly_stopped_jobs.py` failed on the hint before. The original script follows the old recipe, and still gets status 2.
