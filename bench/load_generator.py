"""Runs strew_load on a fixed list of volumes, and carries their expected contents from each run to the next."""

import contextlib
import json
import signal
import statistics
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from bench.local_cluster import BINARY_DIRECTORY, CommandError, JsonObject, wait_until

EXIT_REQUEST_ERRORS = 3
# Journal-sized and chunk-sized writes, with enough reads of cold blocks to reach the disks.
MIXED_LOAD = ("--sizes", "4K,16K,64K,1M", "--size-weights", "70,20,9,1", "--pattern", "zipf", "--write-percent", 60,
              "--uniform-read-percent", 50)


class LoadRun:
    """One strew_load process."""

    def __init__(self, command: Sequence[object], output_prefix: Path, allow_errors: bool) -> None:
        self._progress_path = output_prefix.with_suffix(".progress")
        self._log_path = output_prefix.with_suffix(".log")
        self._report_path = output_prefix.with_suffix(".json")
        self._allowed_exit_codes = (0, EXIT_REQUEST_ERRORS) if allow_errors else (0,)
        with self._progress_path.open("w") as progress_file, self._log_path.open("w") as log_file:
            self._process = subprocess.Popen([*map(str, command), "--report", self._report_path],
                                             stdout=progress_file, stderr=log_file)

    @property
    def pid(self) -> int:
        return self._process.pid

    def get_count(self, counter: str) -> int:
        """Returns the latest `read_count`, `write_count` or `error_count`. They are updated once a second."""
        lines = self._progress_path.read_text().split("\n")[:-1]
        return int(json.loads(lines[-1])[counter]) if lines else 0

    def wait_for_increase(self, counter: str, increase: int = 100, timeout_seconds: float = 120) -> None:
        """Waits until a counter has grown by `increase` in an interval that starts after this call."""
        def wait_for_progress(predicate_description: str, target_count: int, line_count: int) -> None:
            def is_reached() -> bool:
                if self._process.poll() is not None:
                    raise CommandError(f"strew_load ended early: {self._describe_exit()}")
                return self._count_lines() > line_count and self.get_count(counter) >= target_count
            wait_until(is_reached, predicate_description, timeout_seconds)

        wait_for_progress("strew_load reports progress", 0, self._count_lines())
        wait_for_progress(f"{counter} grows by {increase}", self.get_count(counter) + increase, 0)

    @contextlib.contextmanager
    def mark_interval(self) -> Iterator[None]:
        """Requests that are scheduled inside this context also count under `marked` in the report."""
        self._process.send_signal(signal.SIGUSR1)
        yield
        self._process.send_signal(signal.SIGUSR2)

    def wait(self) -> JsonObject:
        """Returns the report. Raises CommandError on a wrong read, and on failed requests unless they are allowed."""
        if self._process.wait() not in self._allowed_exit_codes:
            raise CommandError(f"strew_load failed: {self._describe_exit()}")
        return dict(json.loads(self._report_path.read_text()))

    def stop(self) -> JsonObject:
        self._process.terminate()
        return self.wait()

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def _count_lines(self) -> int:
        return self._progress_path.read_text().count("\n")

    def _describe_exit(self) -> str:
        totals = json.loads(self._report_path.read_text())["total"] if self._report_path.exists() else {}
        return f"exit status {self._process.returncode}, {totals}\n{self._log_path.read_text()[-4000:]}"


class LoadGenerator:
    def __init__(self, uris: Sequence[str], output_directory: Path,
                 binary: Path = BINARY_DIRECTORY / "strew_load") -> None:
        self.uris = list(uris)
        self._output_directory = output_directory
        self._binary = binary
        self._run_count = 0
        output_directory.mkdir(exist_ok=True)

    @contextlib.contextmanager
    def start(self, *options: object, allow_errors: bool = False) -> Iterator[LoadRun]:
        """The caller ends the run with wait() or stop(). Otherwise it is killed and its writes are not recorded."""
        self._run_count += 1
        command = [self._binary, "--state", self._output_directory / "state", *options, *self.uris]
        run = LoadRun(command, self._output_directory / f"run{self._run_count}", allow_errors)
        try:
            yield run
        finally:
            run.kill()

    def run(self, *options: object, allow_errors: bool = False) -> JsonObject:
        with self.start(*options, allow_errors=allow_errors) as run:
            return run.wait()

    def measure_peak_iops(self, *options: object) -> int:
        """Returns the median rate of a closed loop, after it has filled the journals."""
        seconds = self.run(*options, "--depth", max(1, 1024 // len(self.uris)), "--duration", 10)["seconds"][4:10]
        return int(statistics.median(second["reads"]["count"] + second["writes"]["count"] for second in seconds))

    def fill_volumes(self, *options: object) -> JsonObject:
        return self.run("--preset", "fill", *options)

    def verify_volumes(self, *options: object) -> JsonObject:
        return self.run("--preset", "verify", "--reconnect", *options)
