#include "input/input_format.h"

namespace rangesort::input {
namespace {

class RawFormat final : public InputFormat {
 public:
  explicit RawFormat(const storage::ExtentList& extents) : extents_(extents) {}

  Status read_bytes(uint64_t offset_bytes, std::span<std::byte> buffer, const ReadCallback& on_read,
                    const FillCallback& on_filled) override {
    return storage::read_extents(extents_, offset_bytes, buffer, on_read, on_filled);
  }

 private:
  const storage::ExtentList& extents_;
};

}  // namespace

std::unique_ptr<InputFormat> make_raw_format(const storage::ExtentList& extents) {
  return std::make_unique<RawFormat>(extents);
}

}  // namespace rangesort::input
