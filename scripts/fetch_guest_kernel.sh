#!/bin/bash
# Unpacks a Debian cloud kernel and further packages for a QEMU guest, without installing them.
# Usage: fetch_guest_kernel.sh OUTPUT_DIRECTORY [KERNEL_METAPACKAGE [PACKAGE...]]
set -euo pipefail

output_directory=$(realpath -m "${1:?usage: $0 OUTPUT_DIRECTORY}")
# shellcheck source=scripts/unpack_packages.sh
source "$(dirname "$0")/unpack_packages.sh"

begin_unpacking "$output_directory"
package=$(apt-cache "${apt_options[@]}" depends "${2:-linux-image-cloud-amd64}" | awk '/Depends: linux-image/ {print $2}')
unpack_packages "$output_directory" "$package" "${@:3}"
