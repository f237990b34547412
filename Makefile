# Every target installs the Debian 12 packages that it needs. `make help` lists the targets.

JOBS ?= $(shell nproc)
PYTHON := /usr/bin/python3
# A test cluster keeps up to four cores busy, and waits for much of its time. loadgroup assigns one test at a time,
# whereas the default batches leave one process with minutes of work at the end.
PYTEST := $(PYTHON) -m pytest --dist loadgroup --numprocesses $(shell echo $$(( $(JOBS) < 8 ? 2 : ($(JOBS) + 3) / 4 )))
CTEST_TIMEOUT := 1800
CTEST := ctest --parallel $(JOBS) --output-on-failure --no-tests=error --timeout $(CTEST_TIMEOUT) $(CTEST_OPTIONS)
SOURCE_DIRECTORIES := src tests bench
TIDY := xargs --no-run-if-empty --max-procs $(JOBS) --max-args 1 clang-tidy-19 -p build-lint --quiet
LONGEST_TESTS := OverloadOf|(Small|Large)WritesKeepTheirThroughput|ThroughputDuringMerges|SetItsPace/(Loss|Processor)|ChurnTest|ReclamationTest|TrashSpaceTest|SeedReproduces|Tenfold|ByAllEligibleDisks|PromisesHold/([4-9]|1[0-9])
CHECK_BASE ?= HEAD
PROFILE ?= full-rate
# About a minute on up to 10 cores.
SEED_COUNT ?= $(shell echo $$(( $(JOBS) < 10 ? 30 * $(JOBS) : 300 )))
SEED ?= 1
DURATION ?= 750
FUZZ_SECONDS ?= 600
FUZZERS ?= $(basename $(notdir $(wildcard tests/fuzz/*_fuzzer.cc)))
BENCHMARK_TARGETS := $(addprefix bench-,aging boot-storm busy-neighbor cloud-load command-latency control-plane \
	encryption fleet-load interfaces many-volumes overload peer-table rebalance second-site slow-machine snapshots \
	stalls takeover)

# The reduced suite takes about an hour on 2 cores. docs/testing.md lists what it leaves out.
SUITE ?= $(shell test $(JOBS) -ge 8 && echo full || echo reduced)
ifeq ($(SUITE),full)
TIDY_STRIDE := 1
SANITIZED_TARGETS := all
SANITIZED_TEST_DIRECTORIES := .
CLUSTER_TEST_MARKS := not long and not exclusive
TEST_STEPS := test-concurrently test-real-time
else ifeq ($(SUITE),reduced)
TIDY_STRIDE := 8
SANITIZED_TARGETS := simulation_test fuzzers
SANITIZED_TEST_DIRECTORIES := tests/simulation tests/fuzz
SANITIZED_TEST_OPTIONS := --exclude-regex '$(LONGEST_TESTS)'
CLUSTER_TEST_MARKS := not long and not slow
TEST_STEPS := lint test-model test-unit test-seeds test-sanitize test-threads test-cluster
else
$(error SUITE must be full or reduced, not '$(SUITE)')
endif
# Successive commits lint different files.
TIDY_OFFSET = $(shell git rev-list --count HEAD 2>/dev/null || echo 0)

# Each recipe uses all cores by itself.
ifneq ($(MAKECMDGOALS),test-groups)
.NOTPARALLEL:
endif
.PHONY: help build package demo check lint lint-quick format clean bench bench-catalog bench-index bench-node $(BENCHMARK_TARGETS)
.PHONY: test test-dependencies test-unit test-seeds test-sanitize test-threads test-cluster test-long test-model model fuzz
.PHONY: test-faults test-soak test-reed-solomon test-vhost test-independent test-acceptance planted-bugs control-driver
.PHONY: guest-dependencies
.PHONY: bench-repair-loop test-concurrently test-groups test-low-priority test-idle-priority test-real-time threads-build

build: ## Build the optimized build/bin/strew
	scripts/install_dependencies.sh build
	cmake --preset release
	cmake --build build --parallel $(JOBS) --target strew strew_load

package: build ## Build the Debian packages in build/
	cpack --config build/CPackConfig.cmake -B build
	scripts/build_cinder_package.sh build

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / {printf "%-17s %s\n", $$1, $$2}' Makefile
	@echo 'Further benchmarks, which take BENCH_OPTIONS (see docs/benchmarks.md):' $(BENCHMARK_TARGETS)

demo: build ## Start a local cluster, fail a disk under load, show the rebuild, verify and stop
	$(PYTHON) -m bench.demo

test: $(TEST_STEPS) ## Run the linters and all tests except the long ones

# The cluster tests leave most cores idle, and so do the longest sanitized tests. Work that no clock can fail therefore
# runs beside them at lower priorities. The other tests that use real time run afterwards.
SUBMAKE_OPTIONS := --no-print-directory --assume-old=test-dependencies
# The groups end at different times, so the failures that pytest, CTest, clang and make report are repeated last.
FAILURE_PATTERN := ^(FAILED|ERROR) |^\s+[0-9]+ - .+ \(.+\)$$|:[0-9]+: error: |^make.*: \*\*\* \[
test-concurrently: private SHELL := /bin/bash -o pipefail
test-concurrently: test-dependencies
	$(MAKE) $(SUBMAKE_OPTIONS) --jobs --output-sync=target test-groups 2>&1 | tee build/test-groups.log \
		|| { grep --text --extended-regexp '$(FAILURE_PATTERN)' build/test-groups.log >&2; exit 1; }

test-groups: test-cluster test-low-priority test-idle-priority

test-low-priority:
	nice -n 19 $(MAKE) $(SUBMAKE_OPTIONS) CTEST_OPTIONS='--label-exclude real_time' CTEST_TIMEOUT=4200 test-sanitize threads-build

test-idle-priority:
	chrt --idle 0 $(MAKE) $(SUBMAKE_OPTIONS) CTEST_OPTIONS='--label-exclude real_time' CTEST_TIMEOUT=4200 \
		lint-quick test-model test-unit test-seeds lint

test-real-time: test-dependencies
	$(MAKE) $(SUBMAKE_OPTIONS) CTEST_OPTIONS='--label-regex real_time' test-unit test-sanitize test-threads
	$(PYTHON) -m pytest -m exclusive tests/system/test_benchmarks.py

check: lint-quick ## Run the quick checks for one change: CHECK_BASE=HEAD~3 lints what changed since that commit
	git diff --name-only --diff-filter=d $(CHECK_BASE) -- $(SOURCE_DIRECTORIES:%='%/*.cc') | $(TIDY)
	$(CTEST) --test-dir build --exclude-regex '$(LONGEST_TESTS)'
	build/bin/strew_simulate --seed-count $(JOBS) --jobs $(JOBS) --cpu-limit 600 --quiet
	$(PYTEST) -m 'not long and not slow' tests/scripts $(patsubst %,tests/system/test_%.py,cli rebuild released_formats)

test-dependencies:
	scripts/install_dependencies.sh test
	cmake --preset release
	cmake --build build --parallel $(JOBS)

# The lint preset is only configured. It lists each file by itself, so clang-tidy also finds a missing include.
lint-quick: test-dependencies
	cmake --preset lint
	find $(SOURCE_DIRECTORIES) -name '*.cc' -o -name '*.h' | xargs clang-format-19 --dry-run --Werror
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy
	$(PYTHON) scripts/check_unique_types.py $(SOURCE_DIRECTORIES)
	shellcheck .ci/run scripts/*.sh tests/system/*.sh packaging/strew.bash packaging/debian/p*

lint: lint-quick ## Run clang-format, flake8, mypy, shellcheck and clang-tidy, and check that type names are unique
	find $(SOURCE_DIRECTORIES) -name '*.cc' | sort | awk '(NR + $(TIDY_OFFSET)) % $(TIDY_STRIDE) == 0' | $(TIDY)

format: ## Format the C++ sources in place
	find $(SOURCE_DIRECTORIES) -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

test-unit: test-dependencies ## Run the unit and simulation tests
	$(CTEST) --test-dir build

test-seeds: test-dependencies ## Simulate SEED_COUNT seeds of random faults, and every seed that has ever failed
	build/bin/strew_simulate --seed-count $(SEED_COUNT) --jobs $(JOBS) --cpu-limit 600 \
		--extra-seeds $$(sed 's/#.*//' tests/simulation/failed_seeds.txt)
	build/bin/strew_simulate --exceed-fault-bound --seed-count $$((($(SEED_COUNT) + 9) / 10)) --jobs $(JOBS) --cpu-limit 600 --quiet
	build/bin/strew_simulate --operator --seed-count $$((($(SEED_COUNT) + 19) / 20)) --jobs $(JOBS) --cpu-limit 600 --quiet

planted-bugs: ## Plant bugs in a copy of the source, and show the test or seed that catches each
	scripts/install_dependencies.sh test
	$(PYTHON) scripts/plant_bugs.py --jobs $(JOBS)

test-sanitize: test-dependencies ## Run the unit and simulation tests, and each fuzzer briefly, under ASan and UBSan
	cmake --preset sanitize
	cmake --build build-sanitize --parallel $(JOBS) --target $(SANITIZED_TARGETS)
	for directory in $(SANITIZED_TEST_DIRECTORIES); do \
		$(CTEST) --test-dir build-sanitize/$$directory $(SANITIZED_TEST_OPTIONS) || exit; done

threads-build: test-dependencies
	cmake --preset threads
	cmake --build build-threads --parallel $(JOBS) --target strew thread_test lane_thread_test

test-threads: threads-build ## Run the thread tests, and a cluster through faults and shutdowns, under TSan
	build-threads/bin/thread_test
	build-threads/bin/lane_thread_test
	STREW_BINARY=$(CURDIR)/build-threads/bin/strew $(PYTHON) -m pytest tests/system/test_threads.py

guest-dependencies: test-dependencies
	scripts/fetch_guest_kernel.sh build/guest-kernel
	scripts/fetch_guest_kernel.sh build/nvme-guest linux-image-6.12-cloud-amd64 nvme-cli libnvme1 libjson-c5
	scripts/build_os_brick_image.sh build/os-brick.img
	scripts/fetch_cinder.sh build/cinder

test-cluster: guest-dependencies ## Run the tests on clusters of real processes
	$(PYTEST) --ignore tests/model -m '$(CLUSTER_TEST_MARKS)' $(PYTEST_OPTIONS)

test-long: guest-dependencies ## Run the cluster tests that take too long for CI
	scripts/install_dependencies.sh long
	scripts/build_release.sh f58c9f2 build/f58c9f2
	$(PYTEST) --ignore tests/model -m long $(PYTEST_OPTIONS)

test-model: ## Check the spin models in their small configurations
	scripts/install_dependencies.sh test
	$(PYTHON) -m pytest --numprocesses $(JOBS) -m 'not long' tests/model

model: ## Check the spin models in all configurations, and print the state counts
	scripts/install_dependencies.sh test
	$(PYTHON) -m pytest --numprocesses $(JOBS) --timeout 7200 -rP tests/model

fuzz: ## Run the fuzzers on the corpora in build-fuzz/corpus: make fuzz FUZZ_SECONDS=600 FUZZERS=nbd_fuzzer
	scripts/install_dependencies.sh test
	cmake --preset fuzz
	cmake --build build-fuzz --parallel $(JOBS) --target $(FUZZERS)
	cd build-fuzz && printf '%s\n' $(FUZZERS) | xargs --max-procs $(JOBS) -I NAME sh -c \
		'bin/NAME -max_total_time=$(FUZZ_SECONDS) -max_len=8192 -timeout=60 corpus/NAME 2>NAME.log \
		&& echo "NAME: $$(grep DONE NAME.log)" || { tail -n 60 NAME.log; exit 1; }'

test-faults: test-dependencies ## Inject random faults into 6 clusters: STREW_FAULT_SEED=100 STREW_FAULT_CYCLES=20
	$(PYTEST) -m long tests/system/test_random_faults.py $(PYTEST_OPTIONS)

test-soak: test-dependencies ## Check that memory, descriptors and space stay flat under faults: STREW_SOAK_SECONDS=3600
	$(PYTHON) -m pytest -m long --capture no tests/system/test_soak.py

test-reed-solomon: test-dependencies ## Run the cluster fault tests with Reed-Solomon instead of the default code
	STREW_TEST_SETTINGS=gateway.code=reed-solomon $(PYTEST) -m 'not long' $(PYTEST_OPTIONS) \
		$(patsubst %,tests/system/test_%.py,crash control_outage disk_faults full_cluster gateway_failover machine_loss partitions rebuild)

# The excluded tests await a refused write, or are about NBD itself. --basetemp keeps socket paths within 107 bytes.
test-vhost: test-dependencies ## Run the cluster fault tests and the short acceptance check over vhost-user instead of NBD
	STREW_TEST_FRONTEND=vhost $(PYTEST) -m 'not long' --basetemp=/tmp/vhost-test $(PYTEST_OPTIONS) \
		-k 'not (refuse or retryable or full_file_system or short_of_space or qemu or new_name_replaces)' \
		tests/system/acceptance/test_acceptance_run.py \
		$(patsubst %,tests/system/test_%.py,control_outage crash data_loss devices disk_faults disk_rollback fencing \
			gateway_failover gateways machine_loss membership partitions random_faults rebuild recover slow_machine)

test-independent: test-dependencies ## Check the promises from outside, under random faults: SEED=1 DURATION=750
	$(PYTHON) -m tests.system.independent.driver --seed $(SEED) --duration $(DURATION)

test-acceptance: build ## Check every promise from outside, with snapshots, GC and rebalancing: SEED=1 DURATION=750
	$(PYTHON) -m tests.system.acceptance.driver --seed $(SEED) --duration $(DURATION)

$(BENCHMARK_TARGETS): bench-%: build
	$(PYTHON) -m bench.$(subst -,_,$*) $(BENCH_OPTIONS)

bench-control-plane: control-driver
control-driver: build
	cmake --build build --parallel $(JOBS) --target strew_control_driver

bench-index: build ## Measure fragmented volumes of up to 16 TiB, without payloads
	cmake --build build --parallel $(JOBS) --target strew_index_bench
	$(PYTHON) -m bench.large_volume $(BENCH_OPTIONS)

bench-repair-loop: build ## Measure the lower bound of a repair's processor cost
	cmake --build build --parallel $(JOBS) --target strew_repair_loop
	build/bin/strew_repair_loop $(BENCH_OPTIONS)

CATALOG_DISKS ?= 12
bench-catalog: build ## Measure a node with CATALOG_DISKS disks of 16 million fragments: memory, start, idle CPU, stalls
	cmake --build build --parallel $(JOBS) --target strew_catalog_bench
	directory=$$(mktemp --directory --tmpdir=/dev/shm) && trap 'rm -r "$$directory"' EXIT \
		&& build/bin/strew_catalog_bench fill "$$directory" $(CATALOG_DISKS) \
		&& build/bin/strew_catalog_bench measure "$$directory" $(CATALOG_DISKS)

bench-node: build ## Measure one node's repair rate, CPU cost and client latency: BENCH_OPTIONS='--unthrottled --cores 8'
	cmake --build build --parallel $(JOBS) --target strew_node_driver strew_catalog_bench
	$(PYTHON) -m bench.single_node $(BENCH_OPTIONS)

bench: build ## Run the main job: make bench PROFILE=full-rate|small|latency|spread|literal|wide|... BENCH_OPTIONS=...
	$(PYTHON) -m bench.rebuild --profile $(PROFILE) $(BENCH_OPTIONS)

clean: ## Remove the build directories
	rm -rf build build-lint build-sanitize build-threads build-fuzz build-planted
