# shellcheck shell=bash
# Functions that unpack Debian packages into a directory, without installing them.

# Exits if the absolute directory $1 exists. Otherwise it enters a temporary one, and sets apt_options.
begin_unpacking() {
  [[ ! -d "$1" ]] || exit 0
  mkdir -p "$(dirname "$1")"
  work_directory=$(mktemp -d "$1.XXXXXX")
  trap 'rm -rf "$work_directory"' EXIT
  cd "$work_directory" || exit
  # Private package lists need no root, and are never older than the archive, which drops superseded versions.
  mkdir -p lists/partial cache
  apt_options=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
  apt-get "${apt_options[@]}" update -qq
}

# Creates the directory $1 with the files of the other arguments.
unpack_packages() {
  apt-get "${apt_options[@]}" download -qq "${@:2}"
  for path in ./*.deb; do
    dpkg-deb --extract "$path" root
  done
  mv root "$1"
}
