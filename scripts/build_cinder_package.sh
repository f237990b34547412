#!/bin/bash
# Builds the Debian package of the Cinder driver, which needs no other part of Strew.
# Usage: build_cinder_package.sh OUTPUT_DIRECTORY
set -euo pipefail

output_directory=${1:?usage: $0 OUTPUT_DIRECTORY}
repository=$(dirname "$0")/..
version=$(sed -n 's/^project(strew VERSION \([0-9.]*\) .*/\1/p' "$repository/CMakeLists.txt")
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT

umask 022
chmod 755 "$root"
install -D -m 644 -t "$root/usr/lib/python3/dist-packages/strew_cinder" "$repository"/integrations/cinder/strew_cinder/*.py
install -D -m 644 -t "$root/usr/share/doc/python3-strew-cinder" "$repository/packaging/copyright"
mkdir -p "$root/DEBIAN" "$output_directory"
cat > "$root/DEBIAN/control" <<END
Package: python3-strew-cinder
Version: $version
Architecture: all
Section: python
Priority: optional
Maintainer: The Strew developers <maintainers@strew.example>
Depends: python3-cinder (>= 2:21), python3-requests
Description: OpenStack Cinder driver for Strew
 Creates thin volumes on a Strew cluster, and attaches them over NVMe/TCP.
END
dpkg-deb --root-owner-group --build "$root" "$output_directory"
