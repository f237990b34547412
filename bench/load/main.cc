// The command line of strew_load.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "load/load_run.h"

namespace strew::load {
namespace {

constexpr uint32_t kMaxRequestBytes = 32 * kKiB * kKiB;

void apply_preset(const std::string& name, RunSettings& settings) {
  WorkloadSettings& workload = settings.worker.workload;
  if (name == "cloud") {
    workload = make_cloud_workload();
    return;
  }
  workload.sizes_bytes = {kKiB * kKiB};
  workload.pattern = AddressPattern::kSequential;
  workload.write_percent = name == "fill" ? 100 : 0;
  settings.worker.pass_count = 1;
  settings.worker.depth = 8;
}

void add_workload_options(CLI::App& app, WorkloadSettings& workload) {
  const std::map<std::string, AddressPattern> patterns{{"uniform", AddressPattern::kUniform},
                                                       {"zipf", AddressPattern::kZipf},
                                                       {"sequential", AddressPattern::kSequential}};
  app.add_option("--sizes", workload.sizes_bytes, "Request sizes, comma-separated multiples of 4K")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--size-weights", workload.size_weights, "Relative frequency of each size")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::PositiveNumber);
  app.add_option("--write-percent", workload.write_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option_function<std::string>(
         "--pattern", [&workload, patterns](const std::string& name) { workload.pattern = patterns.at(name); },
         "Distribution of addresses")
      ->check(CLI::IsMember(patterns));
  app.add_option("--zipf-exponent", workload.zipf_exponent)->check(CLI::Range(0.0, 4.0));
  app.add_option("--uniform-read-percent", workload.uniform_read_percent, "Reads that ignore the Zipf pattern")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--volume-skew", workload.volume_skew, "Zipf exponent of the volumes' shares of --rate")
      ->check(CLI::Range(0.0, 2.0));
  app.add_option("--burst-factor", workload.burst_factor, "Rate of 20 ms bursts, as a multiple of a volume's mean")
      ->check(CLI::Range(0.0, 1000.0));
}

void add_run_options(CLI::App& app, RunSettings& settings) {
  WorkerSettings& worker = settings.worker;
  app.add_option("volumes", settings.volumes,
                 "One NBD URI, nvme://HOST:PORT/NQN?host=NQN or vhost:SOCKET per volume, or several joined by commas")
      ->required();
  app.add_option("--rate", worker.rate, "Open loop: Poisson arrivals per second. 0: closed loop")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--depth", worker.depth, "Requests in flight per volume. 0: 16, or at most 256 with --rate");
  app.add_option("--duration", settings.duration_seconds, "Seconds. 0: until SIGINT or SIGTERM")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--passes", worker.pass_count,
                 "End after requests for this multiple of each volume's size, or at ENOSPC")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--span", settings.span_bytes, "Use only this prefix of each volume")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--active-volumes", settings.active_volume_count, "Send requests only to this many, from the first")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", settings.thread_count)->check(CLI::Range(1, 1024));
  app.add_flag("--reconnect", worker.should_reconnect, "Retry failed and lost connections");
  app.add_option("--timeout", worker.timeout_seconds, "Seconds to wait for a connection, and for the last replies")
      ->check(CLI::PositiveNumber);
  app.add_option("--state", settings.state_path, "File with the expected contents. If absent, zeros are expected");
  app.add_flag("--clones", settings.are_clones, "All volumes are clones of the one volume in the state file");
  app.add_option("--report", settings.report_path, "File for the JSON report");
  app.add_option("--seed", settings.seed, "Random by default");
}

Result<> validate_workload(const WorkloadSettings& workload) {
  for (const uint32_t size_bytes : workload.sizes_bytes) {
    if (size_bytes == 0 || size_bytes % kBlockBytes != 0 || size_bytes > kMaxRequestBytes) {
      return std::unexpected(fmt::format("--sizes: {} is not a multiple of 4K between 4K and 32M", size_bytes));
    }
  }
  if (!workload.size_weights.empty() && workload.size_weights.size() != workload.sizes_bytes.size()) {
    return std::unexpected("--size-weights needs one value for each of --sizes");
  }
  return {};
}

ExitCode run_main(int argument_count, char** arguments) {
  RunSettings settings{.seed = std::random_device()()};
  CLI::App app("Generates load and checks every read for linearizability. It overwrites the volumes.");
  app.footer(
      "Exit status: 0 success, 1 wrong data was read, 2 usage or setup error, 3 requests or connections failed.\n"
      "SIGUSR1 starts and SIGUSR2 ends an interval that the report lists as \"marked\".");
  // CLI11 applies options in the order of their definition, so the others override the preset.
  app.add_option_function<std::string>(
         "--preset", [&](const std::string& name) { apply_preset(name, settings); },
         "fill: write every block once. verify: read every block once. cloud: skewed, bursty VM traffic")
      ->check(CLI::IsMember({"fill", "verify", "cloud"}));
  add_run_options(app, settings);
  add_workload_options(app, settings.worker.workload);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kSetupError;
  }
  if (settings.worker.depth == 0) settings.worker.depth = settings.worker.rate > 0 ? 256 : 16;

  const Result<> validated = validate_workload(settings.worker.workload);
  const Result<ExitCode> result = validated ? run_load(settings) : std::unexpected(validated.error());
  if (!result) fmt::print(stderr, "strew_load: {}\n", result.error());
  return result.value_or(ExitCode::kSetupError);
}

}  // namespace
}  // namespace strew::load

int main(int argument_count, char** arguments) {
  return static_cast<int>(strew::load::run_main(argument_count, arguments));
}
