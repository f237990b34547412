#include "cli/config.h"

#include <rapidcheck.h>

#include "cli/access_commands.h"
#include "cli/key_file.h"
#include "cli/quantities.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

constexpr std::string_view kMinimalConfig = "[cluster]\ncontroller_addresses = ['a:1']\n";

std::string get_config_error(const std::string& addition) {
  const Result<Config> config = parse_config(std::string(kMinimalConfig) + addition, "file");
  return config ? "" : config.error().message;
}

TEST(QuantitiesTest, AllSpellingsOfASizeAreBinary) {
  for (const char* text : {"10G", "10g", "10GiB", "10gib", "10GB", " 10 G\r\n", "10240M", "10737418240", "10.0G"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 10 * kGiB) << text;
  }
  EXPECT_EQ(parse_size("1.5k").value_or(0), 1536);
}

TEST(QuantitiesTest, AcceptsKubernetesUnitsAndBytesPerSecond) {
  EXPECT_EQ(parse_size("10Gi").value_or(0), 10 * kGiB);
  for (const char* text : {"125M", "125MB/s", " 125 MiB/s\r\n", "125mib/s", "125m/s"}) {
    EXPECT_EQ(parse_bandwidth(text).value_or(0), 125 * kMiB) << text;
  }
  for (const char* text : {"/s", "1Gb/s", "1Gbit/s", "1M/s/s", "1M/h"}) EXPECT_FALSE(parse_bandwidth(text)) << text;
  EXPECT_FALSE(parse_size("125MB/s"));
}

TEST(QuantitiesTest, RefusesMalformedAndOverflowingSizes) {
  for (const char* text : {"", "G", ".", "-1", "1.2.3G", "1X", "1Gi B", "1e3", "0.1", "8E", "99999999999999999999"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(QuantitiesTest, DurationNeedsAUnit) {
  EXPECT_EQ(parse_duration("1m30s").value_or(0s), 90s);
  for (const char* text : {"", "20", "-1s", "inf", "9999999h"}) EXPECT_FALSE(parse_duration(text)) << text;
}

TEST(QuantitiesTest, RefusesUnitsThatOtherToolsReadDifferently) {
  for (const char* text : {"1M", " 3 M ", "1M2d"}) EXPECT_FALSE(parse_duration(text)) << text;
  for (const char* text : {"90m", "90MIN", "1H30M", "5400000MS"}) EXPECT_EQ(parse_duration(text).value_or(0s), 90min);
  for (const char* text : {"10240", "20 ", "512.0"}) EXPECT_FALSE(parse_volume_size(text)) << text;
  EXPECT_EQ(get_value(parse_volume_size("10240B")), 10 * kKiB);
  EXPECT_EQ(get_value(parse_volume_size("1048576")), kMiB);
  EXPECT_EQ(get_value(parse_volume_size("0")), 0);
}

TEST(QuantitiesTest, FormattedValuesParseBack) {
  const auto property = [](uint32_t mantissa, uint8_t shift) {
    const uint64_t value = uint64_t{mantissa} << shift % 22;
    RC_ASSERT(get_value(parse_size(format_exact_size(value))) == value);
    RC_ASSERT(get_value(parse_duration(format_duration(Duration(value)))).count() == Duration(value).count());
  };
  EXPECT_TRUE(rc::detail::checkTestable(property, rc::detail::TestMetadata{}, rc::detail::TestParams{.seed = 1})
                  .is<rc::detail::SuccessResult>());
}

TEST(ConfigTest, ErrorsNameTheLineAndTheSetting) {
  EXPECT_THAT(get_config_error("colour = 1"), HasSubstr("file:3: unknown setting 'cluster.colour'"));
  EXPECT_THAT(get_config_error("log_level = 'loud'"), HasSubstr("file:3: cluster.log_level: 'loud' is not one of"));
  EXPECT_THAT(get_config_error("api_addresses = 'a:1'"), HasSubstr("must be an array of strings"));
  EXPECT_THAT(get_config_error("etcd_endpoints = ['a:1']"), HasSubstr("does not start with http://"));
  EXPECT_THAT(get_config_error("[gateway]\nwrite_timeout = 20"), HasSubstr("file:4: gateway.write_timeout: '20'"));
  EXPECT_THAT(get_config_error("[local]\nmachines = 11"), HasSubstr("from 12 to"));
  EXPECT_THAT(get_config_error("[local"), HasSubstr("file:3:"));
  EXPECT_FALSE(parse_config("", "file"));
}

TEST(ConfigTest, RefusesDeepNesting) {
  std::string dotted_key = "a";
  for (int depth = 0; depth < 100'000; ++depth) dotted_key += ".a";
  EXPECT_THAT(get_config_error(dotted_key + " = 1"), HasSubstr("dots"));
  EXPECT_THAT(get_config_error("a = " + std::string(100'000, '[')), HasSubstr("depth"));
}

TEST(ConfigTest, FormattedConfigParsesBack) {
  Config config = get_value(parse_config(kMinimalConfig, "file"));
  ASSERT_TRUE(apply_setting(config, "cluster.key_file", "a \"b\"\\\n"));
  ASSERT_TRUE(apply_setting(config, "gateway.write_timeout", "1500ms"));
  ASSERT_TRUE(apply_setting(config, "local.base_port", "2000"));
  const Config parsed = get_value(parse_config(format_config(config), "file"));
  EXPECT_EQ(parsed.key_file, config.key_file);
  EXPECT_EQ(parsed.gateway.write_timeout, 1500ms);
  EXPECT_EQ(format_config(parsed), format_config(config));
}

TEST(ConfigTest, AcceptsAByteOrderMarkAndCrlf) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(
      write_text_file(directory.get_path("strew.toml"), "\xef\xbb\xbf[cluster]\r\ncontroller_addresses = ['a:1']\r\n"));
  ASSERT_TRUE(write_text_file(directory.get_path("cluster.key"), "\xef\xbb\xbf" + std::string(64, 'A') + "\r\n"));
  const Config config = get_value(load_config(directory.get_path("strew.toml")));
  EXPECT_THAT(config.controller_addresses, testing::ElementsAre("a:1"));
  EXPECT_THAT(config.cluster_key.get_keys().active, testing::Each(0xaa));
}

TEST(KeyFileTest, IsPrivateAndNeverReplaced) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("key");
  ASSERT_TRUE(create_key_file(path));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  const KeySet key = get_value(read_key_file(path));
  ASSERT_TRUE(create_key_file(path));
  EXPECT_EQ(get_value(read_key_file(path)), key);
  std::filesystem::permissions(path, std::filesystem::perms{0644});
  EXPECT_FALSE(read_key_file(path));
}

TEST(KeyFileTest, ErrorDoesNotQuoteAMalformedKey) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_text_file(directory.get_path("key"), std::string(63, '7')));
  const auto key = read_key_file(directory.get_path("key"));
  ASSERT_FALSE(key);
  EXPECT_THAT(key.error().message, testing::Not(HasSubstr("7777777")));
}

TEST(OutputTest, NamesStayTextInTablesAndUris) {
  EXPECT_EQ(format_table(Json::array({{{"name", "a\x1b[2J"}, {"size_bytes", 1536U}}}), {"name", "size_bytes"}),
            "NAME   SIZE\na?[2J  1.5 KiB\n");
  EXPECT_EQ(get_value(format_nbd_uri("unix:/a b/s", "v?#")), "nbd+unix:///v%3F%23?socket=/a%20b/s");
}

}  // namespace
}  // namespace strew
