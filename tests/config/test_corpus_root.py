"""The `corpus` key of peer.toml moves every file beneath the run's common directory."""

import shutil

import pytest

from burstmesh.config.peer import PeerConfig, load_peer_run_config
from burstmesh.directory.amendments import load_amended_run
from tests.support.runs import append_text, run_cli, write_run


@pytest.mark.parametrize(
    ("files", "corpus", "expected_files"),
    [
        (["/a/b/t-*.bin", "/a/b/h.bin"], "/x", ["/x/t-*.bin", "/x/h.bin"]),
        (["/a/b/*/t.bin", "/a/bc/h.bin"], "/x/", ["/x/b/*/t.bin", "/x/bc/h.bin"]),
        (["/a/*/t.bin", "/a/*/h.bin"], "/a/x[1]", ["/a/x[[]1]/*/t.bin", "/a/x[[]1]/*/h.bin"]),
        (["t.bin", "held/h.bin"], "s3://x/y", ["s3://x/y/t.bin", "s3://x/y/held/h.bin"]),
        (["s3://a/b/t.bin", "s3://a/b/h.bin"], "/x", ["/x/t.bin", "/x/h.bin"]),
        (["s3://a/b/t.bin", "/a/h.bin"], "/x", ["s3://a/b/t.bin", "/x/h.bin"]),
    ],
)
def test_corpus_replaces_the_common_directory(tmp_path, files, corpus, expected_files):
    directory = tmp_path / "lab [1]"
    write_run(directory, data={"files": files[:1]}, evaluation={"files": files[1:]})
    run = load_peer_run_config(directory, PeerConfig(name="a", corpus=corpus))
    assert [*run.data.files, *run.evaluation.files] == expected_files


def test_tokenizer_and_added_sources_move_if_they_are_beneath_it(tmp_path):
    path = write_run(tmp_path, data={"tokenizer": "./corpus"})
    sources = '{name="b", weight=1, files="corpus/b/*.bin"}, {name="c", weight=1, files="/c.bin"}'
    append_text(path, f"[[amendments]]\nfrom_step = 2\ndata.sources = [{sources}]")
    run = load_peer_run_config(tmp_path, PeerConfig(name="a", corpus="/x"))
    assert run.data.tokenizer == "/x"
    assert [s.files for s in run.amendments[0].data.sources] == [("/x/b/*.bin",), ("/c.bin",)]


def test_source_that_only_an_approval_names_moves_too(tmp_path):
    path = write_run(tmp_path)
    source = '{name="b", weight=1, files="corpus/held-out.bin"}'
    append_text(path, f"[[amendments]]\nfrom_step = 2\ndata.sources = [{source}]")
    run_cli("init", path, "--dir", tmp_path, "--peer=a")
    path = tmp_path / "a/run.toml"
    path.write_text(path.read_text().partition("[[amendments]]")[0])
    shutil.move(tmp_path / "corpus", tmp_path / "a/copy")
    append_text(tmp_path / "a/peer.toml", 'corpus = "copy"')
    (moved,) = load_amended_run(tmp_path / "a").amendments[0].data.sources
    assert moved.files == (f"{tmp_path}/a/copy/held-out.bin",)
