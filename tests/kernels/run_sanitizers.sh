#!/bin/bash
# Runs the kernels' tests on a copy of the package that is built with ASan and UBSan.
# Usage, from the repository root: [PYTHON=.venv/bin/python] tests/kernels/run_sanitizers.sh
set -euo pipefail
python=${PYTHON:-python}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

CFLAGS="-g -fsanitize=address,undefined -fno-sanitize-recover=all" \
    "$python" setup.py -q build --build-base "$directory" --build-lib "$directory/lib"
PYTHONPATH="$directory/lib" PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0 \
    LD_PRELOAD="$(gcc -print-file-name=libasan.so) $(gcc -print-file-name=libstdc++.so)" \
    "$python" -m pytest -q --capture=sys "$@" tests/kernels/test_{layers,multiply,numerics,selection}.py \
    tests/model/test_native_engine.py tests/training/test_{batches,codec,fixed_point,muon,muon_int8,optimizer}.py
