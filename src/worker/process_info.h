// Facts about this process that a worker reports. No function waits for a disk.
#pragma once

#include <cstdint>
#include <string>

namespace rangesort {

std::string get_host_name();

uint64_t get_peak_rss_bytes();

}  // namespace rangesort
