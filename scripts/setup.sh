# shellcheck shell=bash
# Package lists and set-up steps, sourced by run.sh, test.sh and .ci/run.

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
export repository
cache_directory=$HOME/.cache/rangesort-checks

# In 'A|B', A is the name on Debian 12 and B the name on Ubuntu 24.04.
build_packages=(
  g++ cmake make ninja-build pkg-config 'libboost1.81-dev|libboost1.83-dev' libssl-dev
  libprotobuf-dev protobuf-compiler libpugixml-dev libxxhash-dev libdeflate-dev liblz4-dev
  libfmt-dev libspdlog-dev libabsl-dev libcli11-dev nlohmann-json3-dev libtomlplusplus-dev
  libzstd-dev zlib1g-dev
)
test_packages=(
  libgtest-dev libgmock-dev dpkg-dev faketime file git iproute2 openssl procps strace systemd
  bindfs btrfs-progs e2fsprogs fuse3 nftables openssh-sftp-server sshfs tzdata xfsprogs
  'chromium|chromium-browser' 'chromium-driver|chromium-chromedriver'
  python3-boto3 python3-jsonschema python3-numpy python3-pip python3-prometheus-client
  python3-pytest python3-yaml python3-pytest-xdist python3-selenium python3-setuptools python3-wheel
  python3-xxhash python3-zstandard pigz tabix unionfs-fuse zstd
)

is_package_installed() {
  local alternatives
  IFS='|' read -ra alternatives <<<"$1"
  [[ $(dpkg-query --show --showformat='${Status}\n' "${alternatives[@]}" 2>/dev/null) == *"ok installed"* ]]
}

run_apt_get() {
  local apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  "${apt_get[@]}" "$@"
}

install_packages() {
  local package missing_packages=()
  for package in "$@"; do
    is_package_installed "$package" || missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing missing packages with apt-get: ${missing_packages[*]}"
  run_apt_get update
  run_apt_get satisfy --yes --no-install-recommends "${missing_packages[@]}"
}

install_build_dependencies() {
  install_packages "${build_packages[@]}"
}

# The package is only unpacked, because installing it would start a Prometheus server.
install_promtool() {
  local prefix=$repository/build-tools/promtool package=prometheus
  export PATH=$PATH:$prefix/usr/bin
  ! command -v promtool >/dev/null || return 0
  echo "Unpacking promtool into $prefix"
  apt-cache show "$package" &>/dev/null || run_apt_get update
  # Ubuntu 24.04 has it in a package of its own.
  ! apt-cache show promtool 2>/dev/null | grep -q '^Package:' || package=promtool
  mkdir -p "$prefix"
  (cd "$prefix" && apt-get -qq download "$package" && dpkg-deb --extract ./*.deb . && rm ./*.deb)
}

# Also installs the packages in the arguments, and puts `promtool` and the S3 server `minio` on PATH.
# shellcheck disable=SC2120
install_test_dependencies() {
  install_packages "${build_packages[@]}" "${test_packages[@]}" "$@"
  install_promtool
  local prefix=$repository/build-tools/minio
  export PATH=$PATH:$prefix/bin
  if command -v minio >/dev/null; then
    return
  elif command -v micromamba >/dev/null || [[ -n ${CI:-} ]]; then
    echo "Installing MinIO from conda-forge into $prefix"
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge \
      minio-server=2025.01.20.14.49.07
  else
    echo "warning: neither minio nor micromamba is on PATH: the tests on S3 will be skipped"
    export RANGESORT_TEST_SKIP_S3=1
  fi
}

# Usage: install_arrow_python NAME [PACKAGE]...
# Creates build-tools/NAME, the Python environment in which the tests use pyarrow.
install_arrow_python() {
  export RANGESORT_TEST_ARROW_PREFIX=$repository/build-tools/$1
  if [[ -x $RANGESORT_TEST_ARROW_PREFIX/bin/python ]]; then
    return
  elif command -v micromamba >/dev/null || [[ -n ${CI:-} ]]; then
    echo "Installing pyarrow from conda-forge into $RANGESORT_TEST_ARROW_PREFIX"
    micromamba create --yes --quiet --prefix "$RANGESORT_TEST_ARROW_PREFIX" --channel conda-forge \
      python=3.11 pyarrow=25.0.0 numpy python-xxhash botocore "${@:2}"
  else
    echo "warning: micromamba is not on PATH: the tests that need pyarrow will be skipped"
    export RANGESORT_TEST_SKIP_ARROW=1
  fi
}

# Installs DuckDB and MinIO's client, which some scripts of tests/reproductions use.
install_reproduction_tools() {
  local prefix=$cache_directory/reproduction-tools
  [[ -z ${RANGESORT_TEST_SKIP_ARROW:-} && ! -e $prefix/.complete ]] || return 0
  echo "Installing DuckDB from conda-forge into $prefix"
  rm -rf "$prefix"
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge python=3.11 \
    pyarrow=25.0.0 python-duckdb=1.5.1 numpy python-xxhash zstandard boto3 minio-client
  touch "$prefix/.complete"
}

# Builds the earlier releases whose data the tests continue, once for each commit, and links them as
# $cache_directory/releases/VERSION.
install_earlier_releases() {
  local release commit program directory
  mkdir -p "$cache_directory/releases"
  for release in 1.0:cf90d87 1.3:4a1a11f 2.0:85e130f; do
    commit=${release#*:}
    program=$cache_directory/releases/$commit
    if [[ ! -x $program ]]; then
      if [[ -z ${CI:-} ]] && ! git -C "$repository" cat-file -e "$commit" 2>/dev/null; then
        echo "warning: no git history has commit=$commit: the tests of upgrades will be skipped"
        export RANGESORT_TEST_SKIP_RELEASES=1
        return
      fi
      echo "Building release ${release%:*} as $program"
      directory=$(mktemp -d)
      git -C "$repository" archive "$commit" | tar --extract --directory "$directory"
      "$directory/run.sh" --version
      install "$directory/build/rangesort" "$program.$$"
      mv "$program.$$" "$program"
      rm -rf "$directory"
    fi
    ln -sfn "$commit" "$cache_directory/releases/${release%:*}"
  done
}

# Usage: build_target BUILD_DIRECTORY TARGET [CMAKE_OPTION]...
build_target() (
  build_directory=$repository/$1
  mkdir -p "$build_directory"
  # Several ./run.sh processes may start at once, such as a coordinator and its workers.
  exec {lock_descriptor}<"$build_directory"
  flock "$lock_descriptor"
  if (($# > 2)) || [[ ! -f $build_directory/cmake_install.cmake ]]; then
    CMAKE_GENERATOR=Ninja cmake -S "$repository" -B "$build_directory" "${@:3}" >/dev/null
  fi
  cmake --build "$build_directory" --target "$2" --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}"
)

# Usage: run_unit_tests BUILD_DIRECTORY [CTEST_OPTION]...
run_unit_tests() {
  ctest --test-dir "$repository/$1" --parallel "$(nproc)" --output-on-failure --no-tests=error \
    --progress --timeout 1200 "${@:2}"
}

# Debian's Python has the packages above; the first python3 on PATH may not.
run_pytest() {
  local process_count=$((($(nproc) * 3 + 5) / 4))
  /usr/bin/python3 -m pytest -q -rfEs -n "$((process_count < 24 ? process_count : 24))" "$@"
}
