#!/usr/bin/env python3
"""Temporary: one round of variants. Usage: WORKLOAD DISTRIBUTION NAME=VALUE[,NAME=VALUE]..."""
import dataclasses, os, resource, sys, tempfile
from pathlib import Path
import peers
from dataset import *
from local_cluster import *
from machine import *
from workloads import *

binary = Path("build/rangesort").resolve()
base = dataclasses.replace(WORKLOADS[sys.argv[1]], distribution=sys.argv[2])
with tempfile.TemporaryDirectory(dir=base.directory) as root:
    dataset = generate_dataset(base, Path(root, "input"), binary)
    print("#", *sys.argv[1:3])
    for variant in sys.argv[3:]:
        values = dict(item.split("=") for item in variant.split(",") if "=" in item)
        workload = dataclasses.replace(base, **{k: parse_size(v) for k, v in values.items() if k.islower()})
        saved = dict(os.environ)
        os.environ.update(values)
        with tempfile.TemporaryDirectory(dir=root) as directory:
            run = Run(workload, dataset, Path(directory))
            run.scratch_directory.mkdir()
            with limit_cores(workload.cores), limit_memory(workload.cgroup_memory):
                prepare_cache(dataset.directory, workload.cache)
                a = resource.getrusage(resource.RUSAGE_CHILDREN)
                if variant in ("buffered", "direct", "mixed"):
                    f = peers.measure_floor(run, variant)
                else:
                    f = measure_rangesort(binary, run, Path(directory), None, 0)
                b = resource.getrusage(resource.RUSAGE_CHILDREN)
        os.environ.clear()
        os.environ.update(saved)
        print(variant, *(f"{k[0]}{f[k + '_seconds']:.2f}" for k in ("wall", "sample", "map", "reduce") if k + "_seconds" in f),
              f"c{f['cpu_seconds'] / base.size * 1e9:.2f} u{(b.ru_utime - a.ru_utime) / base.size * 1e9:.2f} i{(b.ru_inblock - a.ru_inblock) * 512 / base.size:.1f}", flush=True)
