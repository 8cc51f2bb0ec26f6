# Fewer holders, and slower suspicion, at 1,000 workers

## Problem

At the same 3.9 GB per VM, the job took 107 s on 16 VMs and about 210 s on 128. Reducers spent 78%
of their time fetching, and the CPUs were busy in the kernel's network code.

A window costs one request per holder: 7,000 windows and 1,000 holders give 7 million requests of
15 KB. On one machine a request had cost 0.12 to 0.35 ms. From the phase times it costs about 2 ms
on the VMs, whose traffic passes through tunnels.

## Options

- *Push shuffle* (`push-shuffle.md`). A map has about as little for each owner as a holder has for
  each window. It was not run on the VMs.
- *One relay per host.* It divides network requests by 8, but keeps 7 million local ones and adds a
  failure mode.
- *Give maps to fewer workers.* Eight workers share two CPUs, so two of them can map as fast as all
  eight. That divides requests and connections by 4 and is only a scheduling rule. Chosen, for
  clusters of at least 64 workers. All workers still reduce. The price: losing one of the two loses
  four times as many runs, and losing one of the other six loses none.

## Results

500 GB of scan events, one run each.

| Version | Map | Reduce | Map reruns |
|---|---|---|---|
| 1,000 holders | 75 s | about 125 s | over 700 |
| 250 holders | 56 s | cancelled at 120 s and 46% | 6,289 |
| 250 holders and the three changes below | 53 s | 91 s | 103 |

The map phase gained because four large reads per host suit the store better than sixteen.

The second row was a feedback loop that the first had already hinted at. A busy holder was silent
for 3 s, some of 2,000 reducers reported it, and its runs were recomputed, which made other holders
busy. The rule "two reports 0.8 s apart" had been tested with up to seven workers. We changed, all
in one run:

- Above 64 workers, one reporter must persist 25 ms longer per worker (24 s at 1,000).
- About half of the workers together can degrade a holder at once, but only one per 250 workers.
- Reduce threads run at nice 5, so that serving threads come first. Maps also read a whole split
  with three concurrent GETs.

## What remains

A profile of the reduce phase is flat: tunnels and their kernel workers 31%, MinIO 23%, our system
calls 15%, our code 12%, idle 12%. The 49 million slices have 2 KB each when compressed. Listing,
sampling, five rebalancing rounds and the commit take about 17 s in which the links are idle. More
memory per worker would shrink all of these, because it divides both runs and windows.

## The rule

As of release 2.0; from `docs/architecture.md`.

Each batch costs one request per holder. From 64 workers, maps therefore go only to as many workers of a host as it has CPUs. Reduces prefer its other workers. At most 1,024 hosts map while their scratch suffices, and as many reduce.
