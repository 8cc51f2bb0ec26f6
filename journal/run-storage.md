# Runs in a store

## Problem

A run had one copy, and every range needs every run. On 16 hosts whose workers lived a quarter of the fault-free time T,
release 1.3 took 6.6 to 9.1 T. At an eighth it never finished. A drain made it worse, since it recomputed the runs, and a
job whose runs exceeded all scratch failed.

## Design

A run may have an *object* in `--run-storage`. A worker that *attaches* the object is an ordinary holder, whose read
cache is filled from the store instead of a disk. Reducers, the fetch protocol and the rebalancer are unchanged.
