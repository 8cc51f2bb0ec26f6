#include "dataset/source_classification.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "dataset/pending_report.h"
#include "provenance/overlap.h"
#include "provenance/test_sources.h"

namespace rangesort::dataset {
namespace {

using State = KnownSource::State;

// "A" has 100 records, "A+" and "A*" have those and 10 others, and "A+B" joins two contents.
proto::SourceFile make_content(std::string_view name) {
  std::vector<provenance::Records> parts;
  for (const char symbol : name) {
    const bool is_addition = symbol == '+' || symbol == '*';
    parts.push_back(provenance::make_records(symbol * 1000, is_addition ? 10 : 100));
  }
  return provenance::make_source(provenance::join_records(parts), 0);
}

struct SourceCase {
  std::string content;
  State state = State::kLive;
  bool is_retractable = false;
  bool has_other_holder = false;
};

struct FileCase {
  std::string content;
  std::string previous = {};  // The content of a source.
  bool allows_overlap = false;
  bool is_sortable = true;
  bool is_admitted = false;
  bool is_copy = false;  // Of `previous`.
  std::optional<proto::PendingFile::Reason> recorded_reason = {};
  bool is_acknowledged = false;
};

struct TestCase {
  std::string_view name;
  std::vector<SourceCase> sources;
  std::vector<FileCase> files;
  ClassificationOptions options;
  std::vector<std::string> expected_verdicts;
};

std::string format_verdict(const Verdict& verdict) {
  std::string text = "sorted";
  if (verdict.kind == Verdict::Kind::kKeptDuplicate) text = "kept";
  if (verdict.kind == Verdict::Kind::kAlias) text = "alias";
  if (verdict.kind == Verdict::Kind::kPending) text = get_reason_name(verdict.reason);
  if (verdict.source != nullptr) text += ' ' + verdict.source->id.table_id();
  if (verdict.earlier_index) text += fmt::format(" #{}", *verdict.earlier_index);
  return verdict.retracts_previous ? text + ", retracts" : text;
}

std::vector<std::string> classify_case(const TestCase& test_case) {
  std::map<std::string, KnownSource> sources;
  for (const SourceCase& given : test_case.sources) {
    KnownSource& source = sources[given.content];
    source.id.set_table_id(given.content);
    *source.row.mutable_file() = make_content(given.content);
    source.state = given.state;
    source.is_retractable = given.is_retractable;
    source.holders.resize(given.has_other_holder ? 2 : 1);
  }
  std::deque<proto::SourceFile> contents;
  std::deque<proto::PendingFile> entries;
  std::vector<FileFacts> files;
  for (const FileCase& given : test_case.files) {
    FileFacts& facts = files.emplace_back();
    facts.file = &contents.emplace_back(make_content(given.content));
    facts.allows_overlap = given.allows_overlap || given.is_admitted;
    facts.is_admitted = given.is_admitted;
    facts.is_original = !given.is_copy;
    facts.is_acknowledged = given.is_acknowledged;
    if (given.recorded_reason) {
      entries.emplace_back().set_reason(*given.recorded_reason);
      facts.recorded_entry = &entries.back();
    }
    facts.is_sortable = given.is_sortable;
    if (!given.previous.empty())
      facts.previous = &sources.at(given.previous == "-" ? "" : given.previous);
    for (const auto& [name, source] : sources) {
      const auto relation = provenance::compare_sources(*facts.file, source.row.file());
      if (relation == provenance::Relation::kDifferent) continue;
      if (relation == provenance::Relation::kEqual && source.state != State::kReplaced) {
        facts.equal_sources.push_back(&source);
      } else if (source.state == State::kReplaced || source.state == State::kWithdrawn) {
        facts.retracted_source = &source;
      } else {
        facts.overlapping_sources.push_back(&source);
      }
    }
  }
  std::vector<std::string> texts;
  for (const Verdict& verdict : classify_files(files, test_case.options)) {
    texts.push_back(format_verdict(verdict));
  }
  return texts;
}

TEST(SourceClassificationTest, AppliesTheFirstMatchingRule) {
  const ClassificationOptions replace{.replaces_changed_files = true};
  const ClassificationOptions keep{.keeps_duplicates = true};
  const ClassificationOptions expired{.is_expired = true};
  const SourceCase own_a{"A", State::kLive, /*is_retractable=*/true};
  const SourceCase own_b{"B", State::kLive, /*is_retractable=*/true};
  const SourceCase copied_a{"A", State::kLive, /*is_retractable=*/true, /*has_other_holder=*/true};
  const SourceCase withdrawn_a{"A", State::kWithdrawn};
  constexpr auto kChanged = proto::PendingFile::CHANGED;
  constexpr auto kOverlapping = proto::PendingFile::OVERLAPPING;
  const std::vector<TestCase> test_cases = {
      {"new content", {{"A"}}, {{"B"}}, {}, {"sorted"}},
      {"own content", {{"A"}}, {{"A", "A"}}, {}, {"alias A"}},
      {"own content is never kept", {{"A"}}, {{"A", "A"}}, keep, {"alias A"}},
      {"copy of a live source", {{"A"}}, {{"A"}}, {}, {"alias A"}},
      {"copy of a withdrawn source", {{"A", State::kWithdrawn}}, {{"A"}}, {}, {"alias A"}},
      {"withdrawn content is never kept", {{"A", State::kWithdrawn}}, {{"A"}}, keep, {"alias A"}},
      {"copy of a claimed source", {{"A", State::kClaimed}}, {{"A"}}, {}, {"claimed A"}},
      {"copy of a replaced source", {{"A", State::kReplaced}}, {{"A"}}, {}, {"overlapping A"}},
      {"copy that a correction has covered",
       {{"A", State::kReplaced}},
       {{"A", "A"}},
       {},
       {"alias A"}},
      {"kept copy", {{"A"}}, {{"A"}}, keep, {"kept"}},
      {"overlap with a live source", {{"A"}}, {{"A+"}}, {}, {"overlapping A"}},
      {"overlap with a claimed source", {{"A", State::kClaimed}}, {{"A+"}}, {}, {"claimed A"}},
      {"overlap with a withdrawn source",
       {{"A", State::kWithdrawn}},
       {{"A+"}},
       {},
       {"overlapping A"}},
      {"kept overlap", {{"A"}}, {{"A+"}}, keep, {"kept"}},
      {"allowed overlap", {{"A"}}, {{"A+", "", true}}, {}, {"sorted"}},
      {"allowed overlap admits no copy", {{"A"}}, {{"A", "", true}}, {}, {"alias A"}},
      {"new in an expired partition", {{"A"}}, {{"B"}}, expired, {"expired"}},
      {"copy in an expired partition", {{"A"}}, {{"A"}}, expired, {"alias A"}},
      {"empty file", {{"A"}}, {{""}}, {}, {"sorted"}},
      {"content after an empty file", {{""}}, {{"A", "-"}}, {}, {"sorted"}},
      {"changed", {{"A"}}, {{"B", "A"}}, {}, {"changed A"}},
      {"changed precedes keep", {{"A"}}, {{"B", "A"}}, keep, {"changed A"}},
      {"changed precedes alias", {{"A"}, {"B"}}, {{"B", "A"}}, {}, {"changed A"}},
      {"truncated", {{"A"}}, {{"", "A"}}, {}, {"changed A"}},
      {"changed after a withdrawal", {{"A", State::kWithdrawn}}, {{"B", "A"}}, {}, {"changed A"}},
      {"correction", {own_a}, {{"B", "A"}}, replace, {"sorted, retracts"}},
      {"correction that overlaps", {own_a}, {{"A+", "A"}}, replace, {"sorted, retracts"}},
      {"correction to no records", {own_a}, {{"", "A"}}, replace, {"sorted, retracts"}},
      {"correction to a copy", {own_a, {"B"}}, {{"B", "A"}}, replace, {"alias B, retracts"}},
      {"change that is not declared", {own_a}, {{"B", "A"}}, {}, {"changed A"}},
      {"admission is no correction",
       {own_a},
       {{.content = "B", .previous = "A", .is_admitted = true}},
       {},
       {"changed A"}},
      {"acknowledged change",
       {own_a},
       {{.content = "B", .previous = "A", .recorded_reason = kChanged, .is_acknowledged = true}},
       replace,
       {"changed"}},
      {"reported change",
       {own_a},
       {{.content = "B", .previous = "A", .recorded_reason = kChanged}},
       replace,
       {"sorted, retracts"}},
      {"overlap whose source is out of reach",
       {},
       {{.content = "A+", .recorded_reason = kOverlapping}},
       {},
       {"overlapping"}},
      {"allowed recorded overlap",
       {},
       {{.content = "A+", .allows_overlap = true, .recorded_reason = kOverlapping}},
       {},
       {"sorted"}},
      {"acknowledged overlap is never kept",
       {{"A"}},
       {{.content = "A+", .recorded_reason = kOverlapping, .is_acknowledged = true}},
       keep,
       {"overlapping"}},
      {"pending copy blocks no correction",
       {own_a},
       {{.content = "A*", .recorded_reason = kOverlapping}, {"A+", "A"}},
       replace,
       {"overlapping A", "sorted, retracts"}},
      {"correction to withdrawn content",
       {withdrawn_a, own_b},
       {{"A", "B"}},
       replace,
       {"overlapping A"}},
      {"revert to replaced content",
       {{"A", State::kReplaced}, own_b},
       {{"A", "B"}},
       replace,
       {"sorted, retracts"}},
      {"changed copy of a withdrawn file",
       {withdrawn_a},
       {{.content = "B", .previous = "A", .is_copy = true}},
       replace,
       {"changed A"}},
      {"correction of a withdrawn file",
       {{"A", State::kWithdrawn}},
       {{"B", "A"}},
       replace,
       {"sorted"}},
      {"old content has an alias", {copied_a}, {{"B", "A"}}, replace, {"changed A"}},
      {"a pattern does not keep both contents",
       {copied_a},
       {{"B", "A", true}},
       replace,
       {"changed A"}},
      {"admission keeps both contents",
       {copied_a},
       {{.content = "B", .previous = "A", .is_admitted = true}},
       {},
       {"sorted"}},
      {"old content arrives under a new name",
       {own_a},
       {{"B", "A"}, {"A"}},
       replace,
       {"changed A", "alias A"}},
      {"small correction of content with an alias",
       {copied_a},
       {{"A+", "A"}},
       replace,
       {"changed A"}},
      {"two files swap their contents",
       {own_a, own_b},
       {{"B", "A"}, {"A", "B"}},
       replace,
       {"changed A", "changed B"}},
      {"old content is in another output", {{"A"}}, {{"A+", "A"}}, replace, {"changed A"}},
      {"old content is being retracted",
       {{"A", State::kClaimed}},
       {{"B", "A"}},
       replace,
       {"claimed A"}},
      {"correction in an expired partition",
       {{"A"}},
       {{"B", "A"}},
       {.replaces_changed_files = true, .is_expired = true},
       {"expired"}},
      {"correction that overlaps another source",
       {own_a, {"B"}},
       {{"B+", "A"}},
       replace,
       {"overlapping B"}},
      {"overlap with retracted content",
       {own_a},
       {{"B", "A"}, {"A+"}},
       replace,
       {"sorted, retracts", "overlapping A"}},
      {"overlap with the content of a pending correction",
       {own_a, {"B"}},
       {{"B+", "A"}, {"A+"}},
       replace,
       {"overlapping B", "overlapping A"}},
      {"equal new files", {}, {{"A"}, {"B"}, {"A"}}, {}, {"sorted", "sorted", "alias #0"}},
      {"overlapping new files", {}, {{"A+"}, {"A*"}}, {}, {"sorted", "overlapping #0"}},
      {"copy of an overlapping new file",
       {},
       {{"A"}, {"A+"}, {"A+"}},
       {},
       {"sorted", "overlapping #0", "overlapping #0"}},
      {"kept equal new files", {}, {{"A"}, {"A"}}, keep, {"sorted", "kept"}},
      {"file that the job cannot sort",
       {},
       {{"A", "", false, false}, {"A", "", false, false}},
       {},
       {"late", "late"}},
      {"correction that the job cannot sort",
       {own_a},
       {{"B", "A", false, false}},
       replace,
       {"late"}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_THAT(classify_case(test_case), testing::ElementsAreArray(test_case.expected_verdicts));
  }
}

}  // namespace
}  // namespace rangesort::dataset
