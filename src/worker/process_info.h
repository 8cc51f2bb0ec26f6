// Facts about this process that a worker reports. No function waits for a disk.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace rangesort::worker {

std::string get_host_name();

// Distinguishes hosts that have the same name.
std::string get_boot_id();

// Returns the number after `field` on the first line of a file in /proc or /sys that starts with
// `field`, or 0 if there is none.
uint64_t read_kernel_counter(const std::string& path, std::string_view field);

uint64_t get_peak_rss_bytes();

}  // namespace rangesort::worker
