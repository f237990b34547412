#!/bin/bash
# Installs the Debian 12 packages that are missing. Usage: install_dependencies.sh build|test|long
set -euo pipefail

build_packages=(
  ccache clang-19 cmake lld-19 ninja-build pkg-config protobuf-compiler
  libabsl-dev libboost1.81-dev libcli11-dev libcpp-httplib-dev libcurl4-openssl-dev libgcrypt20-dev libgmock-dev
  libgtest-dev libipsec-mb-dev libisal-dev libmimalloc-dev libnbd-dev libprotobuf-dev librapidcheck-dev libspdlog-dev
  libssl-dev libsystemd-dev libtomlplusplus-dev liburing-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev
  dpkg-dev etcd-server file libnbd-bin python3
)
test_packages=(
  clang-format-19 clang-tidy-19 libclang-rt-19-dev llvm-19 flake8 mypy shellcheck spin gcc
  python3-cryptography python3-libnbd python3-libvirt python3-numpy python3-pytest python3-pytest-timeout python3-pytest-xdist
  busybox-static chromium cpio curl e2fsprogs etcd-client fio iproute2 jq libvirt-clients libvirt-daemon openssl prometheus
  qemu-system-x86 qemu-utils strace
)

case "${1:-}" in
  build) packages=("${build_packages[@]}") ;;
  test) packages=("${build_packages[@]}" "${test_packages[@]}") ;;
  long) packages=("${build_packages[@]}" "${test_packages[@]}" debootstrap fuse3 nbdkit) ;;
  *) echo "usage: $0 build|test|long" >&2; exit 2 ;;
esac

missing_packages=()
for package in "${packages[@]}"; do
  if ! dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null | grep -qx installed; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

echo "Installing: ${missing_packages[*]}"
run_as_root apt-get update -qq
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"

# Debian enables and starts these services on installation. Strew needs only their binaries. One that was installed
# before this script ran is left unchanged.
for package in etcd-server prometheus; do
  [[ " ${missing_packages[*]} " == *" $package "* ]] || continue
  service=${package%-server}
  if [[ -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now "$service.service"
  elif [[ -x /etc/init.d/$service ]]; then
    # invoke-rc.d does nothing in a chroot, where the init script would kill every such process of the host.
    run_as_root invoke-rc.d "$service" stop
    run_as_root update-rc.d "$service" disable
  fi
done
