// strew_simulate: runs random simulations in child processes, so that an abort names its seed and ends no other.
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <fstream>

#include "base/units.h"
#include "cli/allocator.h"
#include "tests/simulation/harness/campaign_summary.h"
#include "tests/simulation/harness/loss_run.h"
#include "tests/simulation/harness/operator_run.h"

namespace strew {
namespace {

constexpr size_t kMaxListedErrorBytes = 300;
// A child reuses its heap, which saves a fifth of a seed's time. A sanitizer's leak check needs an exit after each
// seed.
constexpr size_t kSeedsPerChild = __has_feature(address_sanitizer) ? 1 : 32;

struct CampaignOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  std::vector<uint64_t> extra_seeds;
  unsigned job_count = 1;
  unsigned cpu_limit_seconds = 120;
  unsigned time_limit_seconds = UINT32_MAX;
  bool stops_on_failure = false;
  bool is_quiet = false;
  bool exceeds_fault_bound = false;
  bool simulates_operator = false;
  std::string output_path;
  std::vector<std::string> merged_paths;
  RandomRunSettings run;
};

// What a child has done so far.
struct ChildReport {
  CampaignSummary summary;
  uint64_t last_started_seed = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(ChildReport, summary, last_started_seed)
};

void write_report(int descriptor, const ChildReport& report) {
  const std::string text = nlohmann::json(report).dump();
  STREW_CHECK(ftruncate(descriptor, 0) == 0 &&
              std::cmp_equal(pwrite(descriptor, text.data(), text.size(), 0), text.size()));
}

ChildReport read_report(int descriptor) {
  std::string text(lseek(descriptor, 0, SEEK_END), '\0');
  STREW_CHECK(std::cmp_equal(pread(descriptor, text.data(), text.size(), 0), text.size()));
  return nlohmann::json::parse(text);
}

// The process gets SIGXCPU once it has used seconds more of CPU time.
void limit_cpu_time(unsigned seconds) {
  rlimit limit{};
  STREW_CHECK(getrlimit(RLIMIT_CPU, &limit) == 0);
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_max, (std::clock() / CLOCKS_PER_SEC) + 1 + seconds);
  STREW_CHECK(setrlimit(RLIMIT_CPU, &limit) == 0);
}

class Campaign {
 public:
  explicit Campaign(CampaignOptions options) : options_(std::move(options)) {}

  int run();

 private:
  // In memory that all processes share.
  struct SharedState {
    std::atomic<size_t> next_seed_index;
    std::atomic<bool> is_stopped;
  };

  void run_seeds();
  bool has_remaining_seeds() const;
  void start_child();
  [[noreturn]] void run_child(int report_descriptor) const;
  void collect_child();
  void add_summary(const CampaignSummary& summary);
  bool is_single_seed() const { return options_.seed_count == 1 && options_.merged_paths.empty(); }

  CampaignOptions options_;
  std::vector<uint64_t> seeds_;
  std::chrono::steady_clock::time_point deadline_;
  SharedState* shared_ = nullptr;
  std::map<pid_t, int> report_descriptors_;
  CampaignSummary summary_;
  bool has_failed_ = false;
};

int Campaign::run() {
  if (options_.merged_paths.empty()) run_seeds();
  for (const std::string& path : options_.merged_paths) add_summary(nlohmann::json::parse(std::ifstream(path)));
  if (!options_.is_quiet) summary_.print_counters();
  summary_.print_result();
  if (!options_.output_path.empty() && !(std::ofstream(options_.output_path) << nlohmann::json(summary_)).flush()) {
    fmt::print("cannot write {}\n", options_.output_path);
    return EXIT_FAILURE;
  }
  const std::vector<std::string_view> unreached_paths = summary_.list_unreached_paths();
  if (!unreached_paths.empty() && options_.run.excluded_fault_kinds.empty() && !options_.exceeds_fault_bound &&
      !options_.simulates_operator) {
    fmt::print("rare paths not reached: {}\n", fmt::join(unreached_paths, " "));
    return EXIT_FAILURE;
  }
  return has_failed_ ? EXIT_FAILURE : EXIT_SUCCESS;
}

void Campaign::run_seeds() {
  deadline_ = std::chrono::steady_clock::now() + std::chrono::seconds(options_.time_limit_seconds);
  seeds_ = options_.extra_seeds;
  std::erase_if(seeds_, [this](uint64_t seed) { return seed - options_.first_seed < options_.seed_count; });
  for (uint64_t index = 0; index < options_.seed_count; ++index) seeds_.push_back(options_.first_seed + index);
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  STREW_CHECK(memory != MAP_FAILED);
  shared_ = new (memory) SharedState();
  do {
    while (report_descriptors_.size() < std::min<size_t>(options_.job_count, seeds_.size()) && has_remaining_seeds())
      start_child();
    collect_child();
    shared_->is_stopped = has_failed_ && options_.stops_on_failure;
  } while (!report_descriptors_.empty() || has_remaining_seeds());
}

bool Campaign::has_remaining_seeds() const {
  return shared_->next_seed_index < seeds_.size() && !shared_->is_stopped &&
         std::chrono::steady_clock::now() < deadline_;
}

void Campaign::start_child() {
  const int report_descriptor = memfd_create("report", 0);
  STREW_CHECK(report_descriptor >= 0 && std::fflush(stdout) == 0);
  const pid_t pid = fork();
  STREW_CHECK(pid >= 0);
  if (pid == 0) run_child(report_descriptor);
  report_descriptors_.emplace(pid, report_descriptor);
}

// It ends after a failed seed, so that the parent reports the failure at once.
void Campaign::run_child(int report_descriptor) const {
  delay_page_release();
  reserve_huge_page_heap(kGiB);
  ChildReport report;
  for (size_t count = 0; count < kSeedsPerChild && has_remaining_seeds(); ++count) {
    const size_t index = shared_->next_seed_index++;
    if (index >= seeds_.size()) break;
    report.last_started_seed = seeds_[index];
    write_report(report_descriptor, report);
    limit_cpu_time(options_.cpu_limit_seconds);
    auto* simulate = options_.exceeds_fault_bound ? run_loss_simulation : run_random_simulation;
    if (options_.simulates_operator) simulate = run_operator_simulation;
    const RunReport run = simulate(seeds_[index], options_.run);
    if (is_single_seed()) fmt::print("trace hash {:016x}\n", run.trace_hash);
    report.summary.add(CampaignSummary::make_for_seed(seeds_[index], run));
    if (!run.result) break;
  }
  write_report(report_descriptor, report);
  std::exit(EXIT_SUCCESS);  // Runs the leak check of a sanitized build.
}

void Campaign::collect_child() {
  if (report_descriptors_.empty()) return;
  int status = 0;
  rusage usage{};
  const int report_descriptor = report_descriptors_.extract(wait4(-1, &status, 0, &usage)).mapped();
  auto [summary, last_started_seed] = read_report(report_descriptor);
  close(report_descriptor);
  if (WIFSIGNALED(status)) {
    summary.errors[last_started_seed] = strsignal(WTERMSIG(status));
  } else if (WEXITSTATUS(status) != 0) {
    summary.errors[last_started_seed] = fmt::format("exit code {}", WEXITSTATUS(status));
  }
  for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
    summary.cpu_seconds += static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_usec) / 1e6);
  }
  add_summary(summary);
}

void Campaign::add_summary(const CampaignSummary& summary) {
  summary_.add(summary);
  for (auto [seed, error] : summary.errors) {
    if (error.empty()) continue;
    has_failed_ = true;
    if (!is_single_seed()) error.resize(std::min({error.size(), error.find('\n'), kMaxListedErrorBytes}));
    fmt::print("seed {} failed: {}\n", seed, error);
  }
}

}  // namespace
}  // namespace strew

int main(int argc, char** argv) {
  strew::CampaignOptions options;
  CLI::App app("Runs a simulated Strew cluster under random faults and checks its promises");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--seed-count", options.seed_count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--extra-seeds", options.extra_seeds, "Seeds to run in addition");
  app.add_option("--jobs", options.job_count, "The number of seeds that run at once")->check(CLI::Range(1, 512));
  app.add_option("--cpu-limit", options.cpu_limit_seconds, "The CPU seconds after which a seed fails")
      ->check(CLI::PositiveNumber);
  app.add_option("--time-limit", options.time_limit_seconds, "The seconds after which no further seed is started")
      ->check(CLI::PositiveNumber);
  app.add_flag("--stop-on-failure", options.stops_on_failure, "Start no further seed after one has failed");
  app.add_option("--exclude", options.run.excluded_fault_kinds, "Fault kinds to leave out, such as fault.bit_rot");
  app.add_option("--fault-density", options.run.fault_density, "Inject this many times more faults in the same time")
      ->check(CLI::Range(1, 100));
  app.add_flag("--exceed-fault-bound", options.exceeds_fault_bound,
               "Destroy stripes, and check that the loss is contained");
  app.add_flag("--operator", options.simulates_operator,
               "Let commands time out and race, and accept losses under snapshots and clones")
      ->excludes("--exceed-fault-bound");
  app.add_flag("--log", options.run.is_logging_enabled, "Print the log of every process to standard error");
  app.add_flag("--quiet", options.is_quiet, "Omit the table of event counters");
  app.add_option("--output", options.output_path, "A file for the summary as JSON");
  app.add_option("--merge", options.merged_paths, "Add up these --output files instead of running seeds")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  return strew::Campaign(std::move(options)).run();
}
