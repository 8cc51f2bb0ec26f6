# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses.
Entries describe the code at their time; [the manual](../README.md#documentation) describes it now.
**Replaced** marks a design that the product no longer has.

## Input

- [runs-belong-to-files](runs-belong-to-files.md): runs are named by content, so a changed input keeps its work.
- [compressed-input](compressed-input.md): each stream is read once. Its second part, the measuring pass, is **replaced** by its first.
- [duplicate-files](duplicate-files.md): when two files hold the same records.
- [input-selection](input-selection.md): one walk for names, directories and globs. Its identity of a source is **replaced** by duplicate-files.
- [input-identity](input-identity.md): versions, digests and inode numbers. Its recheck by digest tasks is **replaced** by runs-belong-to-files.
- [faults-of-1.1](faults-of-1.1.md): the test of each wrong result and needless failure of 1.1, and how it fails there.
- [record-framing](record-framing.md): detecting input that is not records.

## Sorting on one worker

- [run-sort](run-sort.md): sorting keys with long common prefixes.
- [merge](merge.md): merging thousands of slices.
- [reduce-cost](reduce-cost.md): 16,000 slices, zstd's parameters, and the cost of a slice.
- [block-compression](block-compression.md): the codecs of run blocks.
- [worker-slots](worker-slots.md): sharing memory among tasks. Its equal slots are **replaced** by its arena.
- [memory-traffic](memory-traffic.md): the limit with all cores busy. Its huge pages for tmpfs were **removed**.
- [local-io](local-io.md): buffered and direct I/O. Its reads of uncached runs are **replaced** by read-cache.
- [scratch](scratch.md): shared scratch directories and their capacity.

## Shuffle and balance

- [push-shuffle](push-shuffle.md): why reducers pull.
- [connections](connections.md): the cost of a fetch connection.
- [batches-and-sweep](batches-and-sweep.md): fewer requests and larger disk reads. Its use of the page cache is **replaced** by read-cache.
- [read-cache](read-cache.md): the worker's own cache for runs on disk.
- [read-cache-size](read-cache-size.md): lending an idle arena to that cache.
- [read-cache-probes](read-cache-probes.md): why the mean scratch read looked small, and ranges of one batch.
- [holder-count](holder-count.md): fewer holders at 1,000 workers. Its timeouts are **replaced** by failure-policy.
- [cluster-data-path](cluster-data-path.md): task and request sizes on VMs.
- [idle-time](idle-time.md): where the main job waits on VMs, and dividing the last ranges among hosts.
- [rebalancing](rebalancing.md): balanced ranges from any sample. Its counting from blocks is **replaced** by rebalancing-at-scale.
- [rebalancing-at-scale](rebalancing-at-scale.md): counting from sparse key indexes.
- [cuts](cuts.md): a range bound inside a block is made cheap, instead of making the sample better.

## Coordinator and failures

- [scheduler](scheduler.md): what is logged, and the first simulator. Its plan hash is **replaced** by runs-belong-to-files.
- [state-log](state-log.md): fencing in a log that is truncated.
- [coordinator-takeover](coordinator-takeover.md): when a standby takes over.
- [coordinator-memory](coordinator-memory.md): memory with many files and ranges.
- [failure-policy](failure-policy.md): relative health, lost work and one budget.
- [holder-liveness](holder-liveness.md): telling a busy holder from an unreachable one.
- [fault-costs](fault-costs.md): what a lost worker or store host costs, and why.
- [host-faults](host-faults.md): a slow disk and a partition on hosts with several workers.
- [run-replication](run-replication.md): copying runs to a second host; measured and rejected.

## Storage

- [s3-client](s3-client.md): the HTTP client and its CPU cost.
- [s3-request-size](s3-request-size.md): request sizes on distributed MinIO.
- [storage-errors](storage-errors.md): which errors to wait for.
- [store-trust](store-trust.md): conditional writes without quorum, and other unreliable replies.

## Output and readers

- [block-checksums](block-checksums.md): checking every byte that a reader returns.
- [compressed-output](compressed-output.md): seekable zstd range files.
- [key-lookup](key-lookup.md): finding a key or a shard without an index.
- [merged-reads](merged-reads.md): several outputs as one, and typed rows.

## Operations

- [deployment](deployment.md): defaults and procedures.
- [nightly-late-files](nightly-late-files.md): late and repeated files in the nightly script.
- [operator-trial](operator-trial.md): the signals that a night with faults lacked.
- [status-estimates](status-estimates.md): speed, finish time and the deadline warning.
- [status-page](status-page.md): refreshing the page during faults.
- [manual](manual.md): what the manual keeps, and where the rest went.

## Testing and measurement

- [simulator](simulator.md): the real coordinator under modelled load.
- [budget-seeds](budget-seeds.md): simulator seeds that repeated too much work, and their causes.
- [audit](audit.md): checking client histories against the guarantees.
- [audit-of-promises](audit-of-promises.md): histories under faults, checked from outside.
- [audit-of-environments](audit-of-environments.md): histories on sshfs, partitioned networks and other stores.
- [checks](checks.md): sanitizers and CI time.
- [test-races](test-races.md): finding and removing races in the tests.
- [baseline](baseline.md): the first complete version, for comparisons.
- [cluster-benchmark](cluster-benchmark.md): one command for a measurement on VMs.
- [depot-files-on-vms](depot-files-on-vms.md): 500 GB of depot files, 10 and 40 TB, and what they changed.
- [projection](projection.md): the cost model for 40 and 400 TB. Its separate plan above 8.6 TB is **replaced** by one planner.
- [measurements-1.1](measurements-1.1.md): the full tables up to release 1.1.
