# Bug 408: an export is not compared with its dataset after a move

State: open

Known issue: Once a dataset is moved or deleted, a read of its export beside an output with the same night only warns of unknown sources, and returns those records twice; read with `--strict`.

Found by a model tester.

## Symptom

After `dataset export sorted --output month` and `mv sorted moved`, `read month moved` exits with status 0 and returns every record twice. Before the move it is refused.

## Cause

An export lists no sources. It refers to the dataset's tables by the pinned URLs of its input, which are absolute. [Bug 407](bug-407-export-read-with-its-night.md) made readers resolve them.

## Possible fix

Record the dataset's id and the ids of those tables in the export. Two arguments that name one table could then be compared without the former root.
