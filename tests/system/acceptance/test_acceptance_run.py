"""A short run of the acceptance check on real processes. `make test-acceptance` is the full one."""

import os
from pathlib import Path

import pytest

from bench.local_cluster import BINARY_DIRECTORY
from tests.system.acceptance import checker, coverage_rules, driver, schedule
from tests.system.vhost_bridge import USES_VHOST

WRITE_TIMEOUT_SECONDS = 8


@pytest.mark.slow
def test_promises_hold_under_the_short_schedule(request):
    record = driver.record_local_run(
        Path(os.environ.get("STREW_BINARY", BINARY_DIRECTORY / "strew")),
        BINARY_DIRECTORY.parent / "test-logs" / request.node.name, scale_mib=12, seed=1,
        run_schedule=lambda injector: schedule.run_short_schedule(injector, WRITE_TIMEOUT_SECONDS),
        settings=(f"gateway.write_timeout={WRITE_TIMEOUT_SECONDS}s",))
    report = checker.check_record(record, checker.UNTIMED_RULES + checker.MONITOR_RULES, coverage_rules.BASIC_FIGURES)
    print(checker.format_report(report))
    assert not report.violations
    # No request fails over vhost-user.
    assert (report.figures["failures shown by the page and an alert"] == 0) == USES_VHOST
