// The inverse of the encoding in typed_key.h.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sort/typed_key.h"

namespace rangesort::sort {

// Returns a text that is encoded as `bytes`, or nothing for a null. An instant is in UTC. Requires:
// `bytes` has the size that measure_key_field returns, or is a nonempty start of a text field.
std::optional<std::string> format_key_field(const TypedKeyField& field, std::string_view bytes);

}  // namespace rangesort::sort
