// The key of a text format: NAME[:TYPE][:desc][:nulls-first],...
//
// Spaces around a name or a modifier are ignored. A name in double quotes, with "" for a quote, may
// have any bytes. Each element of a JSON path is quoted by itself: "a.b".c has two elements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sort/typed_key.h"

namespace rangesort::text {

inline constexpr size_t kMaxKeyFieldCount = 64;

// What NAME means.
enum class KeyNaming {
  kHeaderName,
  kJsonPath,        // Member names or array indexes from 0, joined by dots.
  kPosition,        // From 1.
  kPositionOrLine,  // Or `line`, the whole line.
};

struct KeyField {
  std::vector<std::string> path;  // A header name is one element. Empty for a position or `line`.
  uint32_t position = 0;          // 0 for a name or `line`.
  sort::TypedKeyField order;
};

// Returns from 1 to kMaxKeyFieldCount fields, or kInvalidArgument.
Result<std::vector<KeyField>> parse_key_specification(std::string_view specification,
                                                      KeyNaming naming);

// Returns the canonical form, which parses to `fields`. It is equal for all spellings of a key.
std::string format_key_specification(std::span<const KeyField> fields, KeyNaming naming);

std::string_view get_type_name(sort::ValueType type);

// Returns the canonical NAME of `field`.
std::string format_field_name(const KeyField& field, KeyNaming naming);

}  // namespace rangesort::text
