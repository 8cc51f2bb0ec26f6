// A handle is a fixed-width record with a part of a row's key and the row's offset, which the
// record sorter sorts. A group is a range of offsets, in input order, whose keys are equal so far.
// Its handles start after the prefix that all its keys share. Handles that tie, and whose keys
// continue, form a group of the next level.
#include "sort/row_sorter.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/memory_layout.h"
#include "sort/prefetch.h"
#include "sort/record_sorter.h"

namespace rangesort::sort {
namespace {

constexpr size_t kHandleKeyBytes = 27;
// Starting a record sorter for fewer rows costs more than comparing them. This also bounds the
// number of waiting groups, which are on the heap.
constexpr size_t kMaxComparisonSortCount = 64;
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kPrefetchBytes = 128;

struct Handle {
  std::array<char, kHandleKeyBytes> key_part;  // Padded with zeros.
  // Puts a key before its extensions by zeros. Exceeds kHandleKeyBytes if the key continues.
  uint8_t key_part_size;
  uint32_t row_offset;

  bool ties_with(const Handle& other) const {
    return key_part_size > kHandleKeyBytes &&
           std::memcmp(this, &other, offsetof(Handle, row_offset)) == 0;
  }
};
static_assert(sizeof(Handle) + kSortBytesPerRecord + sizeof(uint32_t) == kSortBytesPerRow);

class HandleSorter final : public RowSource {
 public:
  HandleSorter(std::span<const std::byte> rows, size_t row_count, std::span<std::byte> workspace)
      : rows_(rows.data()),
        handle_memory_(take_prefix(workspace, row_count * sizeof(Handle))),
        entry_memory_(take_prefix(workspace, row_count * kSortBytesPerRecord)),
        offsets_(reinterpret_cast<uint32_t*>(
                     take_prefix(workspace, row_count * sizeof(uint32_t)).data()),
                 row_count) {
    RS_CHECK(rows.size() <= UINT32_MAX);
    size_t next_offset = 0;
    std::string_view prefix = rows.empty() ? "" : get_row(0).get_key();
    for (uint32_t& offset : offsets_) {
      prefetch_ahead(rows, next_offset, kTypicalRowBytes);
      offset = next_offset;
      next_offset += get_row(offset).get_size_bytes();
      prefix = prefix.substr(0, find_key_difference(prefix, get_row(offset).get_key(), 0));
    }
    RS_CHECK(next_offset == rows.size());
    // Otherwise its shared prefix would be measured in another pass over all rows.
    const Group all = {0, static_cast<uint32_t>(row_count), static_cast<uint32_t>(prefix.size())};
    row_count > kMaxComparisonSortCount ? sort_by_handles(all, prefix.size()) : add_group(all);
    while (!groups_.empty()) {
      const Group group = groups_.back();
      groups_.pop_back();
      sort_by_handles(group, measure_shared_prefix(group));
    }
  }

  Result<size_t> read_rows(std::span<Row> rows) override {
    const size_t count = std::min(rows.size(), offsets_.size() - position_);
    for (Row& row : rows.first(count)) {
      prefetch_record(rows_ + offsets_[position_], kTypicalRowBytes);
      row = get_row(offsets_[position_++]);
    }
    return count;
  }

 private:
  struct Group {
    uint32_t begin;
    uint32_t end;
    uint32_t equal_bytes;  // Of all its keys.
  };

  Row get_row(uint32_t offset) const { return Row(rows_ + offset); }
  std::span<uint32_t> get_offsets(const Group& group) const {
    return offsets_.subspan(group.begin, group.end - group.begin);
  }

  void add_group(const Group& group) {
    if (group.end - group.begin > kMaxComparisonSortCount) return groups_.push_back(group);
    std::ranges::sort(get_offsets(group), {}, [&](uint32_t offset) {
      return std::pair(get_row(offset).get_key().substr(group.equal_bytes), offset);
    });
  }

  size_t measure_shared_prefix(const Group& group) const {
    std::string_view prefix = get_row(offsets_[group.begin]).get_key();
    for (const uint32_t offset : get_offsets(group)) {
      if (prefix.size() == group.equal_bytes) break;
      prefix = prefix.substr(
          0, find_key_difference(prefix, get_row(offset).get_key(), group.equal_bytes));
    }
    return prefix.size();
  }

  void write_handles(std::span<const uint32_t> offsets, size_t key_offset) {
    auto* const handles = reinterpret_cast<Handle*>(handle_memory_.data());
    for (size_t index = 0; index < offsets.size(); ++index) {
      prefetch_record(rows_ + offsets[std::min(index + kPrefetchDistance, offsets.size() - 1)],
                      kPrefetchBytes);
      const std::string_view rest = get_row(offsets[index]).get_key().substr(key_offset);
      Handle& handle = handles[index];
      if (rest.size() >= kHandleKeyBytes) {
        std::memcpy(handle.key_part.data(), rest.data(), kHandleKeyBytes);
      } else {
        handle.key_part = {};
        rest.copy(handle.key_part.data(), kHandleKeyBytes);
      }
      handle.key_part_size = std::min(rest.size(), kHandleKeyBytes + 1);
      handle.row_offset = offsets[index];
    }
  }

  void sort_by_handles(const Group& group, size_t key_offset) {
    const std::span<uint32_t> offsets = get_offsets(group);
    write_handles(offsets, key_offset);
    const std::unique_ptr<RecordSorter> sorter = make_record_sorter(
        handle_layout_, handle_memory_.first(offsets.size() * sizeof(Handle)), entry_memory_);
    Group tied = {group.begin, group.begin, static_cast<uint32_t>(key_offset + kHandleKeyBytes)};
    const auto finish_tied_group = [&] {
      if (tied.end - tied.begin > 1) add_group(tied);
      tied.begin = tied.end;
    };
    Handle previous{};
    std::array<Handle, kRowsPerRead> sorted;
    const std::span<std::byte> output = std::as_writable_bytes(std::span(sorted));
    while (const size_t count = sorter->read_records(output).value()) {
      for (size_t index = 0; index < count; ++index) {
        if (!sorted[index].ties_with(index == 0 ? previous : sorted[index - 1]))
          finish_tied_group();
        offsets_[tied.end++] = sorted[index].row_offset;
      }
      previous = sorted[count - 1];
    }
    finish_tied_group();
  }

  const RecordLayout handle_layout_ =
      RecordLayout::parse(fmt::format("0:{}", offsetof(Handle, row_offset)), sizeof(Handle))
          .value();
  const std::byte* const rows_;
  const std::span<std::byte> handle_memory_;
  const std::span<std::byte> entry_memory_;
  const std::span<uint32_t> offsets_;
  std::vector<Group> groups_;  // Those that are not sorted yet.
  size_t position_ = 0;        // The number of rows read.
};

}  // namespace

std::unique_ptr<RowSource> sort_rows(std::span<const std::byte> rows, size_t row_count,
                                     std::span<std::byte> workspace) {
  return std::make_unique<HandleSorter>(rows, row_count, workspace);
}

}  // namespace rangesort::sort
