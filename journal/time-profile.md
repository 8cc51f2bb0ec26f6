# Where the time of the main job goes

## Question for a cluster

On one machine the job is bound by CPU, and the network is a memory copy. With 1,000 workers on 128
hosts, which share of the time is computation, transfer and waiting, and which machines end each
phase? 32 cores cannot show that: they have one store server, no links and no unequal hosts. The
brief's stand-in, 500 GB on 1,000 workers, needs 128 VMs of 2 cores for its disks.
