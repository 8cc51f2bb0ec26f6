# Outputs whose files are not their records

## Problem

Release 1.3 called `cat OUTPUT/part-*` safe. In a dataset it returned retracted records, and a night twice between a compaction and its vacuum (bug 537). Vacuum also trusted paths: it followed links, and took an absent manifest for a deletion (bugs 535 to 540).

## Options

| Option | Result |
|---|---|
| `--corrections rebuild` as the default | The superseded output still matches `NIGHT*/part-*` for seven days. |
| Rename the range files | Breaks running reads and every earlier version. |
| An empty directory among the range files (chosen) | `cat` exits with 1, and no listed file changes. A pipeline without `pipefail` ignores that, so a dataset with adopted outputs also waits for `--corrections`. |

The outputs to mark come from applying the commit to a copy of the snapshot. A list of cases would have missed a compaction's output that inherits a retraction. An output that the process may not change gets a warning, because its successor is published already, and an error would block every later commit.

## Links

The design left every link out of an adoption. A night that was moved to another disk would then be missing from reads of the root, without a word. It is still adopted; vacuum and the marker never follow a link, so nothing outside the root changes.
