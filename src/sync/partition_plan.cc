#include "sync/partition_plan.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/shell_quoting.h"
#include "base/sizes.h"
#include "dataset/claim_builder.h"
#include "dataset/input_declarations.h"
#include "dataset/input_directories.h"
#include "dataset/job_transaction.h"
#include "dataset/partition_format.h"
#include "dataset/pending_changes.h"
#include "dataset/pending_steps.h"
#include "dataset/snapshot.h"
#include "dataset/source_lookup.h"
#include "dataset/source_table.h"
#include "dataset/stale_outputs.h"
#include "input/file_names.h"
#include "input/input_errors.h"
#include "input/sorted_ranges.h"
#include "proto/input_file.h"
#include "proto/record_sizes.h"
#include "provenance/content_digest.h"
#include "storage/url.h"
#include "sync/partition_request.h"
#include "sync/pending_update.h"
#include "sync/rebuild_plan.h"
#include "sync/series_format.h"

namespace rangesort::sync {
namespace {

using dataset::Verdict;
using proto::PendingFile;

// Each batch costs a search of the source tables.
constexpr size_t kBatchGrowthFactor = 8;
// A larger file is taken to have records without being read.
constexpr uint64_t kMaxRecordlessFileBytes = 16 * kKiB;

// The files that the log does not have as sources, by what becomes of them.
struct Outcome {
  std::vector<proto::SourceRow> rows;
  std::vector<PendingFile> pending_files;
  std::vector<std::pair<std::string, uint64_t>> unsorted_files;  // With hash_file_version.
  std::vector<proto::Retraction> replacements;
  std::set<uint64_t>
      changed_checksums;  // Of those among unsorted_files that have had other content.
  std::vector<proto::MovedSource> moved_sources;
  std::map<std::string, std::string> renamed_urls;
  bool has_absent_sources = false;
};

class PartitionPlanner {
 public:
  PartitionPlanner(const dataset::PartitionView& view, const PartitionTarget& target,
                   FileCache& cache, const std::stop_token& stop_token)
      : view_(view),
        partition_(view.partition),
        target_(target),
        cache_(cache),
        stop_token_(stop_token),
        is_first_(partition_.outputs().empty() && !partition_.is_expired()) {}

  Result<PartitionPlan> make_plan() && {
    RS_RETURN_IF_ERROR(list_input());
    plan_.listing_hash = hash_listing(listing_);
    plan_.files_hash = listing_.files_hash;
    if (target_.is_only_listed) return std::move(plan_);
    if (target_.stops_at_late_files && !is_first_ && !listing_.input.files.empty()) {
      return absl::CancelledError("the partition has late files");
    }
    if (target_.is_preparation) {
      plan_.unsorted_file_count =
          is_first_ && !target_.precedes_start ? listing_.input.files.size() : 0;
      if (plan_.unsorted_file_count > 0) set_job_request(partition_.name());
      return std::move(plan_);
    }
    RS_RETURN_IF_ERROR(classify_input(/*allows_corrections=*/true));
    remove_refused_admissions();
    if (!outcome_.renamed_urls.empty()) {
      RS_ASSIGN_OR_RETURN(plan_.table, dataset::make_renamed_rows(view_.root_url, partition_,
                                                                  outcome_.renamed_urls));
      return std::move(plan_);
    }
    RS_ASSIGN_OR_RETURN(remaining_entries_,
                        find_remaining_entries(view_, target_, request_, listing_, cache_));
    if (is_first_) {
      plan_first_output();
    } else {
      RS_RETURN_IF_ERROR(plan_later_output());
    }
    RS_RETURN_IF_ERROR(complete_plan());
    return std::move(plan_);
  }

 private:
  bool stores_sources() const {
    return view_.snapshot.settings().correction_method() == proto::CORRECTION_RETRACT;
  }

  Status list_input() {
    RS_ASSIGN_OR_RETURN(plan_.deleted_paths, find_deleted_outputs(view_));
    if (target_.rebuilds_deleted_outputs) rebuilt_paths_.swap(plan_.deleted_paths);
    const bool keeps_format =
        partition_.is_expired() || std::cmp_less(rebuilt_paths_.size(), partition_.outputs_size());
    plan_.options = merge_requests(target_, partition_, keeps_format);
    // Outputs without live records fix no format, but have the recorded one until they are
    // replaced.
    const bool may_change_format =
        !partition_.outputs().empty() && !dataset::has_live_records(partition_) &&
        rebuilt_paths_.empty() && !target_.needs_job && target_.request.record_size() != 0;
    request_ = make_listing_request(target_, plan_.options, !is_first_);
    if (may_change_format) {
      proto::set_record_format(proto::make_record_format(target_.request), request_);
      if (request_.has_text_format()) {
        request_.mutable_text_format()->clear_header();
        request_.mutable_text_format()->clear_column_count();
      }
    }
    inherit_text_format(view_, request_);
    if (may_change_format && request_.has_text_format() &&
        request_.text_format().kind() == proto::TextFormat::BY_EXTENSION) {
      request_.mutable_text_format()->set_kind(plan_.options.text_format().kind());
    }
    request_.set_output_url(storage::join_url(view_.root_url, partition_.name()));
    // The input of an expired partition is usually gone, and is listed only if the command finds
    // it.
    if (partition_.is_expired()) *request_.mutable_input_urls() = target_.request.input_urls();
    RS_ASSIGN_OR_RETURN(
        listing_, list_partition(view_, request_, cache_, stop_token_, target_.search_cache.get()));
    if (listing_.input.format.has_text_format()) {
      proto::set_record_format(listing_.input.format, request_);
    }
    if (!may_change_format) {
      proto::set_record_format(proto::make_record_format(request_), plan_.options);
    }
    if (!is_first_) listing_.input.refusal.Update(check_no_sorted_output());
    std::vector<const proto::SkippedFile*> excluded_files;
    for (const proto::SkippedFile& file : listing_.input.provenance.skipped_files()) {
      if (file.reason() == proto::SkippedFile::EXCLUDED) excluded_files.push_back(&file);
    }
    if (!is_first_ && !target_.is_named) {
      drop_unused_exclusions(partition_, excluded_files, plan_.options);
    }
    if (target_.is_named || target_.is_primary) {
      RS_RETURN_IF_ERROR(check_recorded_exclusions(excluded_files));
    }
    if (!is_first_) RS_RETURN_IF_ERROR(leave_out_refused_names());
    RS_ASSIGN_OR_RETURN(const bool has_records, may_have_records());
    if (!has_records) RS_RETURN_IF_ERROR(waive_expected_count());
    has_accepted_input_ = !excluded_files.empty() || !listing_.known_source_hashes.empty();
    plan_.has_input =
        has_accepted_input_ || !listing_.unchanged_pending_files.empty() ||
        !listing_.input.provenance.bad_files().empty() || !listing_.input.is_complete ||
        (!listing_.input.files.empty() && !listing_.input.refusal.ok()) || has_records;
    plan_.is_input_refused = !listing_.input.refusal.ok();
    plan_.withdrawn_urls = listing_.withdrawn_urls;
    return {};
  }

  bool is_declared_empty() const { return target_.is_named && target_.request.allow_empty(); }

  // --allow-empty overrides a recorded count only while there is nothing to sort. The log keeps the
  // count until the commit, and the job is refused if records arrive before it.
  Status waive_expected_count() {
    if (!is_declared_empty() || !request_.has_expected_record_count() ||
        target_.request.has_expected_record_count()) {
      return {};
    }
    request_.set_expected_record_count(0);
    // The job would count the files that its claim leaves out.
    if (!listing_.unchanged_pending_files.empty() || !listing_.known_source_hashes.empty()) {
      request_.clear_expected_record_count();
    }
    RS_ASSIGN_OR_RETURN(
        listing_, list_partition(view_, request_, cache_, stop_token_, target_.search_cache.get()));
    return {};
  }

  // A header, or an empty compressed stream, gives a file a size.
  Result<bool> may_have_records() {
    const std::vector<proto::InputFile>& files = listing_.input.files;
    const auto is_large = [](const proto::InputFile& file) {
      return proto::get_stored_bytes(file) > kMaxRecordlessFileBytes;
    };
    for (const proto::InputFile& file : files) {
      if (proto::is_empty_file(file)) continue;
      if (!is_first_ || target_.is_only_listed || target_.is_preparation ||
          (!request_.has_text_format() && !file.is_size_estimated()) ||
          std::ranges::any_of(files, is_large)) {
        return true;
      }
      RS_RETURN_IF_ERROR(read_files({&file, 1}, request_, cache_, stop_token_));
      const auto& content = cache_.contents.at(dataset::hash_read_conditions(file, request_));
      if (!content.ok() || !provenance::has_no_records(*content)) return true;
    }
    return false;
  }

  // The command that has recorded another input may have been the mistake that this one corrects.
  // The nightly command says nothing about other nights, and so inherits their inputs.
  Status check_recorded_inputs() const {
    const auto& given_urls = target_.request.input_urls();
    if (target_.is_nightly || given_urls.empty()) return {};
    const std::set<std::string_view> known_urls(given_urls.begin(), given_urls.end());
    proto::JobRequest others;
    for (const std::string& url : request_.input_urls()) {
      if (!known_urls.contains(url)) others.add_input_urls(url);
    }
    if (others.input_urls().empty()) return {};
    const input::InputMatcher given_matcher(target_.request);
    const input::InputMatcher other_matcher(others);
    for (const proto::InputFile& file : listing_.input.files) {
      if (!other_matcher.is_selected(file.url()) || given_matcher.is_selected(file.url())) continue;
      return make_path_error(
          StatusCode::kInvalidArgument, file.url(),
          "path={} is only in the input of an earlier command, which has "
          "committed nothing; to sort "
          "it too, add its --input again, and to leave it out, add --partition {}",
          file.url(), quote_argument(escape_glob(partition_.name())));
    }
    return {};
  }

  // The job excludes them, but the log records no exclusion, and they stay pending.
  Status leave_out_refused_names() {
    for (;;) {
      const auto messages_by_url = list_refused_names(listing_, request_);
      if (messages_by_url.empty()) return {};
      for (const auto& [url, message] : messages_by_url) {
        request_.mutable_input_options()->add_exclude_patterns(escape_glob(url));
        PendingFile& entry = refused_entries_.emplace_back(
            dataset::make_pending_url(url, PendingFile::LATE, message));
        entry.mutable_file()->set_version(listing_.conditions[url].first);
      }
      RS_ASSIGN_OR_RETURN(listing_, list_partition(view_, request_, cache_, stop_token_,
                                                   target_.search_cache.get()));
      listing_.input.refusal.Update(check_no_sorted_output());
    }
  }

  Status check_no_sorted_output() const {
    for (const proto::InputFile& file : listing_.input.files) {
      if (dataset::is_refused_range(plan_.options, file) &&
          !listing_.changed_urls.contains(file.url())) {
        return make_path_error(StatusCode::kInvalidArgument, file.sorted_output_url(),
                               "input={}: {}", file.sorted_output_url(),
                               input::kSortedOutputInDataset);
      }
    }
    return {};
  }

  Status check_recorded_exclusions(std::span<const proto::SkippedFile* const> excluded_files) {
    const auto hidden = std::ranges::find_if(excluded_files, [&](const proto::SkippedFile* file) {
      return !input::is_excluded(target_.request.input_options(), file->url());
    });
    if (hidden == excluded_files.end()) return {};
    // The pattern may be the mistake that this command is meant to correct.
    if (starts_over(target_, partition_)) {
      for (const std::string& pattern : plan_.options.input_options().exclude_patterns()) {
        proto::InputOptions options;
        options.add_exclude_patterns(pattern);
        if (!input::is_excluded(options, (*hidden)->url())) continue;
        return make_path_error(
            StatusCode::kInvalidArgument, (*hidden)->url(),
            "an earlier command has excluded path={0}; add --exclude {1} to skip "
            "it, or --end-exclusion {1} to sort it",
            (*hidden)->url(), quote_argument(pattern));
      }
    }
    plan_.notices.push_back(fmt::format(
        "partition={} has recorded --exclude {}, which skips path={}; --end-exclusion GLOB removes "
        "a pattern",
        partition_.name(), fmt::join(plan_.options.input_options().exclude_patterns(), " "),
        (*hidden)->url()));
    return {};
  }

  dataset::LookupOptions make_lookup_options(const absl::flat_hash_set<uint64_t>& listed_hashes,
                                             bool allows_corrections) const {
    dataset::LookupOptions options;
    if (listing_.input.is_complete) options.listed_url_hashes = &listed_hashes;
    options.is_admitted = [&](const std::string& url) {
      return dataset::has_exact_overlap_pattern(target_.request.input_options(), url);
    };
    options.allows_duplicate_records = target_.allows_duplicate_records;
    for (const std::string& url : target_.request.input_urls()) {
      options.named_directory_urls.insert(input::get_root_url(url));
    }
    for (const proto::Retraction& withdrawal : target_.withdrawals) {
      options.withdrawn_sources.insert(dataset::get_source_key(withdrawal.source()));
    }
    if (!allows_corrections || !plan_.deleted_paths.empty() || !target_.replaces_changed_files) {
      return options;
    }
    if (stores_sources()) {
      options.retracts_by_index = [](const dataset::SourceKey&) { return true; };
    }
    for (const proto::DatasetOutput& output : partition_.outputs()) {
      options.retractable_table_ids.insert(output.table_ids().begin(), output.table_ids().end());
    }
    return options;
  }

  // Sets outcome_. The job of a first output reads all files, so only those are read for it here
  // whose admission depends on their content: its claim admits every overlap.
  Status classify_input(bool allows_corrections) {
    std::vector<proto::InputFile>& files = listing_.input.files;
    const auto is_required = [&](const proto::InputFile& file) {
      if (!is_first_) return listing_.changed_urls.contains(file.url());
      return !target_.allows_duplicate_records &&
             dataset::has_exact_overlap_pattern(target_.request.input_options(), file.url());
    };
    const size_t required_count =
        std::stable_partition(files.begin(), files.end(), is_required) - files.begin();
    size_t read_count =
        std::min(files.size(), required_count + (is_first_ ? 0 : kStorageConcurrency));
    for (;;) {
      RS_RETURN_IF_ERROR(classify_first_files(read_count, allows_corrections));
      // Any file may be a copy that holds a source or that a rebuild needs, or a correction.
      const bool needs_all = !outcome_.replacements.empty() || !rebuilt_paths_.empty() ||
                             !target_.withdrawals.empty() || outcome_.unsorted_files.empty() ||
                             outcome_.has_absent_sources;
      if (is_first_ || read_count == files.size() || !needs_all) break;
      read_count = std::min(files.size(), read_count * kBatchGrowthFactor);
    }
    for (const proto::InputFile& file : std::span(files).subspan(read_count)) {
      if (!proto::is_empty_file(file)) add_unsorted_file(file);
    }
    return {};
  }

  Status classify_first_files(size_t file_count, bool allows_corrections) {
    outcome_ = {};
    const auto files = std::span(listing_.input.files).first(file_count);
    RS_RETURN_IF_ERROR(read_files(files, request_, cache_, stop_token_));
    std::vector<proto::SourceFile> contents;
    for (const PendingFile& pending : listing_.unchanged_pending_files) {
      if (pending.reason() == PendingFile::OMITTED) {
        outcome_.pending_files.push_back(pending);
      } else {
        contents.push_back(pending.file());
      }
    }
    for (const proto::InputFile& file : files) {
      const uint64_t hash = dataset::hash_read_conditions(file, request_);
      const Result<proto::SourceFile>& content = cache_.contents.at(hash);
      if (content.ok()) {
        contents.push_back(*content);
      } else {
        add_unread_file(file, content.status(), hash);
      }
    }
    std::ranges::sort(contents, {}, &proto::SourceFile::url);
    if (contents.empty()) return {};
    const absl::flat_hash_set<uint64_t> listed_hashes = hash_listed_urls(listing_);
    RS_ASSIGN_OR_RETURN(
        const dataset::LookupResult lookup,
        dataset::look_up_sources(view_, request_, contents,
                                 make_lookup_options(listed_hashes, allows_corrections)));
    const std::vector<Verdict> verdicts = dataset::classify_files(
        lookup.files, {.replaces_changed_files = target_.replaces_changed_files,
                       .keeps_duplicates = plan_.options.input_options().duplicate_files() ==
                                           proto::DUPLICATES_KEEP,
                       .is_expired = partition_.is_expired()});
    outcome_.renamed_urls = lookup.renamed_urls;
    outcome_.has_absent_sources = lookup.has_absent_sources;
    outcome_.replacements = dataset::list_replacements(lookup.files, verdicts);
    for (size_t index = 0; index < contents.size(); ++index) {
      const Verdict& verdict = verdicts[index];
      const proto::SourceFile& file = contents[index];
      if (verdict.kind == Verdict::Kind::kPending) {
        outcome_.pending_files.push_back(
            dataset::make_pending_file(lookup.files, verdicts, index, request_));
      } else if (verdict.retracts_previous || verdict.earlier_index ||
                 (verdict.is_sorted() && !provenance::has_no_records(file))) {
        add_unsorted_file(file);
        if (lookup.files[index].previous != nullptr) {
          outcome_.changed_checksums.insert(file.digest().checksum());
        }
        if (verdict.source == nullptr) continue;
        proto::MovedSource& moved = outcome_.moved_sources.emplace_back();
        moved.set_url(file.url());
        *moved.mutable_source() = verdict.source->id;
      } else {
        outcome_.rows.push_back(dataset::make_source_row(file, verdict, request_));
      }
    }
    return {};
  }

  // Until the first output, later commands inherit the recorded URLs of --allow-overlap, and would
  // admit the files that this plan leaves pending.
  void remove_refused_admissions() {
    if (!is_first_ || target_.allows_duplicate_records) return;
    for (const PendingFile& pending : outcome_.pending_files) {
      dataset::remove_exact_overlap_pattern(pending.file().url(),
                                            *plan_.options.mutable_input_options());
    }
  }

  void add_unsorted_file(const auto& file) {
    outcome_.unsorted_files.emplace_back(file.url(), dataset::hash_file_version(file));
  }

  void add_unread_file(const proto::InputFile& file, const Status& error, uint64_t hash) {
    // The file has changed since the listing, so it waits for the plan after the job.
    if (absl::IsFailedPrecondition(error) || absl::IsNotFound(error)) {
      return add_unsorted_file(file);
    }
    PendingFile& pending = outcome_.pending_files.emplace_back(
        dataset::make_pending_url(file.url(), PendingFile::OMITTED, get_message(error)));
    if (!input::is_malformed_input(error)) {
      return pending.set_listing_hash(dataset::hash_url(file.version()));
    }
    pending.mutable_file()->set_version(file.version());
    pending.set_conditions_hash(hash);
  }

  void add_missed_entry(const std::string& message) {
    outcome_.pending_files.push_back(
        dataset::make_missed_input(request_.input_urls(0), listing_.files_hash, message));
    // The operator has given these files up, so their refusal is no longer an error.
    if (find_given_up_entry() != nullptr) plan_.refusal = {};
  }

  // Returns the acknowledged entry of exactly the listed files, unless the command names them.
  const PendingFile* find_given_up_entry() const {
    if (target_.is_named) return nullptr;
    for (const PendingFile& entry : partition_.pending_files()) {
      if (entry.reason() == PendingFile::MISSED && entry.is_acknowledged() &&
          entry.file().url() == request_.input_urls(0) &&
          entry.listing_hash() == listing_.files_hash) {
        return &entry;
      }
    }
    return nullptr;
  }

  // Whether the listed files were refused for the count that is still expected, and then given up.
  bool is_count_given_up() const {
    const PendingFile* const entry = find_given_up_entry();
    if (entry == nullptr || !request_.has_expected_record_count()) return false;
    const auto mismatch = dataset::find_count_mismatch(*entry);
    return mismatch && mismatch->expected_record_count == request_.expected_record_count();
  }

  void plan_first_output() {
    // Without an output the partition would stay incomplete, although all its files are accounted
    // for.
    const bool is_resolved =
        !plan_.has_input && !partition_.pending_files().empty() && remaining_entries_.empty();
    if (target_.needs_job || is_resolved) request_.set_allow_empty(true);
    if (request_.input_urls().empty()) {
      if (!is_declared_empty() || plan_.options.input_urls().empty()) return;
      // A job needs an input, but all files of the recorded ones belong to a later partition.
      *request_.mutable_input_urls() = plan_.options.input_urls();
      request_.mutable_input_options()->add_exclude_patterns(std::string("*"));
    }
    if (!plan_.has_input && !request_.allow_empty()) {
      if (!partition_.request().input_urls().empty() && remaining_entries_.empty()) {
        add_missed_entry("a command was run for it, but its input has no records");
        outcome_.pending_files.back().set_is_absent(true);
      }
      return;
    }
    const bool closes_gap = !plan_.has_input && is_declared_empty() && !target_.precedes_start;
    if (!target_.missed_reason.empty() && !closes_gap)
      return add_missed_entry(target_.missed_reason);
    if (dataset::find_open_transaction(view_.snapshot, partition_.name()) == nullptr &&
        dataset::is_path_used(view_.snapshot, partition_.name())) {
      return add_missed_entry(
          "an output of another partition has this name; move the files to another input "
          "directory, and expire this partition");
    }
    const auto& bad_files = listing_.input.provenance.bad_files();
    const bool has_records = !outcome_.unsorted_files.empty();
    // A night of copies or of excluded files gets an empty output, so that it is not missed.
    if (!has_records && has_accepted_input_) request_.set_allow_empty(true);
    // Only the operator may declare a night empty whose files are all pending or acknowledged.
    if (!has_records && !request_.allow_empty() && !outcome_.pending_files.empty()) return;
    plan_.refusal = check_series_format(view_, request_);
    plan_.refusal.Update(check_recorded_inputs());
    if (!plan_.refusal.ok()) return add_missed_entry(get_message(plan_.refusal));
    // Its entry remains, and another job would only repeat the refusal.
    if (is_count_given_up()) return;
    plan_.refusal = listing_.input.refusal;
    if (plan_.refusal.ok() && !has_records && !request_.allow_empty() && !bad_files.empty()) {
      plan_.refusal = make_path_error(StatusCode::kInvalidArgument, bad_files[0].url(),
                                      "partition={} has no records outside its bad files: {}",
                                      partition_.name(), bad_files[0].message());
    }
    if (!plan_.refusal.ok() && !target_.submits_refused_input)
      return add_missed_entry(get_message(plan_.refusal));
    proto::Transaction transaction;
    transaction.set_output_path(partition_.name());
    set_transaction(std::move(transaction));
  }

  Status plan_later_output() {
    if (const Status& refusal = listing_.input.refusal; !refusal.ok()) {
      const std::string path = get_attached_path(refusal);
      refused_entries_.push_back(dataset::make_pending_url(
          path.empty() ? request_.input_urls(0) : path, PendingFile::LATE, get_message(refusal)));
      plan_.notices.push_back(get_message(refusal));
      if (!target_.withdrawals.empty() || !rebuilt_paths_.empty()) plan_.refusal = refusal;
      return {};
    }
    if (partition_.is_expired()) return {};
    if (!target_.withdrawals.empty() || !rebuilt_paths_.empty() || !outcome_.replacements.empty()) {
      Status status = plan_revision();
      if (!absl::IsInvalidArgument(status)) return status;
      // The rows may name the copies that it needs. Otherwise the late files are sorted all the
      // same.
      if (!outcome_.rows.empty()) return {};
      plan_.refusal = status;
      RS_RETURN_IF_ERROR(classify_input(/*allows_corrections=*/false));
      if (!target_.withdrawals.empty() || !rebuilt_paths_.empty()) return {};
    }
    if (request_.input_urls().empty() || (outcome_.unsorted_files.empty() && !target_.needs_job))
      return {};
    if (const Status status = check_series_format(view_, request_); !status.ok()) {
      plan_.refusal.Update(status);
      return {};
    }
    proto::Transaction transaction;
    transaction.set_output_path(make_output_path(view_, "late"));
    if (!dataset::can_merge_formats(request_, plan_.options)) {
      for (const proto::DatasetOutput& output : partition_.outputs()) {
        transaction.add_superseded_paths(output.path());
      }
      transaction.set_output_path(make_output_path(view_, "revision"));
      request_.mutable_dataset()->set_supersedes_outputs(true);
    }
    set_transaction(std::move(transaction));
    return {};
  }

  // Whether another output will then hold records that the dataset no longer has.
  bool leaves_stale_records(const proto::Transaction& transaction) const {
    const auto is_stale = [&](const proto::DatasetOutput& output) {
      const auto is_held = [&](const proto::Retraction& retraction) {
        return std::ranges::count(output.table_ids(), retraction.source().table_id()) > 0;
      };
      return !rebuilt_paths_.contains(output.path()) &&
             (!output.retracted_sources().empty() ||
              std::ranges::any_of(transaction.planned_retractions(), is_held));
    };
    return std::cmp_greater(transaction.superseded_paths_size(), rebuilt_paths_.size()) ||
           rebuilt_paths_.empty() || std::ranges::any_of(partition_.outputs(), is_stale);
  }

  Status plan_revision() {
    RS_RETURN_IF_ERROR(check_series_format(view_, request_));
    proto::Transaction transaction;
    auto& retractions = *transaction.mutable_planned_retractions();
    retractions.Add(target_.withdrawals.begin(), target_.withdrawals.end());
    retractions.Add(outcome_.replacements.begin(), outcome_.replacements.end());
    transaction.mutable_moved_sources()->Add(outcome_.moved_sources.begin(),
                                             outcome_.moved_sources.end());
    transaction.set_is_withdrawal(!target_.withdrawals.empty() && outcome_.replacements.empty());
    choose_superseded_outputs(view_, rebuilt_paths_, stores_sources(), transaction);
    if (leaves_stale_records(transaction)) {
      RS_RETURN_IF_ERROR(dataset::check_retraction_consent(view_.root_url, view_.snapshot));
    }
    RS_ASSIGN_OR_RETURN(const std::vector<std::string> urls,
                        locate_kept_sources(view_, transaction, request_, listing_, stop_token_));
    request_.mutable_input_urls()->Add(urls.begin(), urls.end());
    // The output of a withdrawal may be empty, and its input archived.
    if (request_.input_urls().empty()) *request_.mutable_input_urls() = plan_.options.input_urls();
    request_.mutable_dataset()->set_supersedes_outputs(leaves_stale_records(transaction));
    set_transaction(std::move(transaction));
    return {};
  }

  void set_job_request(const std::string& output_path) {
    plan_.job_request = request_;
    // The claim of a first output would admit the files that this plan has left pending.
    for (const PendingFile& pending : outcome_.pending_files) {
      if (target_.allows_duplicate_records || !request_.has_input_options()) break;
      dataset::remove_exact_overlap_pattern(pending.file().url(),
                                            *plan_.job_request->mutable_input_options());
    }
    plan_.job_request->set_stores_sources(stores_sources());
    plan_.job_request->set_output_url(storage::join_url(view_.root_url, output_path));
    plan_.job_request->mutable_dataset()->set_root_url(view_.root_url);
    plan_.job_request->mutable_dataset()->set_dataset_id(view_.snapshot.settings().dataset_id());
    plan_.job_request->mutable_dataset()->set_is_first_of_series(
        is_first_of_series(view_, request_));
  }

  void set_transaction(proto::Transaction transaction) {
    transaction.set_partition(partition_.name());
    transaction.set_series(target_.series);
    transaction.set_has_own_sources(target_.has_own_sources);
    *transaction.mutable_request() = plan_.options;
    proto::set_record_format(proto::make_record_format(request_), *transaction.mutable_request());
    const std::set<std::string>& named_urls = target_.named_input_urls;
    if (partition_.tables().empty() && named_urls.size() > 1) {
      const auto is_named = [&](const std::string& url) { return named_urls.contains(url); };
      for (const std::string& url : named_urls) {
        if (dataset::is_former_input(view_.snapshot.settings(), url, is_named)) continue;
        transaction.add_original_input_urls(url);
      }
    }
    if (target_.replaces_changed_files && !outcome_.changed_checksums.empty()) {
      transaction.set_replaces_changed_files(true);
      transaction.mutable_approved_checksums()->Add(outcome_.changed_checksums.begin(),
                                                    outcome_.changed_checksums.end());
    }
    set_job_request(transaction.output_path());
    if (dataset::accepts_new_content(partition_, transaction)) {
      for (const proto::InputFile& file : listing_.input.files) {
        plan_.job_file_hashes.push_back(dataset::hash_read_conditions(file, request_));
      }
    }
    plan_.transaction = std::move(transaction);
  }

  Status complete_plan() {
    plan_.unsorted_file_count = outcome_.unsorted_files.size();
    for (proto::SourceRow& row : outcome_.rows) *plan_.table.add_rows() = std::move(row);
    std::vector<PendingFile>& entries = remaining_entries_;
    std::ranges::move(outcome_.pending_files, std::back_inserter(entries));
    entries.insert(entries.end(), target_.unlisted_files.begin(), target_.unlisted_files.end());
    if (!is_first_) {
      for (proto::BadFile file : listing_.input.provenance.bad_files()) {
        const auto& [version, hash] = listing_.conditions[file.url()];
        file.set_version(version);
        PendingFile& entry = entries.emplace_back(dataset::make_omitted_file(file));
        if (!entry.file().version().empty()) entry.set_conditions_hash(hash);
      }
      for (const auto& [url, hash] : outcome_.unsorted_files) {
        entries.emplace_back(dataset::make_pending_url(url, PendingFile::LATE))
            .set_listing_hash(hash);
      }
      entries.insert(entries.end(), refused_entries_.begin(), refused_entries_.end());
    }
    RS_RETURN_IF_ERROR(add_readable_heads(partition_, request_, entries));
    plan_.pending = dataset::make_pending_change(partition_, entries);
    plan_.pending.set_precedes_start(target_.precedes_start);
    return {};
  }

  const dataset::PartitionView& view_;
  const proto::Partition& partition_;
  const PartitionTarget& target_;
  FileCache& cache_;
  const std::stop_token& stop_token_;
  const bool is_first_;  // The partition's next output is its first.
  std::set<std::string> rebuilt_paths_;
  proto::JobRequest request_;
  PartitionListing listing_;
  bool has_accepted_input_ = false;
  Outcome outcome_;
  std::vector<PendingFile> remaining_entries_;
  std::vector<PendingFile> refused_entries_;
  PartitionPlan plan_;
};

}  // namespace

Result<PartitionPlan> plan_partition(const dataset::PartitionView& view,
                                     const PartitionTarget& target, FileCache& cache,
                                     const std::stop_token& stop_token) {
  return PartitionPlanner(view, target, cache, stop_token).make_plan();
}

}  // namespace rangesort::sync
