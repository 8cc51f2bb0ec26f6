# Bug 341: the loss of the newest log entries is silent if they published nothing

State: fixed

## Symptom

After the newest entry was deleted, for example because it was damaged, readers took the version before it for the head. An expired night returned, or a pending file lost its warning. Only an entry with an output left a trace.

## Fix

A writer follows each entry with an empty receipt in another directory. Opening a log costs one more request, for the receipt after the head. If that exists and its entry does not, the command fails.

| Rejected | Why |
|---|---|
| One file that names the head | Storage never overwrites, and a policy may allow deletion only for leases. |
| Receipts only for entries without an output | Finding the first of them needs a listing that grows with the log. |
| Receipts outside `_dataset` | The command's host and the readers need no permission there. |
| The head in the coordinator's state | Readers and declarations have no coordinator. |

## What remains

If all of `_dataset` is replaced by an earlier copy, it is that earlier dataset in every byte, and only later outputs show it. The manual says to restore single files. A writer that crashes between an entry and its receipt has not reported that entry.

## Tests

`test_log_that_lost_an_entry_without_an_output_is_not_read_silently`.
