// Jobs with run storage on preemptible hosts, or with small disks.
#pragma once

#include "world.h"

namespace rangesort::simulation {

WorldShape draw_preemption_shape(EventLoop& loop);

// Workers are lost with their disks, singly or by rack, some after a drain, and are replaced. In
// half of the seeds that is all, and the job must finish while it continues. The others also have
// faults of run storage, and those of FaultInjector.
void run_with_preemptions(World& world);

}  // namespace rangesort::simulation
