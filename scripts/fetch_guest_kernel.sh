#!/bin/bash
# Unpacks a Debian cloud kernel and further packages for a QEMU guest, without installing them.
# Usage: fetch_guest_kernel.sh OUTPUT_DIRECTORY [KERNEL_METAPACKAGE [PACKAGE...]]
set -euo pipefail

output_directory=$(realpath -m "${1:?usage: $0 OUTPUT_DIRECTORY}")
[[ ! -d "$output_directory" ]] || exit 0

mkdir -p "$(dirname "$output_directory")"
work_directory=$(mktemp -d "$output_directory.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Private package lists need no root, and are never older than the archive, which drops superseded kernels.
mkdir -p lists/partial cache
apt_options=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
apt-get "${apt_options[@]}" update -qq
package=$(apt-cache "${apt_options[@]}" depends "${2:-linux-image-cloud-amd64}" | awk '/Depends: linux-image/ {print $2}')
apt-get "${apt_options[@]}" download -qq "$package" "${@:3}"
for archive in ./*.deb; do dpkg-deb --extract "$archive" root; done
mv root "$output_directory"
