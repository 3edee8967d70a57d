"""The process of `check_factory_function`, under the memory cap of the worker that starts it."""

import os

from burstmesh.worker.address_limit import RLIMIT_VARIABLE, AddressLimit

if os.environ.get(RLIMIT_VARIABLE) == "RLIMIT_AS":
    AddressLimit()  # Before the imports below, whose libraries alone may exceed a small cap.

from burstmesh.model.factory_probe import print_description
from burstmesh.worker.allocator import configure_allocator

if __name__ == "__main__":
    configure_allocator()
    print_description(is_parent_isolated=True)
