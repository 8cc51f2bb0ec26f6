#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/mutex.h"
#include "base/status.h"

namespace rangesort::storage {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::optional<std::chrono::system_clock::time_point> expiry_time;

  bool operator==(const S3Credentials&) const = default;
};

// Obtains the current credentials. May block. Errors never quote a credential.
using CredentialFetcher = std::function<Result<S3Credentials>()>;

// Holds a process's credentials, and renews them in the background before they expire. Thread-safe.
class CredentialCache {
 public:
  // `fetcher` is empty if `credentials` cannot be renewed.
  CredentialCache(S3Credentials credentials, CredentialFetcher fetcher);

  // Never waits for a renewal.
  S3Credentials get_credentials() const;

  // Returns whether to repeat a request with `credentials` that the store has refused with
  // `error_code`: because there are newer credentials now, or should be soon. May block.
  bool handle_refusal(const S3Credentials& credentials, std::string_view error_code);

 private:
  using Clock = std::chrono::steady_clock;

  // Keeps the credentials if the fetch fails.
  void renew_credentials() ABSL_EXCLUSIVE_LOCKS_REQUIRED(fetch_mutex_);
  void renew_before_expiry(const std::stop_token& stop_token);

  const CredentialFetcher fetcher_;
  Mutex fetch_mutex_;  // Held during a fetch.
  Clock::time_point last_fetch_time_ ABSL_GUARDED_BY(fetch_mutex_);
  Clock::time_point next_denial_fetch_time_ ABSL_GUARDED_BY(fetch_mutex_);
  Clock::time_point replacement_end_time_ ABSL_GUARDED_BY(fetch_mutex_);
  mutable Mutex mutex_;
  S3Credentials credentials_ ABSL_GUARDED_BY(mutex_);
  std::jthread renewal_thread_;
};

}  // namespace rangesort::storage
