# Bug 37: a command without `--max-bad-files` attaches to a job that has it

State: fixed

Found by the model tester "coordinator" (find 7), on 2b3457f.

## Symptom

The command exited 0 for an output that omitted a file, which it would itself have refused.

## Cause

The comparison with an unfinished job ignored `--max-bad-files`, `--include` and `--allow-empty`.

## Fix

An unfinished job refuses a command if one of these options lets it accept more than the command
does. A more lenient command still attaches: at worst it reports a failure.

A *finished* output is still reported whatever the command's limit, with its `omitted_files`.
Refusing it would stop the late job of a repaired file after one night had been rescued with
`--max-bad-files`.

## Cost

A new refusal, with exit status 2.

## Tests

`test_command_does_not_attach_to_a_job_that_accepts_more`: exit 0 before the fix. It also covers the
equal and the more lenient command. The original script passes.
