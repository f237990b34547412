#!/bin/bash
# Unpacks Debian's Cinder and the dependencies that this machine lacks, for the driver's test. It installs no service.
# Usage: fetch_cinder.sh OUTPUT_DIRECTORY
set -euo pipefail

output_directory=$(realpath -m "${1:?usage: $0 OUTPUT_DIRECTORY}")
# shellcheck source=scripts/unpack_packages.sh
source "$(dirname "$0")/unpack_packages.sh"

begin_unpacking "$output_directory"
mapfile -t packages < <(apt-get "${apt_options[@]}" --simulate --reinstall --no-install-recommends install \
  python3-cinder cinder-common | awk '/^Inst/ {print $2}')
unpack_packages "$output_directory" "${packages[@]}"
