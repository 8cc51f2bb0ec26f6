#include "input/hash_checker.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <algorithm>
#include <string>

#include "base/hash_algorithms.h"
#include "base/sizes.h"
#include "input/input_errors.h"
#include "proto/input_file.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::input {
namespace {

// Only headers and trailers are read here.
constexpr uint64_t kBufferBytes = 256 * kKiB;

std::string get_algorithm_name(const std::string& hash) {
  return std::string(get_expected_hash_name(hash.size()));
}

}  // namespace

HashChecker::HashChecker(const proto::InputFile& file) : file_(file) {
  for (const std::string& hash : file.expected_hashes()) {
    Context& context = contexts_.emplace_back(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    if (hash.size() == kHadoopHash.size_bytes) {
      hadoop_hasher_ = std::make_unique<HadoopHasher>(hash);
      context.reset();
      continue;
    }
    const EVP_MD* const algorithm = EVP_get_digestbyname(get_algorithm_name(hash).c_str());
    if (EVP_DigestInit_ex(context.get(), algorithm, nullptr) != 1) context.reset();
  }
}

void HashChecker::add_bytes(std::span<const std::byte> stored_bytes) {
  offset_bytes_ += stored_bytes.size();
  if (hadoop_hasher_) hadoop_hasher_->add_bytes(stored_bytes);
  for (const Context& context : contexts_) {
    RS_CHECK(!context ||
             EVP_DigestUpdate(context.get(), stored_bytes.data(), stored_bytes.size()) == 1);
  }
}

Status HashChecker::add_stored_bytes(uint64_t size_bytes) {
  for (std::vector<std::byte> buffer; size_bytes > 0; size_bytes -= buffer.size()) {
    buffer.resize(std::min(size_bytes, kBufferBytes));
    RS_RETURN_IF_ERROR(storage::read_stored_range(file_, offset_bytes_, buffer));
    add_bytes(buffer);
  }
  return {};
}

Status HashChecker::check_hashes() {
  RS_RETURN_IF_ERROR(add_stored_bytes(proto::get_stored_bytes(file_) - offset_bytes_));
  for (int index = 0; index < file_.expected_hashes_size(); ++index) {
    const std::string& expected = file_.expected_hashes(index);
    if (expected.size() == kHadoopHash.size_bytes) {
      if (hadoop_hasher_->finish_hash() == expected) continue;
      return make_malformed_error(
          file_, fmt::format("its size_bytes={} differ from the CRCs in its checksum file .{}.crc; "
                             "it is unfinished or damaged, or the checksum file is outdated",
                             offset_bytes_, storage::get_base_name(file_.url())));
    }
    const std::string name = get_algorithm_name(expected);
    std::string hash(expected.size(), '\0');
    if (!contexts_[index] ||
        EVP_DigestFinal_ex(contexts_[index].get(), reinterpret_cast<unsigned char*>(hash.data()),
                           nullptr) != 1) {
      return make_malformed_error(
          file_, fmt::format("OpenSSL does not provide algorithm={} of its checksum file, as in "
                             "FIPS mode; skip that file with --exclude",
                             name));
    }
    if (hash == expected) continue;
    return make_malformed_error(
        file_, fmt::format("{0}={1} of its size_bytes={2} differs from {0}={3} in its checksum "
                           "file; it is unfinished or damaged, or the checksum file is outdated",
                           name, absl::BytesToHexString(hash), offset_bytes_,
                           absl::BytesToHexString(expected)));
  }
  return {};
}

}  // namespace rangesort::input
