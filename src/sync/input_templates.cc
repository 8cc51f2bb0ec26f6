#include "sync/input_templates.h"

#include <algorithm>

#include "client/job_options.h"
#include "storage/url.h"

namespace rangesort::sync {
namespace {

// Each command may name other files, and every change of the settings logs all templates.
constexpr int kMaxTemplateCount = 256;
constexpr uint64_t kUnrecordedGeneration = UINT64_MAX;

uint64_t find_generation(const proto::DatasetSettings& settings, const std::string& series,
                         const std::string& text) {
  for (const proto::InputTemplate& input : settings.input_templates()) {
    if (input.series() == series && input.text() == text) return input.generation();
  }
  return kUnrecordedGeneration;
}

}  // namespace

Result<std::string> resolve_template(const PathTemplate& input) {
  RS_ASSIGN_OR_RETURN(const std::string url,
                      client::resolve_url_option("--input", input.get_directory()));
  return input.has_placeholders() ? storage::join_url(url, input.get_relative_text()) : url;
}

void record_templates(const std::string& series, std::span<const std::string> texts,
                      proto::DatasetSettings& settings) {
  if (texts.size() > kMaxTemplateCount) return;
  auto& inputs = *settings.mutable_input_templates();
  const uint64_t generation = inputs.empty() ? 0 : inputs.rbegin()->generation() + 1;
  for (const std::string& text : texts) {
    if (find_generation(settings, series, text) != kUnrecordedGeneration) continue;
    proto::InputTemplate& input = *inputs.Add();
    input.set_series(series);
    input.set_text(text);
    input.set_generation(generation);
  }
  for (proto::InputTemplate& input : inputs) {
    if (input.series() == series) input.set_is_current(std::ranges::count(texts, input.text()) > 0);
  }
  while (inputs.size() > kMaxTemplateCount) {
    inputs.erase(std::ranges::find_if(inputs, [&](const proto::InputTemplate& input) {
      return input.series() != series || std::ranges::count(texts, input.text()) == 0;
    }));
  }
}

std::vector<std::string> list_former_templates(const proto::DatasetSettings& settings,
                                               const std::string& series,
                                               std::span<const std::string> texts) {
  std::vector<std::string> former_texts;
  for (const proto::InputTemplate& input : settings.input_templates()) {
    if (input.series() == series && std::ranges::count(texts, input.text()) == 0) {
      former_texts.push_back(input.text());
    }
  }
  return former_texts;
}

std::vector<bool> find_added_templates(const proto::DatasetSettings& settings,
                                       const std::string& series,
                                       std::span<const std::string> texts) {
  uint64_t first_generation = kUnrecordedGeneration;
  for (const std::string& text : texts) {
    first_generation = std::min(first_generation, find_generation(settings, series, text));
  }
  std::vector<bool> is_added;
  for (const std::string& text : texts) {
    is_added.push_back(find_generation(settings, series, text) > first_generation);
  }
  return is_added;
}

}  // namespace rangesort::sync
