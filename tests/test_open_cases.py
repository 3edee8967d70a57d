"""Expected failures for open bugs of forks."""

import contextlib

import pytest

from burstmesh import api
from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.reference import trainer
from tests.peer.test_amended_sources import format_mixture, write_tokens
from tests.support.runs import append_text, list_checksums, write_run
from tests.testbed.test_local_unconfirmed_fork import train_mesh


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def add_source(run_path, from_step):
    """Return the path of the source's token file."""
    write_tokens(source_path := run_path.with_name("code.npy"), 1)
    append_text(run_path, format_mixture(from_step, f'name = "code", files = ["{source_path}"]'))
    return source_path


@mark_open_bug("`local` removes the `# source-digest` comments before the fork's first step")
def test_second_local_in_a_fork_keeps_the_tokens_of_an_inherited_source(tmp_path):
    train_mesh(run_path := write_run(tmp_path), parent := tmp_path / "mesh", until_step=2)
    source_path = add_source(run_path, from_step=4)
    expected_checksum = train_mesh(run_path, parent)
    api.fork_directory(parent, fork := tmp_path / "fork", step=2)
    train_mesh(fork / "peer-0/run.toml", fork, until_step=2)
    write_tokens(source_path, 2)
    with contextlib.suppress(InputError):
        assert train_mesh(fork / "peer-0/run.toml", fork) == expected_checksum


@mark_open_bug("the fork of a reference run has no digest of a source that was committed later")
def test_reference_fork_keeps_the_tokens_of_an_inherited_source(tmp_path, monkeypatch):
    monkeypatch.setattr(trainer, "DEFAULT_SNAPSHOT_INTERVAL_STEPS", 2)
    source_path = add_source(run_path := write_run(tmp_path), from_step=3)
    trainer.run_reference(load_run_config(run_path), parent := tmp_path / "parent", 1, until_step=3)
    api.fork_directory(parent, fork := tmp_path / "fork", step=2)
    write_tokens(source_path, 2)
    with contextlib.suppress(InputError):
        trainer.run_reference(load_run_config(run_path), fork, 1, until_step=3)
        assert list_checksums(fork)[-1] == list_checksums(parent)[-1]
