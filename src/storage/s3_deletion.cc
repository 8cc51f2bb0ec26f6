#include "storage/s3_deletion.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/parallel.h"
#include "base/sizes.h"

namespace rangesort::storage {
namespace {

// S3 allows 1,000, but a store sends no byte until it has deleted all keys of a request.
constexpr size_t kBatchSize = 250;

std::string format_key_list(std::span<const std::string> urls) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Delete");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  for (const std::string& url : urls)
    root.append_child("Object").append_child("Key").text() = get_s3_key(url).c_str();
  std::ostringstream stream;
  document.save(stream, "", pugi::format_raw);
  return stream.str();
}

// Returns the keys that the store reports as deleted.
Result<absl::flat_hash_set<std::string>> delete_batch(S3Client& client,
                                                      std::span<const std::string> urls) {
  const std::string body = format_key_list(urls);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned hash_size = 0;
  if (EVP_Digest(body.data(), body.size(), hash.data(), &hash_size, EVP_md5(), nullptr) != 1)
    return absl::UnimplementedError("the configuration of OpenSSL lacks MD5");
  S3Request request{.http = {.method = "POST"},
                    .url = urls.front(),
                    .addresses_bucket = true,
                    .query = {{"delete", ""}},
                    .result_element = "DeleteResult",
                    .retries_html_page = false};
  request.http.headers = {
      {"content-md5", absl::Base64Escape({reinterpret_cast<const char*>(hash.data()), hash_size})},
      {"content-type", "application/xml"}};
  request.http.body = body;
  RS_ASSIGN_OR_RETURN(const S3Response response, client.send_request(request));
  absl::flat_hash_set<std::string> keys;
  for (const pugi::xml_node entry : response.xml.document_element().children("Deleted"))
    keys.insert(entry.child_value("Key"));
  return keys;
}

}  // namespace

std::vector<std::string> delete_in_batches(S3Client& client, std::span<const std::string> urls) {
  std::vector<absl::flat_hash_set<std::string>> deleted_keys(
      divide_rounding_up(urls.size(), kBatchSize));
  // An error that is not specific to this request also fails the caller's single deletions.
  run_in_parallel(deleted_keys.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
    const std::span<const std::string> rest = urls.subspan(index * kBatchSize);
    RS_ASSIGN_OR_RETURN(deleted_keys[index],
                        delete_batch(client, rest.first(std::min(kBatchSize, rest.size()))));
    return {};
  }).IgnoreError();
  std::vector<std::string> remaining_urls;
  for (size_t index = 0; index < urls.size(); ++index) {
    if (!deleted_keys[index / kBatchSize].contains(get_s3_key(urls[index])))
      remaining_urls.push_back(urls[index]);
  }
  return remaining_urls;
}

}  // namespace rangesort::storage
