#include "storage/s3_settings.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/random_id.h"
#include "storage/credential_sources.h"
#include "storage/role_credentials.h"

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

// Returns the host and path of the bucket "data", or the error.
std::string describe_endpoint(Environment environment, const std::string& profile = "") {
  const std::string path = testing::TempDir() + generate_random_id();
  std::ofstream(path) << "[default]\n" << profile;
  environment["AWS_CONFIG_FILE"] = path;
  const Result<S3Settings> settings = read_settings(environment);
  std::filesystem::remove(path);
  if (!settings.ok()) return get_message(settings.status());
  const S3Endpoint endpoint = settings->get_endpoint("data");
  EXPECT_TRUE(endpoint.host_header.starts_with(endpoint.address.host));
  return endpoint.host_header + endpoint.bucket_path;
}

TEST(S3SettingsTest, HonoursEndpointVariantsAndPartitions) {
  EXPECT_EQ(describe_endpoint({{"AWS_USE_FIPS_ENDPOINT", "True"}}),
            "data.s3-fips.us-east-1.amazonaws.com");
  EXPECT_EQ(describe_endpoint({{"AWS_USE_DUALSTACK_ENDPOINT", "true"}}, "use_fips_endpoint=true"),
            "data.s3-fips.dualstack.us-east-1.amazonaws.com");
  EXPECT_EQ(describe_endpoint({}, "s3 =\n use_dualstack_endpoint = true"),
            "data.s3.dualstack.us-east-1.amazonaws.com");
  EXPECT_EQ(describe_endpoint({{"AWS_USE_FIPS_ENDPOINT", "false"}}, "use_fips_endpoint=true"),
            "data.s3.us-east-1.amazonaws.com");
  EXPECT_EQ(describe_endpoint({{"AWS_REGION", "cn-north-1"}}),
            "data.s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(describe_endpoint({{"AWS_REGION", "eusc-de-east-1"}}),
            "data.s3.eusc-de-east-1.amazonaws.eu");
  EXPECT_EQ(describe_endpoint({{"AWS_REGION", "us-isob-east-1"}}),
            "data.s3.us-isob-east-1.sc2s.sgov.gov");
  EXPECT_TRUE(may_use_instance_role(*read_settings({{"AWS_REGION", "eusc-de-east-1"}})));
}

TEST(S3SettingsTest, NamesTokenServiceOfEachVariant) {
  EXPECT_EQ(get_amazon_sts_host("us-east-1", {}), "sts.us-east-1.amazonaws.com");
  EXPECT_EQ(get_amazon_sts_host("us-east-1", {true, false}), "sts-fips.us-east-1.amazonaws.com");
  EXPECT_EQ(get_amazon_sts_host("us-east-1", {false, true}), "sts.us-east-1.api.aws");
  EXPECT_EQ(get_amazon_sts_host("us-gov-west-1", {true, false}), "sts.us-gov-west-1.amazonaws.com");
}

// Sends no request.
TEST(S3SettingsTest, HonoursModeOfMetadataService) {
  const auto get_url = [](const std::string& mode) {
    return get_metadata_url(
        read_settings({{"AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE", mode}}).value().environment);
  };
  EXPECT_EQ(get_url("").value().address.host, "169.254.169.254");
  EXPECT_EQ(get_url("IPv6").value().address.host, "fd00:ec2::254");
  EXPECT_EQ(get_url("6").status().code(), StatusCode::kInvalidArgument);
}

TEST(S3SettingsTest, HonoursAddressingStyle) {
  EXPECT_EQ(describe_endpoint({{"AWS_ENDPOINT_URL", "https://store:9000"}},
                              "s3 =\n addressing_style = virtual"),
            "data.store:9000");
  EXPECT_EQ(describe_endpoint({}, "s3 =\n addressing_style = path"),
            "s3.us-east-1.amazonaws.com/data");
}

TEST(S3SettingsTest, RefusesSettingsThatItCannotHonour) {
  const struct {
    Environment environment;
    std::string profile, expected_start;
  } test_cases[] = {
      {{{"AWS_USE_FIPS_ENDPOINT", "yes"}}, "", "AWS_USE_FIPS_ENDPOINT=yes is not supported"},
      {{{"AWS_USE_FIPS_ENDPOINT", "true"}}, "endpoint_url=https://store", "AWS_USE_FIPS_ENDPOINT"},
      {{{"AWS_ENDPOINT_URL", "https://store"}}, "use_dualstack_endpoint=true", "AWS_USE_DUALSTACK"},
      {{{"AWS_S3_US_EAST_1_REGIONAL_ENDPOINT", "legacy"}}, "", "AWS_S3_US_EAST_1_REGIONAL"},
      {{{"AWS_SERVER_SIDE_ENCRYPTION", "sse-c"}}, "", "AWS_SERVER_SIDE_ENCRYPTION=sse-c"},
      {{{"AWS_SSE_KMS_KEY_ID", "key"}}, "", "AWS_SSE_KMS_KEY_ID needs"},
      {{}, "s3 =\n use_accelerate_endpoint = true", "s3.use_accelerate_endpoint=true of profile"},
      {{}, "s3 =\n payload_signing_enabled = true", "s3.payload_signing_enabled=true"},
      {{}, "s3 =\n signature_version = s3", "s3.signature_version=s3"},
      {{}, "endpoint_url=https://192.0.2.1\ns3 =\n addressing_style = virtual", "s3.addressing"},
      {{}, "endpoint_url=http://localhost\ns3 =\n addressing_style = virtual", "s3.addressing"},
  };
  for (const auto& [environment, profile, expected_start] : test_cases) {
    EXPECT_EQ(describe_endpoint(environment, profile).substr(0, expected_start.size()),
              expected_start);
  }
}

TEST(S3SettingsTest, WarnsOfSettingsThatCannotChangeAResult) {
  const std::string path = testing::TempDir() + generate_random_id();
  std::ofstream(path) << "[default]\nmax_attempts = 3\nretry_mode = adaptive\n"
                         "request_checksum_calculation = WHEN_SUPPORTED\n";
  EXPECT_EQ(read_settings({{"AWS_CONFIG_FILE", path}, {"AWS_MAX_ATTEMPTS", "1"}}).value().warnings,
            (std::vector<std::string>{
                "AWS_MAX_ATTEMPTS=1 is not applied: requests are retried for "
                "RANGESORT_STORAGE_RETRY_PERIOD",
                "retry_mode=adaptive of profile=default is not applied: requests are retried for "
                "RANGESORT_STORAGE_RETRY_PERIOD"}));
  EXPECT_TRUE(read_settings({}).value().warnings.empty());
  std::filesystem::remove(path);
}

TEST(S3SettingsTest, RefusesProxyOnlyIfItAppliesToTheEndpoint) {
  const struct {
    std::string url, no_proxy;
    bool is_accepted;
  } test_cases[] = {
      {"", "", false},
      {"", "localhost, .AmazonAWS.com", true},
      {"", "*.amazonaws.com", true},
      {"", "aws.com,.", false},
      {"https://store:9000", "*", true},
      {"https://store:9000", "store:9000", true},
      {"https://store:9000", "store:9001", false},
      {"https://192.0.2.130", "192.0.2.128/25", true},
      {"https://192.0.2.127", "192.0.2.128/25,192.0.2.127/33,::/0", false},
      {"https://[2001:db8::1]", "2001:db8::/32", true},
      {"https://[2001:db8::1]", "2001:db8::1", true},
      {"https://127.0.0.1:9000", "", true},
      {"http://store", "", true},
  };
  for (const auto& [url, no_proxy, is_accepted] : test_cases) {
    for (const char* name : {"no_proxy", "NO_PROXY"}) {
      EXPECT_EQ(read_settings({{"AWS_ENDPOINT_URL", url},
                               {"AWS_ALLOW_HTTP", "true"},
                               {"https_proxy", "http://proxy"},
                               {name, no_proxy}})
                    .ok(),
                is_accepted)
          << url << " " << no_proxy;
    }
  }
  EXPECT_EQ(
      describe_endpoint({{"AWS_ENDPOINT_URL", "http://store"},
                         {"AWS_ALLOW_HTTP", "true"},
                         {"HTTP_PROXY", "http://user:password@proxy"}}),
      "HTTP_PROXY is set, but rangesort uses no proxy: to connect directly, add store to NO_PROXY");
}

// Sends no request.
TEST(S3SettingsTest, RefusesProxyForTheTokenService) {
  const Result<S3Settings> settings = read_settings({{"AWS_ENDPOINT_URL_S3", "http://127.0.0.1"},
                                                     {"AWS_ENDPOINT_URL_STS", "https://sts"},
                                                     {"AWS_ROLE_ARN", "role"},
                                                     {"AWS_WEB_IDENTITY_TOKEN_FILE", "/absent"},
                                                     {"HTTPS_PROXY", "http://proxy"}});
  EXPECT_TRUE(get_message(load_credentials(*settings).status()).ends_with("add sts to NO_PROXY"));
}

TEST(S3SettingsTest, UsesSecurityTokenUnlessThereIsASessionToken) {
  const std::string path = testing::TempDir() + generate_random_id();
  std::ofstream(path)
      << "[default]\naws_access_key_id=id\naws_secret_access_key=secret\naws_security_token=file";
  Environment environment = {{"AWS_SHARED_CREDENTIALS_FILE", path},
                             {"AWS_EC2_METADATA_DISABLED", "true"}};
  const auto load_token = [&] {
    return load_credentials(*read_settings(environment)).value()->get_credentials().session_token;
  };
  EXPECT_EQ(load_token(), "file");
  environment.insert({{"AWS_ACCESS_KEY_ID", "id"},
                      {"AWS_SECRET_ACCESS_KEY", "secret"},
                      {"AWS_SECURITY_TOKEN", "security"}});
  EXPECT_EQ(load_token(), "security");
  environment["AWS_SESSION_TOKEN"] = "session";
  EXPECT_EQ(load_token(), "session");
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
