"""One replica of another system: `python -m benchmarks.baselines SYSTEM SETTINGS_JSON`."""

import importlib
import sys

import msgspec

from benchmarks.baselines.settings import Settings, append_event

settings = msgspec.json.decode(sys.argv[2], type=Settings)
# Announced before PyTorch is imported, so that faults and quotas also apply to start-up.
append_event(settings, "start")
importlib.import_module(f"benchmarks.baselines.train_{sys.argv[1]}").train_replica(settings)
