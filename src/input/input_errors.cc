#include "input/input_errors.h"

#include <absl/strings/cord.h>

namespace rangesort::input {
namespace {

constexpr char kMalformedPayload[] = "rangesort/malformed_input";
constexpr char kMisstatedPayload[] = "rangesort/misstated_input";

std::string format_prefix(const proto::InputFile& file) { return "input=" + file.url() + ": "; }

Status make_input_error(const proto::InputFile& file, std::string_view message,
                        const char* payload) {
  Status status = absl::InvalidArgumentError(format_prefix(file).append(message));
  status.SetPayload(payload, absl::Cord());
  return attach_path(std::move(status), file.url());
}

}  // namespace

Status make_malformed_error(const proto::InputFile& file, std::string_view message) {
  return make_input_error(file, message, kMalformedPayload);
}

Status make_misstated_error(const proto::InputFile& file, std::string_view message) {
  return make_input_error(file, message, kMisstatedPayload);
}

bool is_malformed_input(const Status& status) {
  return status.GetPayload(kMalformedPayload).has_value();
}

bool is_misstated_input(const Status& status) {
  return status.GetPayload(kMisstatedPayload).has_value();
}

std::string_view get_input_error_cause(const Status& status, const proto::InputFile& file) {
  return std::string_view(status.message().data(), status.message().size())
      .substr(format_prefix(file).size());
}

}  // namespace rangesort::input
