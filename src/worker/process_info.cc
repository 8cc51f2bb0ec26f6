#include "worker/process_info.h"

#include <sys/utsname.h>

#include <fstream>
#include <string_view>

#include "base/memory_layout.h"

namespace rangesort {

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

// getrusage(2) would include the peak of the parent process before exec.
uint64_t get_peak_rss_bytes() {
  constexpr std::string_view kField = "VmHWM:";
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField)) return std::stoull(line.substr(kField.size())) * kKiB;
  }
  return 0;
}

}  // namespace rangesort
