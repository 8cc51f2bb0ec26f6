# The reduce phase on VMs

## Question for a cluster

On 128 VMs the reduce phase takes 20 s, where its transfers need 7.6 s and its computation 4. Its workers
use 3.6 CPU s/GB, against about 2.4 on one machine. Which functions, in the workers and in the kernel, take
that time? One machine has no tunnels, no TLS between hosts, and no hypervisor that supplies pages late.

32 VMs with workers of 128 MiB and 1,000 ranges have the blocks and slices of the 128, at a quarter of the cost.
