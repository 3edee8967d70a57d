"""Labs with corpus = "mesh", as real processes, train like the reference."""

import shutil

import numpy as np

from burstmesh.config.peer import load_peer_config
from burstmesh.mesh.tokens.fetch import NO_SERVER_ERROR
from burstmesh.storage.reader import read_steps
from tests.peer.test_joining import invite_lab, join_lab
from tests.support.deployment import read_output, reserve_address
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import append_text, generate_tokens, run_cli, write_run


def set_corpus(directory, corpus):
    path = directory / "peer.toml"
    path.write_text(f'corpus = "{corpus}"\n{path.read_text()}')


def flip_byte(path):
    with path.open("r+b") as stream:
        value = stream.read(1)[0]
        stream.seek(0)
        stream.write(bytes([value ^ 1]))


def test_five_labs_with_two_copies_outlast_kills_and_a_corrupt_block(deployment, tmp_path):
    write_run(tmp_path, steps=100_000, batch={"sequences": 15}, evaluation={"sequences": 2})
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "abcde"))
    for name in "ab":
        shutil.copytree(tmp_path / "corpus", tmp_path / f"copy-{name}")
    for name in "abcde":
        set_corpus(deployment.directory / name, tmp_path / f"copy-{name}" if name < "c" else "mesh")
    (tmp_path / "corpus").rename(tmp_path / "original")
    # Only labs without a copy have workers, so every committed token has crossed a link.
    a, b, *others = peers = [deployment.start_peer(name, int(name >= "c")) for name in "abcde"]
    wait_for_progress(*peers)
    for holder in (a, b):
        kill_peer(holder)
        wait_for_progress(*others)
        holder.start()
        wait_for_progress(*peers)

    flip_byte(tmp_path / "copy-a/train-0.bin")
    wait_until(lambda: "train-0.bin does not match" in read_output(a))
    wait_for_progress(*peers)
    kill_peer(b)
    wait_for_status(others[0], lambda s: "a: " in s.waiting_for and "not match" in s.waiting_for)
    kill_peer(a)
    for peer in others:
        wait_for_status(peer, lambda status: status.waiting_for == f"the corpus: {NO_SERVER_ERROR}")
    assert NO_SERVER_ERROR in " ".join(run_cli("status", others[0].directory).stdout.split())
    b.start()
    wait_for_progress(b, *others)
    (tmp_path / "original").rename(tmp_path / "corpus")
    deployment.check_reference()


def test_joined_lab_trains_on_masks_mixtures_and_amendments_and_runs_every_command(
    deployment, tmp_path
):
    sources = [{"name": name, "files": [f"corpus/train-{name}.bin"], "weight": 1} for name in "01"]
    data = {"files": None, "sources": sources, "document_masking": True, "separator_token_id": 1}
    evaluation, model = {"sequences": 2, "interval_steps": 2}, {"family": "llama"}
    write_run(tmp_path, steps=100_000, model=model, data=data, evaluation=evaluation)
    generate_tokens(9_000, 101, 7).astype(np.uint16).tofile(tmp_path / "corpus/added.bin")
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    token, a = invite_lab(deployment, "a", "b"), deployment.start_peer("a", worker_count=0)
    join_lab(deployment, token, "b", "--corpus", "mesh")
    assert "tokens from other members" in run_cli("doctor", deployment.directory / "b").stdout
    b = deployment.start_peer("b")
    wait_for_progress(a, b)

    kill_peer(b)
    step = len(read_steps(a.directory)) + 4
    amendment = f"[[amendments]]\nfrom_step = {step}\nbatch.sequences = 5\n"
    amendment += "model.context_length = 8\n[[amendments.data.sources]]\n"
    amendment += f'name = "added"\nfiles = ["{tmp_path}/corpus/added.bin"]\nweight = 1\n'
    for directory in (tmp_path, a.directory, b.directory):
        append_text(directory / "run.toml", amendment)
    assert "amend --pending" in run_cli("amend", b.directory, expected_status=2).stderr
    digest = run_cli("amend", a.directory).stdout.split("with digest ")[1][:8]
    assert (
        "only a running peer"
        in run_cli("verify", b.directory, "--recompute", 2, expected_status=2).stderr
    )
    run_cli("verify", b.directory, a.directory, "--recompute", 2)
    b = deployment.start_peer("b", worker_count=0)  # No step commits before the approval.
    wait_until(lambda: digest in run_cli("amend", b.directory, "--pending").stdout)
    run_cli("amend", b.directory, "--approve", digest)
    run_cli("amend", b.directory, "--list")
    kill_peer(b)
    b = deployment.start_peer("b")
    wait_for_status(b, lambda status: status.step > step)

    run_cli("verify", b.directory, "--recompute", step + 1)
    for name in "ab":
        options = ("--step", step, "--output", tmp_path / f"{name}.npz")
        run_cli("batch", deployment.directory / name, *options)
    with np.load(tmp_path / "a.npz") as expected, np.load(tmp_path / "b.npz") as actual:
        assert expected["tokens"].shape == (5, 9) and not expected["loss_mask"][:, 1:].all()
        np.testing.assert_equal(dict(actual), dict(expected))
    run_cli("export", b.directory, "--output", tmp_path / "model")
    assert "no files" in run_cli("manifest", b.directory, expected_status=2).stderr
    deployment.check_reference()
    run_cli("fork", b.directory, "--step", len(read_steps(b.directory)), "--dir", tmp_path / "fork")
    assert load_peer_config(tmp_path / "fork").corpus == "mesh"
    assert "mesh://" not in (tmp_path / "fork/run.toml").read_text()
