// A *group* is the records whose normalized keys agree in their leading fields.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>
#include <vector>

#include "sort/typed_key.h"

namespace rangesort::sort {

// By default, a group is the records with one whole key.
struct KeyGroups {
  std::optional<size_t> fixed_size;         // Of the leading fields, at fixed width.
  std::vector<TypedKeyField> typed_fields;  // The leading fields of rows, unless they are all.

  // Returns the size of the leading fields, or nothing if they are all of a row's fields or if
  // `key` ends within them.
  std::optional<size_t> measure_fields(std::string_view key) const {
    if (typed_fields.empty()) return fixed_size;
    size_t size = 0;
    for (const TypedKeyField& field : typed_fields) {
      const std::optional<size_t> field_size = measure_key_field(field, key.substr(size));
      if (!field_size) return std::nullopt;
      size += *field_size;
    }
    return size;
  }

  // Returns the start of `key`, which may be truncated, that identifies its group.
  std::string_view get_group(std::string_view key) const {
    return key.substr(0, measure_fields(key).value_or(key.size()));
  }
};

}  // namespace rangesort::sort
