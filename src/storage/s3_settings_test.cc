#include "storage/s3_settings.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/random_id.h"
#include "storage/credential_sources.h"

namespace rangesort::storage {
namespace {

using Environment = std::map<std::string, std::string>;

Result<S3Settings> read_settings(const Environment& environment) {
  return read_s3_settings([environment](const char* name) {
    return environment.contains(name) ? environment.at(name).c_str() : nullptr;
  });
}

TEST(S3SettingsTest, ChoosesEndpoint) {
  const struct {
    std::string url, bucket, expected;
  } test_cases[] = {
      {"", "data", "data.s3.eu-west-1.amazonaws.com:443 data.s3.eu-west-1.amazonaws.com tls=true"},
      {"", "a.b", "s3.eu-west-1.amazonaws.com:443 s3.eu-west-1.amazonaws.com/a.b tls=true"},
      {" HTTP://Store:9000/\r", "data", "store:9000 store:9000/data tls=false"},
      {"https://store:443", "data", "store:443 store/data tls=true"},
      {"http://[::1]", "data", "[::1]:80 [::1]/data tls=false"},
  };
  for (const auto& [url, bucket, expected] : test_cases) {
    const S3Settings settings =
        read_settings(
            {{"AWS_ENDPOINT_URL", url}, {"AWS_REGION", "eu-west-1"}, {"AWS_ALLOW_HTTP", "true"}})
            .value();
    const S3Endpoint endpoint = settings.get_endpoint(bucket);
    EXPECT_EQ(fmt::format("{} {}{} tls={}", net::format_address(endpoint.address),
                          endpoint.host_header, endpoint.bucket_path, settings.uses_tls()),
              expected);
  }
}

TEST(S3SettingsTest, AllowsPlainHttpOnlyOnLoopbackOrByRequest) {
  for (const char* url : {"http://127.0.0.2:9000", "http://LocalHost", "http://[::1]:9000"}) {
    EXPECT_EQ(read_settings({{"AWS_ENDPOINT_URL", url}}).status(), Status());
  }
  for (const char* url : {"http://store", "http://192.0.2.1", "http://127.0.0.1.store.invalid"}) {
    for (const std::string value : {"", "false", "true", " TRUE\r"}) {
      EXPECT_EQ(read_settings({{"AWS_ENDPOINT_URL_S3", url}, {"AWS_ALLOW_HTTP", value}}).ok(),
                value == "true" || value == " TRUE\r");
    }
  }
}

TEST(S3SettingsTest, NamesInvalidVariableWithoutCredentials) {
  const std::pair<std::string, std::string> variables[] = {
      {"AWS_ENDPOINT_URL", "store:9000"},
      {"AWS_ENDPOINT_URL", "http://"},
      {"AWS_ENDPOINT_URL", "http://store/bucket"},
      {"AWS_ENDPOINT_URL", "http://store:99999"},
      {"AWS_ENDPOINT_URL", "http://user:password@store"},
      {"AWS_REGION", "a.b/"},
      {"AWS_SECRET_ACCESS_KEY", "password"}};
  for (const auto& variable : variables) {
    const std::string message = get_message(read_settings({variable}).status());
    EXPECT_NE(message.find(variable.first), std::string::npos) << variable.second;
    EXPECT_EQ(message.find("password"), std::string::npos);
  }
}

TEST(S3SettingsTest, UsesInstanceRoleOnlyForAmazonUnlessDisabled) {
  const auto may_use_role = [](const Environment& environment) {
    return may_use_instance_role(read_settings(environment).value());
  };
  EXPECT_TRUE(may_use_role({}));
  EXPECT_TRUE(may_use_role({{"AWS_ENDPOINT_URL", "https://s3.eu-west-1.amazonaws.com"}}));
  EXPECT_FALSE(may_use_role({{"AWS_ENDPOINT_URL", "https://amazonaws.com.store.invalid"}}));
  EXPECT_FALSE(may_use_role({{"AWS_ENDPOINT_URL", "http://127.0.0.1:9000"}}));
  EXPECT_FALSE(may_use_role({{"AWS_EC2_METADATA_DISABLED", "True"}}));
}

TEST(S3SettingsTest, ReadsProfileWhereVariablesAreMissing) {
  const std::string path = testing::TempDir() + generate_random_id();
  std::ofstream(path) << "[profile batch]\nregion = eu-west-1\nendpoint_url = https://store\n";
  const auto describe_settings = [&](Environment environment) {
    environment.insert({{"AWS_CONFIG_FILE", path}, {"AWS_PROFILE", "batch"}});
    const Result<S3Settings> settings = read_settings(environment);
    if (!settings.ok()) return get_message(settings.status());
    return settings->region + " " + settings->get_endpoint("data").host_header;
  };
  EXPECT_EQ(describe_settings({}), "eu-west-1 store");
  EXPECT_EQ(describe_settings({{"AWS_REGION", "r"}, {"AWS_ENDPOINT_URL", "https://e"}}), "r e");
  EXPECT_EQ(describe_settings({{"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true"}}),
            "eu-west-1 data.s3.eu-west-1.amazonaws.com");
  EXPECT_TRUE(describe_settings({{"AWS_DEFAULT_PROFILE", "bach"}})
                  .starts_with("profile=bach has no settings"));
  std::filesystem::remove(path);
}

TEST(S3SettingsTest, ReadsProfileOfCredentialsFile) {
  const std::string path = testing::TempDir() + generate_random_id();
  std::ofstream(path) << "\xEF\xBB\xBF[ batch ]\r\nAWS_ACCESS_KEY_ID = id # comment\r\n"
                         "#aws_access_key_id=old\r\naws_secret_access_key=a/b+c\r\n"
                         "aws_session_token: token==\r\n[default]\r\naws_access_key_id=other";
  Environment environment = {{"AWS_SHARED_CREDENTIALS_FILE", path},
                             {"AWS_EC2_METADATA_DISABLED", "true"}};
  EXPECT_EQ(load_credentials(*read_settings(environment)).status().code(),
            StatusCode::kInvalidArgument);
  environment["AWS_PROFILE"] = "batch";
  EXPECT_EQ(load_credentials(*read_settings(environment)).value()->get_credentials(),
            (S3Credentials{"id", "a/b+c", "token=="}));
  std::filesystem::remove(path);
}

TEST(S3SettingsTest, ReadsProfileWhoseNameHasAnApostrophe) {
  const std::string path = testing::TempDir() + generate_random_id();
  std::ofstream(path) << "[o'brien]\naws_access_key_id=id\naws_secret_access_key=secret\n";
  const Environment environment = {{"AWS_SHARED_CREDENTIALS_FILE", path},
                                   {"AWS_EC2_METADATA_DISABLED", "true"},
                                   {"AWS_PROFILE", "o'brien"}};
  EXPECT_EQ(load_credentials(*read_settings(environment)).value()->get_credentials(),
            (S3Credentials{"id", "secret", ""}));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace rangesort::storage
