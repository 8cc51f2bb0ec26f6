# Bug 37: a command without `--max-bad-files` attaches to a job that has it

State: fixed

Found by the model tester "coordinator" (find 7), on 2b3457f.

## Symptom

The command exited 0 for an output that omitted a file, which it would itself have refused.

## Cause

The comparison with an unfinished job ignored `--max-bad-files`, `--include` and `--allow-empty`.

## Fix

An unfinished job refuses a command if its `--max-bad-files` or `--include` lets it accept more than
the command does. A more lenient command still attaches: at worst it reports a failure.

`--allow-empty` counts by its effect: a command without it gets the refusal of its own empty
listing. The first fix refused it with a message of its own, which stopped the repeat of a night of
copies (model tester "identity", find 6;
`test_job_with_allow_empty_leaves_the_refusal_of_an_empty_input_as_it_is`).

A *finished* output is still reported whatever the command's limit, with its `omitted_files`.
Refusing it would stop the late job of a repaired file after one night had been rescued with
`--max-bad-files`.

## Cost

A new refusal, with exit status 2.

## Tests

`test_command_does_not_attach_to_a_job_that_accepts_more`: exit 0 before the fix. It also covers the
equal and the more lenient command. The original script passes.
