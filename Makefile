# Every target creates .venv and builds the C kernels as needed.

PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/pip --quiet --disable-pip-version-check
BURSTMESH := $(BIN)/burstmesh
TORCH_VERSION := 2.13.0
# A test of a whole mesh starts about ten processes, so use two thirds of the cores.
JOBS ?= $(shell echo $$(( $$(nproc) * 2 / 3 + 1 )))
SCENARIO ?= box
DEMO := runs/demo
BUILD_INPUTS := pyproject.toml setup.py $(wildcard src/burstmesh/kernels/c/*)
TRANSFORMERS4_VENV ?= .venv/transformers4
# By default, each test process's PyTorch threads would spin on every core.
test test-all test-export: export OMP_WAIT_POLICY := PASSIVE

.PHONY: install demo test test-all test-export lint bench clean

install: .venv/installed

demo: install
	rm -rf $(DEMO)
	$(BURSTMESH) prepare --sample --vocab-size 2048 --output runs/sample >/dev/null
	$(BURSTMESH) local examples/demo.toml --dir $(DEMO) --peers 3 --faults standard
	$(BURSTMESH) reference examples/demo.toml --dir $(DEMO)/reference --processes 2 >/dev/null
	@for directory in $(DEMO)/peer-* $(DEMO)/reference; do \
		printf '%-21s' $$directory; $(BURSTMESH) log $$directory | tail -n 1; done
	$(BURSTMESH) verify $(DEMO)/peer-* $(DEMO)/reference

# `test` has the quick tests of tests/selection.toml, unless ARGS is set.
test: ARGS ?= -m quick
# Under PYTHONDONTWRITEBYTECODE, each of the tests' processes would compile the package again.
test test-all: .venv/installed-dev
	$(BIN)/python -m compileall -q src
	$(BIN)/pytest --numprocesses $(JOBS) --dist worksteal --instafail $(ARGS)

# Loads exports with transformers 4 as well as 5, and downloads three tokenizers.
test-export: .venv/installed-dev $(TRANSFORMERS4_VENV)/installed
	TRANSFORMERS4_PYTHON=$(abspath $(TRANSFORMERS4_VENV))/bin/python \
		$(BIN)/pytest --numprocesses $(JOBS) tests/model/test_pipeline.py $(ARGS)

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

bench: .venv/installed-dev
	$(BIN)/python -m benchmarks.$(subst -,_,$(SCENARIO)) $(ARGS)

clean:
	rm -rf .venv build dist src/*.egg-info src/burstmesh/kernels/*.so

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: $(BUILD_INPUTS) | $(BIN)/pip
	@echo "Installing burstmesh into .venv"
	$(PIP) install --editable .
	@touch $@

# PyTorch is the oracle of the tests and the baseline of the benchmarks, so its version is fixed.
.venv/installed-dev: $(BUILD_INPUTS) | $(BIN)/pip
	$(PIP) install torch==$(TORCH_VERSION) --editable '.[dev,torch]'
	@touch .venv/installed $@

$(TRANSFORMERS4_VENV)/installed:
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/pip --quiet --disable-pip-version-check install torch==$(TORCH_VERSION) 'transformers<5'
	@touch $@
