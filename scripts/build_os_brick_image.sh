#!/bin/bash
# Builds an ext4 image with Debian's os-brick, nvme-cli and their dependencies, for a QEMU guest. It installs nothing.
# Usage: build_os_brick_image.sh OUTPUT_FILE
set -euo pipefail

output_file=$(realpath -m "${1:?usage: $0 OUTPUT_FILE}")
[[ ! -f "$output_file" ]] || exit 0

work_directory=$(mktemp -d "$output_file.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# With an empty list of installed packages, apt fetches every dependency.
mkdir -p lists/partial cache/archives/partial
touch status
apt_options=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::State::status=$PWD/status" -o "Dir::Cache=$PWD/cache"
             -o "APT::Sandbox::User=$(id -un)" -o Debug::NoLocking=1)
apt-get "${apt_options[@]}" update -qq
apt-get "${apt_options[@]}" install -qq --download-only --no-install-recommends python3-os-brick nvme-cli util-linux \
  coreutils grep >/dev/null
for archive in cache/archives/*.deb; do dpkg-deb --extract "$archive" root; done
mkdir -p root/{dev,proc,sys,tmp,etc/nvme}
# An emulated processor compiles slowly. Some packages have test files that do not compile.
/usr/bin/python3 -m compileall -qq -j 4 -s root root/usr/lib/python3* >/dev/null || true
/sbin/mke2fs -q -t ext4 -O ^has_journal -d root image 1G >/dev/null
mv image "$output_file"
