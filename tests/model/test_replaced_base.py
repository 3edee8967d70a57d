"""A directory without steps may get another base model, which must fit the corpus."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.config.members import load_founders_id, load_members
from burstmesh.config.peer import PeerConfig
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.directory.creation import NewPeer, create_peer_directories
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from tests.model.test_export import FINE_TUNING
from tests.model.test_export_sources import TEXT
from tests.model.test_tokenizer_variants import MODEL, prepare_source, save_base
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run


def test_replaced_base_must_have_the_tokenizer_of_the_corpus(tmp_path):
    save_base(tmp_path)
    data = {"files": prepare_source(tmp_path, "web")["files"]}
    layout = get_layout(run := create_run(tmp_path, model=FINE_TUNING, data=data))
    (path := tmp_path / "run").mkdir()
    first_identity = open_run(run, layout, path, is_new_run=True).identity
    save_model(base := tmp_path / "second", CONFIGS["llama"] | MODEL, seed=1)
    run = replace(run, model=replace(run.model, init_from=str(base)))
    train_tokenizer(["Other words give other merges."], 270).save(str(base / "tokenizer.json"))
    with pytest.raises(InputError, match="different tokenizers"):
        open_run(run, layout, path)
    train_tokenizer([TEXT], 270).save(str(base / "tokenizer.json"))
    assert open_run(run, layout, path).identity.fingerprint != first_identity.fingerprint


def create_edited_peer(directory, role="founder"):
    """After `init`, run.toml names a copy of the base whose tokenizer has other merges."""
    save_base(directory)
    data = {"files": prepare_source(directory, "web")["files"]}
    run = create_run(directory, model=FINE_TUNING, data=data)
    names = ["a", "b", "c"]
    peers = [NewPeer(PeerConfig(name=n), f"127.0.0.1:{7000 + i}") for i, n in enumerate(names)]
    create_peer_directories(run, directory, peers[:2])
    founders_path = (path := directory / "a") / "founders.toml"
    founders, founders_id = load_members(founders_path), load_founders_id(founders_path)
    if role == "joiner":
        create_peer_directories(
            run, directory, peers[2:], founders, founders, founders_id=founders_id
        )
        path = directory / "c"
    elif role == "wiped":
        OpenedPeer(path, PeerOptions())
        shutil.rmtree(path / "data")
    elif role == "rejoined":
        (path / "peer.toml").unlink()
        (path / "creation-id").unlink()
        create_peer_directories(
            run, directory, peers[:1], founders, founders, founders_id=founders_id
        )
    elif role == "earlier_release":
        text = founders_path.read_text()
        founders_path.write_text(text.replace(f'founders_id = "{founders_id}"', ""))
    shutil.copytree(directory / "source", base := directory / "second")
    train_tokenizer(["Other words give other merges."], 270).save(str(base / "tokenizer.json"))
    text = (path / "run.toml").read_text()
    assert run.model.init_from in text
    (path / "run.toml").write_text(text.replace(run.model.init_from, str(base)))
    return path


@pytest.mark.parametrize("correction", ["equal", "absent", "unreadable"])
def test_base_edited_after_init_must_have_the_tokenizer_of_the_corpus(tmp_path, correction):
    path, tokenizer_path = create_edited_peer(tmp_path), tmp_path / "second/tokenizer.json"
    for _ in range(2):
        with pytest.raises(InputError, match="different tokenizers"):
            OpenedPeer(path, PeerOptions())
    if correction == "equal":
        shutil.copy(tmp_path / "source/tokenizer.json", tokenizer_path)
    elif correction == "absent":
        tokenizer_path.unlink()
    else:
        tokenizer_path.write_text("{")
    OpenedPeer(path, PeerOptions())


@pytest.mark.parametrize("role", ["joiner", "wiped", "rejoined", "earlier_release"])
def test_peer_of_a_run_that_may_have_begun_compares_no_tokenizers(tmp_path, role):
    OpenedPeer(create_edited_peer(tmp_path, role), PeerOptions())


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only `init` searches for added words"
)
def test_base_edited_after_init_must_add_no_word_of_the_corpus(tmp_path):
    path = create_edited_peer(tmp_path)
    tokenizer = train_tokenizer([TEXT], 270)
    assert tokenizer.add_tokens(["web"]) == 1
    tokenizer.save(str(tmp_path / "second/tokenizer.json"))
    with pytest.raises(InputError, match="only the model's has a token for 'web'"):
        OpenedPeer(path, PeerOptions())


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="founders by token count as joiners"
)
def test_base_edited_after_an_invitation_must_have_the_tokenizer_of_the_corpus(tmp_path):
    founders_path = (path := create_edited_peer(tmp_path)) / "founders.toml"
    founders_path.write_text(f'inviter_signature = "00"\n{founders_path.read_text()}')
    with pytest.raises(InputError, match="different tokenizers"):
        OpenedPeer(path, PeerOptions())
