#pragma once

#include <string>

#include "world.h"

namespace rangesort::simulation {

// Changes the input at random times, and just after the events around the seal and the commit. Each
// seed uses a random subset of the kinds of change.
class InputInjector {
 public:
  explicit InputInjector(World& world);
  ~InputInjector() { world_.handle_event = nullptr; }

  // Removes the files that no job accepts, and repairs the bad ones if `repairs_files`.
  void stop_changes(bool repairs_files);

 private:
  struct Change {
    const char* name;
    void (InputInjector::*apply)(const std::string& url);
  };

  void schedule_next_change();
  void apply_change();
  void delete_runs(std::span<const Record> records);
  void remove_overlapping_files();
  const FileContent& get_content(const std::string& url) const;
  std::string draw_new_url(bool is_compressed);

  void append_records(const std::string& url);
  void correct_record(const std::string& url);
  void reverse_records(const std::string& url);
  void resend_file(const std::string& url);
  void recompress_file(const std::string& url);
  void rename_file(const std::string& url);
  void rename_over_file(const std::string& url);
  void add_file(const std::string& url);
  void copy_file(const std::string& url);
  void remove_file(const std::string& url);
  void truncate_file(const std::string& url);
  void repair_files(const std::string& url);
  void impair_listings(const std::string& url);
  void fill_scratch_in_stream(const std::string& url);

  World& world_;
  EventLoop& loop_;
  ModelInput& input_;
  const int64_t max_gap_ms_;
  const int64_t trigger_percent_;
  const int64_t run_loss_percent_;
  int64_t remaining_count_;
  uint32_t new_url_count_ = 0;
  std::vector<Change> changes_;
};

}  // namespace rangesort::simulation
