"""The Debian package works when it is unpacked outside the checkout."""

import json
import os
import re
import shutil

from bench.local_cluster import BINARY_DIRECTORY, MIB, REPOSITORY_ROOT, ClusterShape, run_local_cluster
from support import assert_fully_redundant, create_filled_load, run_tool


def test_unpacked_package_runs_a_cluster_and_completes_commands(data_directory):
    run_tool("cpack", "--config", BINARY_DIRECTORY.parent / "CPackConfig.cmake", "-B", data_directory)
    (package_path,) = data_directory.glob("strew_*.deb")
    root = data_directory / "root"
    run_tool("dpkg-deb", "--raw-extract", package_path, root)
    binary = root / "usr/bin/strew"
    dependencies = run_tool("dpkg-deb", "--field", package_path, "Depends")
    for name in ("adduser", "liburing", "libgcrypt", "libipsec-mb", "libisal", "libprotobuf", "libmimalloc"):
        assert name in dependencies
    assert str(REPOSITORY_ROOT) not in run_tool("ldd", binary)

    for role in ("node", "gateway", "controller"):
        unit = (root / f"lib/systemd/system/strew-{role}.service").read_text()
        assert f"ExecStart=/usr/bin/strew {role} " in unit and f"EnvironmentFile=/etc/default/strew-{role}" in unit
        assert f"--state-directory /var/lib/strew-{role} " in unit and f"StateDirectory=strew-{role}" in unit
        assert f"/etc/default/strew-{role}" in (root / "DEBIAN/conffiles").read_text().split()
        sample_options = set(re.findall(r"--[\w-]+", (root / f"etc/default/strew-{role}").read_text()))
        assert sample_options and sample_options <= set(run_tool(binary, "complete", role).split())

    gateway_unit = (root / "lib/systemd/system/strew-gateway.service").read_text()
    assert "Type=notify" in gateway_unit and re.search("^Wants=.*strew-resume-guests", gateway_unit, re.MULTILINE)
    assert "ExecReload=/bin/kill -HUP $MAINPID" in gateway_unit and "OOMScoreAdjust=-" in gateway_unit
    assert "TimeoutStopSec=15" in (root / "lib/systemd/system/strew-node.service").read_text()
    resume_unit = (root / "lib/systemd/system/strew-resume-guests.service").read_text()
    usage = run_tool(root / re.search(r"ExecStart=/(\S+)", resume_unit).group(1), "--help")
    assert all(option in usage for option in re.findall(r"--[\w-]+", resume_unit))

    manual = root / "usr/share/doc/strew"
    assert [(page.name, link) for page in [*manual.glob("*.md"), *manual.glob("docs/**/*.md")]
            for link in re.findall(r"\]\(([^):#]+)[)#]", page.read_text()) if not (page.parent / link).exists()] == []

    def complete_words(*words):
        script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _strew "$1"; echo "${COMPREPLY[@]}"'
        return run_tool("bash", "-c", script, root / "usr/share/bash-completion/completions/strew", binary, *words)

    assert complete_words("disk", "re").split() == ["remove", "reweight", "rebalance"]
    assert complete_words("--json", "disk", "drain", "7", "--w").split() == ["--wait"]

    options = "--profile small --machines 14 --disks-per-machine 1 --iops 100 --failures 1 --fill-mib-per-disk 16"
    run_tool(root / "usr/bin/strew-benchmark", *options.split(), "--warmup-seconds", 1, "--data-directory",
             data_directory, "--output", "results.json", cwd=data_directory)
    assert json.loads((data_directory / "results.json").read_text())["summary"]["total_lost_bytes"] > MIB

    with run_local_cluster(binary, data_directory / "cluster", ClusterShape()) as cluster:
        assert {os.readlink(f"/proc/{pid}/exe") for pid in cluster.get_pids("node").values()} == {str(binary)}
        create_filled_load(cluster, 1, 16 * MIB).verify_volumes()
        assert_fully_redundant(cluster)

        # The sample differs from this cluster's config only in its addresses.
        sample = (root / "usr/share/strew/strew.toml.sample").read_text()
        api_addresses = re.search("^api_addresses = .*", cluster.config_path.read_text(), re.MULTILINE).group()
        (root / "strew.toml").write_text(re.sub("api_addresses = .*", api_addresses, sample))
        shutil.copy(cluster.directory / "cluster.key", root)
        assert "volume0" in run_tool(binary, "--config", root / "strew.toml", "volume", "list")
