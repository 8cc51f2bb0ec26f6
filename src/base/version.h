#pragma once

#include <cstdint>
#include <string_view>

namespace rangesort {

// Peers with different values refuse each other.
inline constexpr uint32_t kProtocolVersion = 6;

std::string_view get_program_version();

}  // namespace rangesort
