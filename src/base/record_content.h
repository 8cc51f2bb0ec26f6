// Content of the input in error messages. Only a client, which has the cluster's secret or reads
// the input itself, may show it. Logs, HTTP replies, manifests and a dataset's log have other
// readers.
#pragma once

#include <string>
#include <string_view>

namespace rangesort {

// Returns the start of `content` in double quotes. In a message it must follow `value=`, `values=`,
// `record=` or `first_bytes=`, or else such content and ", ".
std::string quote_content(std::string_view content);

// Returns `message` without the content that quote_content has put there, or that follows
// `value=0x`. The message may have been cut or escaped since.
std::string redact_content(std::string_view message);

}  // namespace rangesort
