"""Runs seeded fault scenarios on a local cluster under recorded load, and checks the record.

The exit status is 1 if a promise is violated. The history and the logs stay in the output directory.
"""

import argparse
import itertools
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.system.independent import checker
from tests.system.independent.cluster import CheckFailure, Cluster
from tests.system.independent.harness import REPOSITORY_ROOT, Harness
from tests.system.independent.history_file import load_history
from tests.system.independent.nvme_scenarios import NVME_SCENARIOS
from tests.system.independent.operator_scenarios import OPERATOR_SCENARIOS
from tests.system.independent.scenarios import FAULT_SCENARIOS
from tests.system.independent.snapshot_scenarios import SNAPSHOT_SCENARIOS, verify_snapshots
from tests.system.independent.volume_scenarios import VOLUME_SCENARIOS

SCENARIOS = FAULT_SCENARIOS + 2 * SNAPSHOT_SCENARIOS + VOLUME_SCENARIOS + OPERATOR_SCENARIOS + NVME_SCENARIOS
SCENARIOS_BY_NAME = {scenario.__name__: scenario for scenario in SCENARIOS}


def parse_arguments(argument_list):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=750, help="seconds after which no further scenario starts")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS_BY_NAME, metavar="NAME",
                        help=f"run these once, in order, instead of a random sequence: {', '.join(SCENARIOS_BY_NAME)}")
    parser.add_argument("--code", choices=("clay", "reed-solomon"), help="default: clay for odd seeds")
    parser.add_argument("--machines", type=int, help="default: 12, 16 or 13, by the seed modulo 3")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE", help="a cluster setting")
    parser.add_argument("--max-write-seconds", type=float, default=10, help="outside the faults that permit errors")
    parser.add_argument("--binary", type=Path, default=REPOSITORY_ROOT / "build/bin/strew")
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--output-directory", type=Path, help="default: a new directory in build/independent")
    parser.add_argument("--cluster-parent-directory", type=Path, default="/dev/shm", help="needs up to 6 GiB")
    return parser.parse_args(argument_list)


def generate_scenarios(arguments):
    """Returns the named scenarios, or seeded permutations of all scenarios until the duration has passed."""
    if arguments.scenarios:
        return [SCENARIOS_BY_NAME[name] for name in arguments.scenarios]
    generator = random.Random(arguments.seed)
    end_time = time.monotonic() + arguments.duration
    permutations = (generator.sample(SCENARIOS, len(SCENARIOS)) for _ in itertools.count())
    return itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.chain.from_iterable(permutations))


def run_scenarios(harness, arguments):
    harness.create_volumes()
    for index, scenario in enumerate(generate_scenarios(arguments)):
        harness.log(f"scenario {scenario.__name__}")
        harness.generator.seed(f"{arguments.seed}/{index}")
        harness.start_load()
        harness.sleep_between(1, 3)
        harness.wait_for_full_redundancy()
        with harness.record_window(scenario.__name__):
            scenario(harness)
    harness.log("final verification")
    harness.verify_disks()
    verify_snapshots(harness)
    harness.read_all_volumes()


def main(argument_list=None):
    arguments = parse_arguments(argument_list)
    output_directory = arguments.output_directory or (
        REPOSITORY_ROOT / "build/independent" / f"seed{arguments.seed}-{time.strftime('%Y%m%d-%H%M%S')}")
    history_directory = output_directory.resolve() / "history"
    history_directory.mkdir(parents=True)
    code = arguments.code or ("reed-solomon", "clay")[arguments.seed % 2]
    machine_count = arguments.machines or (12, 16, 13)[arguments.seed % 3]
    with tempfile.TemporaryDirectory(prefix="strew-check-", dir=arguments.cluster_parent_directory) as directory, \
            tempfile.TemporaryDirectory(prefix="bin-", dir=output_directory.resolve()) as binary_directory:
        cluster = Cluster(arguments.binary.resolve(), Path(binary_directory) / "strew", directory)
        harness = Harness(cluster, history_directory, arguments.seed)
        harness.log(f"seed={arguments.seed} code={code} machines={machine_count} cluster={directory} "
                    f"output={output_directory}")
        try:
            cluster.create(machine_count, code, arguments.base_port, arguments.set)
            run_scenarios(harness, arguments)
        except CheckFailure as failure:
            harness.report_violation(str(failure))
        except (TimeoutError, subprocess.TimeoutExpired) as failure:
            harness.report_violation(f"progress: {failure}; status: {cluster.try_command('status').stdout}")
        finally:
            harness.stop_load()
            cluster.shut_down()
            shutil.copytree(cluster.directory / "logs", output_directory / "logs")
    operations, windows = load_history(history_directory)
    violations = harness.violations + checker.check_history(operations, windows)
    violations += checker.check_write_stalls(operations, windows, arguments.max_write_seconds)
    checker.print_report(operations, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
