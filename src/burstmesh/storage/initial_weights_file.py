"""The stored weights of a custom model's state 0, which another CPU type cannot compute again."""

import logging
from contextlib import suppress
from pathlib import Path

from burstmesh.durable_files import remove_file, write_atomically
from burstmesh.errors import InputError
from burstmesh.memory import allocate_state_array
from burstmesh.model.stage import Floats
from burstmesh.storage.files import FILE_MODE
from burstmesh.training.state import hash_arrays

FILE_NAME = "initial-weights"

logger = logging.getLogger(__name__)


def read_initial_weights(data_path: Path, expected_hash: str) -> Floats | None:
    """Return None if the file is missing, unreadable, corrupt or of another run."""
    with suppress(OSError), (path := data_path / FILE_NAME).open("rb") as stream:
        weights = allocate_state_array(max(1, path.stat().st_size // 4))
        stream.readinto(weights.data)
        if hash_arrays([weights]).hex() == expected_hash:
            return weights
    return None


def write_initial_weights(data_path: Path, weights: Floats) -> None:
    """A failure is only logged, since this machine can compute `weights` again."""
    try:
        for partial_path in data_path.glob(f".{FILE_NAME}.*"):  # Left by a killed process.
            remove_file(partial_path)
        with write_atomically(data_path / FILE_NAME, FILE_MODE) as stream:
            stream.write(weights.data)
    except InputError as error:
        logger.warning("%s; the next start writes it", error)
