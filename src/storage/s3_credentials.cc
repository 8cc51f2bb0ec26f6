#include "storage/s3_credentials.h"

#include <algorithm>
#include <csignal>

#include "base/logging.h"
#include "base/sleep.h"
#include "base/threads.h"

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

// Amazon EC2 offers new credentials at least this long before the old ones expire.
constexpr auto kRenewalMargin = 5min;
// Bounds the load on a source that fails, or keeps returning credentials that are about to expire.
constexpr auto kMinRenewalInterval = 1s;
// A file that is written one key at a time briefly holds a mix of old and new credentials.
constexpr auto kMaxReplacementDuration = 1min;
// A source may issue other keys at each fetch, with the same permissions. The denial of keys that
// are this new is therefore final.
constexpr auto kMinDeniedKeyAge = 5s;

bool is_expired_token_code(std::string_view error_code) {
  // MinIO deletes an expired token, and then does not know its key.
  return error_code == "ExpiredToken" || error_code == "TokenRefreshRequired" ||
         error_code == "InvalidAccessKeyId" || error_code == "InvalidTokenId";
}

}  // namespace

CredentialCache::CredentialCache(S3Credentials credentials, CredentialFetcher fetcher)
    : fetcher_(std::move(fetcher)), credentials_(std::move(credentials)) {
  if (!fetcher_ || !credentials_.expiry_time) return;
  // The thread inherits this mask, so it takes no signal from a handler that is installed later.
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  RS_CHECK(::pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals) == 0);
  renewal_thread_ =
      start_thread([this](const std::stop_token& stop_token) { renew_before_expiry(stop_token); });
  RS_CHECK(::pthread_sigmask(SIG_SETMASK, &old_signals, nullptr) == 0);
}

S3Credentials CredentialCache::get_credentials() const {
  const MutexLock lock(&mutex_);
  return credentials_;
}

bool CredentialCache::handle_refusal(const S3Credentials& credentials,
                                     std::string_view error_code) {
  if (!fetcher_) return false;
  const bool has_expired = !credentials.session_token.empty() && is_expired_token_code(error_code);
  // Each fetch for a role gives other credentials, but with the same permissions.
  if (credentials.expiry_time && !has_expired) return false;
  const Clock::time_point refusal_time = Clock::now();
  const MutexLock lock(&fetch_mutex_);
  if (has_expired) replacement_end_time_ = refusal_time + kMaxReplacementDuration;
  const bool may_be_mixed = error_code == "SignatureDoesNotMatch" || error_code == "InvalidToken" ||
                            is_expired_token_code(error_code);
  // One fetch serves all requests that were refused before it. Those with an expired token are
  // repeated in any case, so they need not fetch every time.
  if (get_credentials() == credentials &&
      (may_be_mixed || refusal_time >= next_denial_fetch_time_) &&
      last_fetch_time_ < refusal_time - (has_expired ? kMinRenewalInterval : 0s)) {
    renew_credentials();
    if (!may_be_mixed && get_credentials() != credentials) {
      next_denial_fetch_time_ = Clock::now() + kMinDeniedKeyAge;
    }
  }
  return (may_be_mixed && refusal_time < replacement_end_time_) || get_credentials() != credentials;
}

void CredentialCache::renew_credentials() {
  last_fetch_time_ = Clock::now();
  Result<S3Credentials> credentials = fetcher_();
  if (!credentials.ok()) {
    return log_warning("renewal of S3 credentials failed: {}", get_message(credentials.status()));
  }
  const MutexLock lock(&mutex_);
  credentials_ = *std::move(credentials);
}

void CredentialCache::renew_before_expiry(const std::stop_token& stop_token) {
  while (const std::optional expiry_time = get_credentials().expiry_time) {
    // Within the margin, each attempt uses half of the remaining time.
    const std::chrono::nanoseconds lifetime = *expiry_time - std::chrono::system_clock::now();
    const auto delay = std::max<std::chrono::nanoseconds>(
        {lifetime - kRenewalMargin, lifetime / 2, kMinRenewalInterval});
    if (!sleep_unless_stopped(delay, stop_token)) return;
    const MutexLock lock(&fetch_mutex_);
    renew_credentials();
  }
}

}  // namespace rangesort::storage
