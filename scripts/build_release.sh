#!/bin/bash
# Builds the program of an earlier commit as OUTPUT_DIRECTORY/strew, unless it exists. It needs the repository's history.
# Usage: build_release.sh COMMIT OUTPUT_DIRECTORY
set -euo pipefail

commit=$1
output_directory=$(realpath --canonicalize-missing "$2")
mkdir -p "$output_directory"
exec 9< "$output_directory"
flock 9  # Several tests may need it at once.
[[ ! -x $output_directory/strew ]] || exit 0

source_directory=$output_directory/source
mkdir -p "$source_directory"
git -C "$(dirname "$0")/.." archive "$commit" | tar --extract --directory "$source_directory"
cd "$source_directory"
cmake --preset release > /dev/null
cmake --build build --parallel "${JOBS:-$(nproc)}" --target strew
mv build/bin/strew "$output_directory/strew"
rm -rf "$source_directory"
