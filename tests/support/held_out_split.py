"""The documents in the two splits of `prepare`, and the split of earlier releases."""

from collections import deque
from pathlib import Path

import numpy as np

from burstmesh.data import prepare


def use_version_4_split(monkeypatch):
    """Make `prepare` hold out each batch's tail, and add no separator to a divided document."""
    monkeypatch.setattr(prepare._PrepareJob, "_get_version", lambda _, group_index: 4)


def assert_documents(directory, documents, separator_id):
    """Assert that the files hold exactly the ids of `documents`, which are one passage each.

    Each ends with one separator. So do both pieces of one that the held-out split divides.
    """
    training, held_out = splits = deque(), deque()
    for pieces, name in zip(splits, ("train", "held-out"), strict=True):
        ids = np.concatenate([np.load(p) for p in sorted(Path(directory).glob(f"{name}-*.npy"))])
        *items, remainder = np.split(ids, np.flatnonzero(ids == separator_id) + 1)
        pieces.extend(item[:-1].tolist() for item in items)
        assert all(pieces) and not len(remainder)
    for ids in documents:
        if pieces := next((pieces for pieces in splits if pieces and pieces[0] == ids), None):
            pieces.popleft()
        else:
            assert training.popleft() + held_out.popleft() == ids
    assert not (training or held_out)
