#include "base/version.h"

namespace rangesort {

std::string_view get_program_version() { return RANGESORT_VERSION; }

}  // namespace rangesort
