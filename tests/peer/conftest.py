from contextlib import ExitStack

import pytest

from tests.support.deployment import Deployment


@pytest.fixture
def deployment(tmp_path):
    with ExitStack() as cleanups:
        yield Deployment(tmp_path, cleanups)
