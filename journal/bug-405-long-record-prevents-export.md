# Bug 405: a long text record prevents an export

State: open

Known issue: A dataset's output with a text record of over 128 KiB cannot be compacted, nor exported once it has retracted records; use `read | sort --input -`, or sync with `--corrections rebuild`.

Found by a model tester.

## Cause

Only reducers read the source column, and only of external runs. A search needs a record that starts in each block, and a reducer buffers several records of each output. An output with longer records is mapped, and maps cannot omit records.

## Why it stays

The command is refused with exit status 2, and changes no records. A fix needs the source column in maps.
