#include "sort/source_merger.h"

#include <algorithm>
#include <vector>

#include "sort/record_merger.h"

namespace rangesort::sort {
namespace {

class SourceMerger final : public RecordSource {
 public:
  SourceMerger(const RecordLayout& layout, std::span<const std::span<const std::byte>> slices,
               std::span<const SliceSources> sources, std::span<std::byte> workspace)
      : record_size_(layout.get_record_size()),
        merger_(make_record_merger(layout, slices, workspace)) {
    static constexpr uint32_t kNoOffset = 0;
    for (size_t index = 0; index < slices.size(); ++index) {
      if (slices[index].empty()) continue;
      const auto [first_index, offsets] = sources[index];
      cursors_.push_back(offsets == nullptr ? Cursor{&kNoOffset, first_index, 0}
                                            : Cursor{offsets, first_index, 1});
    }
  }

  Result<size_t> read_records(std::span<std::byte> output) override {
    sources_.resize(output.size() / record_size_);
    RS_ASSIGN_OR_RETURN(const size_t count, merger_->trace_records(output, sources_.data()));
    sources_.resize(count);
    for (uint32_t& value : sources_) {
      Cursor& cursor = cursors_[value];
      value = cursor.first_index + *cursor.offset;
      cursor.offset += cursor.stride;
    }
    return count;
  }

  std::span<const uint32_t> get_sources() const override { return sources_; }

 private:
  // Slices with and without offsets alternate at random, so a branch would be mispredicted.
  struct Cursor {
    const uint32_t* offset;
    uint32_t first_index;
    uint32_t stride;
  };

  const size_t record_size_;
  const std::unique_ptr<TracingSource> merger_;
  std::vector<Cursor> cursors_;  // Of the slices that are not empty.
  std::vector<uint32_t> sources_;
};

}  // namespace

std::unique_ptr<RecordSource> make_source_merger(const RecordLayout& layout,
                                                 std::span<const std::span<const std::byte>> slices,
                                                 std::span<const SliceSources> sources,
                                                 std::span<std::byte> workspace) {
  RS_CHECK(sources.size() == slices.size());
  return std::make_unique<SourceMerger>(layout, slices, sources, workspace);
}

}  // namespace rangesort::sort
