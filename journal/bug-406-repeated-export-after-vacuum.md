# Bug 406: a repeated export fails after a vacuum

State: open

Known issue: Repeating a finished `dataset export` exits with status 1 once `vacuum` has deleted an output of its version; the export is intact.

Found by a model tester.

## Cause

The command submits the job of the export's version again, and the manifests of that job's input are gone.
