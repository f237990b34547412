"""Only an unchanged checkout of a release's tag has the release's version."""

import subprocess
from pathlib import Path

SCRIPT = Path(__file__).resolve().parents[2] / "cmake" / "write_build_version.cmake"


def test_version_names_the_commit_unless_it_is_the_release(tmp_path):
    source = tmp_path / "source"
    source.mkdir()

    def run_git(*arguments):
        return subprocess.run(["git", "-c", "user.name=test", "-c", "user.email=test@example.com", *arguments],
                              cwd=source, check=True, capture_output=True, text=True).stdout.strip()

    def get_version():
        subprocess.run(["cmake", f"-DSOURCE_DIRECTORY={source}", "-DVERSION=1.2.0", f"-DOUTPUT={tmp_path}/version.h",
                        "-P", SCRIPT], check=True)
        return (tmp_path / "version.h").read_text().split('"')[1]

    run_git("init")
    assert get_version() == "1.2.0+unknown"
    (source / "file").write_text("first")
    run_git("add", "file")
    run_git("commit", "--message=first")
    assert get_version() == f"1.2.0+{run_git('rev-parse', '--short=7', 'HEAD')}"
    run_git("tag", "v1.2.0")
    assert get_version() == "1.2.0"
    (source / "file").write_text("second")
    assert get_version() == "1.2.0+modified"
    run_git("commit", "--all", "--message=second")
    assert get_version() == f"1.2.0+{run_git('rev-parse', '--short=7', 'HEAD')}"
