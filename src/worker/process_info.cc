#include "worker/process_info.h"

#include <sys/utsname.h>

#include <cstdlib>
#include <fstream>

#include "base/sizes.h"

namespace rangesort::worker {

std::string get_host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

std::string get_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

uint64_t read_kernel_counter(const std::string& path, std::string_view field) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(field)) return std::strtoull(line.c_str() + field.size(), nullptr, 10);
  }
  return 0;
}

// getrusage(2) would include the peak of the parent process before exec.
uint64_t get_peak_rss_bytes() { return read_kernel_counter("/proc/self/status", "VmHWM:") * kKiB; }

}  // namespace rangesort::worker
