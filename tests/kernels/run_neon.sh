#!/bin/bash
# Checks the pinned checksums with the NEON kernels, under qemu-user on an x86 Debian 12 machine.
# Needs the packages qemu-user and gcc-aarch64-linux-gnu. Downloads an arm64 Python and its wheels
# into DIRECTORY, and installs nothing. Usage, from the repository root: run_neon.sh DIRECTORY
set -euo pipefail
directory=$(realpath -m "$1")
root=$directory/root

if [ ! -d "$directory/site" ]; then
    mkdir -p "$directory"/{state/lists,cache/archives}/partial
    touch "$directory/status"
    apt=(apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64
         -o Dir::State="$directory/state" -o Dir::State::status="$directory/status"
         -o Dir::Cache="$directory/cache")
    "${apt[@]}" update
    "${apt[@]}" -y --download-only --no-install-recommends install \
        python3.11 libpython3.11-dev libstdc++6
    for package in "$directory"/cache/archives/*.deb; do dpkg-deb -x "$package" "$root"; done
    python -c 'import tomllib
print(*tomllib.load(open("pyproject.toml", "rb"))["project"]["dependencies"], sep="\n")' \
        > "$directory/requirements.txt"
    python -m pip install -q --target "$directory/site" --python-version 3.11 --only-binary :all: \
        --platform manylinux2014_aarch64 --platform manylinux_2_28_aarch64 \
        setuptools --requirement "$directory/requirements.txt"
fi

python=(qemu-aarch64 -L "$root" "$root/usr/bin/python3.11")
export PYTHONPATH=$directory/build/lib:$directory/site
CC=aarch64-linux-gnu-gcc CPPFLAGS="-idirafter $root/usr/include -I$root/usr/include/python3.11" \
    "${python[@]}" setup.py -q build --force --build-base "$directory/build" \
    --build-lib "$directory/build/lib"
"${python[@]}" -m tests.support.pinned_runs
