#include "base/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "base/control_characters.h"
#include "base/record_content.h"

namespace rangesort {

void write_log_line(LogLevel level, std::string_view line) {
  // Never destroyed: detached threads may log during exit.
  static spdlog::logger* const logger = [] {
    auto* created = new spdlog::logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l pid=%P %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  logger->log(level == LogLevel::kInfo ? spdlog::level::info : spdlog::level::warn,
              escape_control_characters(redact_content(line)));
}

}  // namespace rangesort
