#include "input/input_selection.h"

#include "output/test_output.h"

namespace rangesort::input {
namespace {

class InputSelectionTest : public output::DatasetTest {
 protected:
  // Writes an empty output that has skipped the files with indexes below `copy_count`.
  ListedOutput write_night(const std::string& name, int copy_count) const {
    proto::Provenance provenance;
    for (int index = 0; index < copy_count; ++index) {
      proto::SkippedCopy& copy = *provenance.add_skipped_copies();
      copy.set_output_url(get_url("holder"));
      copy.mutable_file()->set_url(get_url(fmt::format("shared/{}.dat", index)));
    }
    write_file(name + "/_inputs.json", output::serialize_input_list({.provenance = provenance}));
    return {get_url(name), output::make_manifest({})};
  }
};

TEST_F(InputSelectionTest, AllocatesOneEntryForACopyThatEveryNightRecords) {
  const std::vector<ListedOutput> nights = {write_night("1", 100), write_night("2", 100),
                                            write_night("3", 101)};
  RefusalList refusals;
  const auto all_sources = read_all_sources(nights, output::kTestRecordSize, refusals).value();
  ASSERT_TRUE(refusals.get_status().ok()) << refusals.get_status();
  std::vector<size_t> capacities;
  capacities.reserve(all_sources.size());
  for (const auto& sources : all_sources) capacities.push_back(sources.skipped_copies.capacity());
  EXPECT_THAT(capacities, testing::ElementsAre(100, 0, 1));
}

}  // namespace
}  // namespace rangesort::input
