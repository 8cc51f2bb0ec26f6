# Scratch directories and their capacity

## Problem

A restarted worker should keep its runs, several workers may be given one directory, and that
directory may hold the user's own files. Admission needs the cluster's free space.

## Decision

A worker takes the first subdirectory that it can `flock`, and deletes only names of its own two
patterns. Each copy of a run has a unique name, so a late report about a corrupt copy cannot delete
its replacement. The worker id is a hash of a stored random value, the host name and the path: with
the stored value alone, two machines cloned from one image would end each other's sessions.

Up to an eighth of the open-file limit of runs stay open, and the rest are opened for each use,
since eviction never pays under cyclic access. An open descriptor keeps a deleted file readable and
its space occupied, so each use checks the link count and the size with one `fstat`.

Inventory, deletion and `statvfs` run on a maintenance thread. Heartbeats read cached values.

## Wrong guesses

- The sum of the workers' free bytes was taken as the cluster's. 32 workers on one 80 GB disk
  reported 2.52 TB. Workers now name their file systems, and each is counted once. Workers with
  `--scratch-limit` are still summed, because the operator has divided the space.
- A heartbeat right after deleting a job's runs was expected to free the space for the next job in
  time. But a queued job is planned before the workers are told to delete: two 100 MB jobs on a
  150 MB limit ended in `scratch_exhausted` for the second. Admission now counts stored runs as
  free. If they belong to a failed job and stay, the shortage is found by the maps instead.

## Runs of a bad file

A stream is known to be bad only at its end, and its runs stay until all maps have finished. So a job with `--max-bad-files` can fail with `scratch_exhausted` although its good files fit.

Deleting the runs when their map fails was rejected. It misses a stream that fills scratch before its end, and the finished splits of a raw file.

0bc2528 built the alternative, with its tests: before the shortage fails a job that may omit files, the remaining maps read their files and store nothing. It was **reverted**. Where scratch is simply too small, the operator learnt that only after a read of all remaining input, and again after each resumption, which exceeded the budget in simulator seed 17004423. So scratch must hold the runs of all listed files, bad ones included.
