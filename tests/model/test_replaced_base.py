"""A directory without steps may get another base model, which must fit the corpus."""

import asyncio
import contextlib
import json
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.config.loader import load_run_config
from burstmesh.config.members import format_founders, load_founders_id, load_members
from burstmesh.config.peer import PeerConfig
from burstmesh.data import checks
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.directory.creation import NewPeer, create_peer_directories
from burstmesh.directory.startup import check_edited_tokenizers, open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.peer.joining.founding import complete_founding
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from tests.model.test_export import FINE_TUNING
from tests.model.test_export_sources import TEXT
from tests.model.test_tokenizer_variants import MODEL, prepare_source, save_base
from tests.support.deployment import Deployment, reserve_address
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run, run_cli, write_run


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


def test_base_edited_after_init_must_add_no_word_of_the_corpus(tmp_path):
    path = create_edited_peer(tmp_path)
    tokenizer = train_tokenizer([TEXT], 270)
    assert tokenizer.add_tokens(["web"]) == 1
    tokenizer.save(str(tmp_path / "second/tokenizer.json"))
    with pytest.raises(InputError, match="only the model's has a token for 'web'"):
        OpenedPeer(path, PeerOptions())


def test_base_edited_after_an_invitation_must_have_the_tokenizer_of_the_corpus(tmp_path):
    founders_path = (path := create_edited_peer(tmp_path)) / "founders.toml"
    founders_path.write_text(f'inviter_signature = "00"\n{founders_path.read_text()}')
    with pytest.raises(InputError, match="different tokenizers"):
        OpenedPeer(path, PeerOptions())


def save_other_tokenizer(path):
    train_tokenizer(["Other words give other merges."], 270).save(str(path))


def create_lone_peer(directory, **overrides):
    run = create_run(directory, **overrides)
    create_peer_directories(run, directory, [NewPeer(PeerConfig(name="a"), None)])
    return directory / "a"


def replace_run_text(peer_directory, old_text, new_text):
    text = (peer_directory / "run.toml").read_text()
    assert old_text in text
    (peer_directory / "run.toml").write_text(text.replace(old_text, new_text))


def test_base_is_compared_if_the_data_directory_exists_and_is_empty(tmp_path):
    path = create_edited_peer(tmp_path)
    (tmp_path / "disk/lost+found").mkdir(parents=True)
    (path / "data").symlink_to(tmp_path / "disk")
    with pytest.raises(InputError, match="different tokenizers"):
        OpenedPeer(path, PeerOptions())


@pytest.mark.parametrize("compared_source", ["prepared", "datatrove", "base"])
def test_data_tokenizer_added_after_init_is_compared(tmp_path, compared_source):
    save_base(tmp_path)
    data = {"files": prepare_source(tmp_path, "web")["files"]}
    if compared_source == "datatrove":
        np.arange(200, dtype=np.uint16).tofile(tmp_path / "a.ds")
        (tmp_path / "a.ds.metadata").write_text(f"{tmp_path / 'web.json'}|2\n200\n1 kT")
        data = {"files": ["a.ds"]}
    overrides = (
        {"model": FINE_TUNING} if compared_source == "base" else {"model": MODEL, "data": data}
    )
    path = create_lone_peer(tmp_path, **overrides)
    save_other_tokenizer(tokenizer_path := tmp_path / "other.json")
    replace_run_text(path, "[data]\n", f'[data]\ntokenizer = "{tokenizer_path}"\n')
    with pytest.raises(InputError, match=r"data\.tokenizer = .* different tokenizers"):
        OpenedPeer(path, PeerOptions())
    shutil.copy(tmp_path / "web.json", tokenizer_path)
    OpenedPeer(path, PeerOptions())


@pytest.mark.parametrize("is_digest_deleted", [False, True])
def test_moved_base_causes_no_second_search_of_the_corpus(tmp_path, monkeypatch, is_digest_deleted):
    save_base(tmp_path)
    (tokenizer := train_tokenizer([TEXT], 270)).add_tokens(["<tool_call>"])
    tokenizer.save(str(tmp_path / "source/tokenizer.json"))
    data = {"files": prepare_source(tmp_path, "web")["files"]}
    path = create_lone_peer(tmp_path, model=FINE_TUNING, data=data)
    (tmp_path / "source").rename(tmp_path / "moved")
    replace_run_text(path, str(tmp_path / "source"), str(tmp_path / "moved"))
    if is_digest_deleted:
        (path / "tokenizers.digest").unlink()
    searches = []
    monkeypatch.setattr(checks, "_find_word", lambda *arguments: searches.append(arguments))
    OpenedPeer(path, PeerOptions())
    assert len(searches) == is_digest_deleted


def test_edited_base_is_neither_offered_to_a_founder_nor_accepted_after_join(tmp_path):
    with contextlib.ExitStack() as cleanups:
        deployment = Deployment(tmp_path, cleanups)
        save_base(tmp_path)
        data = {"files": prepare_source(tmp_path, "web")["files"]}
        write_run(tmp_path, model=FINE_TUNING, data=data)
        shutil.copytree(base := tmp_path / "source", other_base := tmp_path / "second")
        save_other_tokenizer(other_base / "tokenizer.json")
        deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
        inviter_path, path = deployment.directory / "a", deployment.directory / "b"
        token = run_cli("invite", inviter_path, "b").stdout.strip()
        deployment.start_peer("a", worker_count=0)
        replace_run_text(inviter_path, str(base), str(other_base))
        result = run_cli("join", token, "--dir", path, expected_status=2)
        assert "different tokenizers" in result.stderr
        replace_run_text(inviter_path, str(other_base), str(base))
        run_cli("join", token, "--dir", path)
        asyncio.run(asyncio.wait_for(complete_founding(path), 120))
    replace_run_text(path, "./init-from", str(other_base))
    with pytest.raises(InputError, match="different tokenizers"):
        OpenedPeer(path, PeerOptions())
    replace_run_text(path, str(other_base), "./init-from")
    OpenedPeer(path, PeerOptions())


def save_base_with_word(directory, word):
    (tokenizer := train_tokenizer([TEXT], 270)).add_tokens([word])
    tokenizer.save(str(directory / "source/tokenizer.json"))


def test_data_tokenizer_that_becomes_readable_causes_no_search(tmp_path, monkeypatch):
    """`join` cannot read a `data.tokenizer` in the inviter's copy of the corpus."""
    save_base(tmp_path)
    save_base_with_word(tmp_path, "<think>")
    data = {"files": prepare_source(tmp_path, "web")["files"], "tokenizer": "web.json"}
    path = create_lone_peer(tmp_path, model=FINE_TUNING, data=data)
    (tmp_path / "web.json").rename(tmp_path / "copy.json")
    digest = checks.hash_configured_tokenizers(load_run_config(path / "run.toml"))
    assert digest != (path / "tokenizers.digest").read_bytes()
    (path / "tokenizers.digest").write_bytes(digest)
    replace_run_text(path, "web.json", "copy.json")
    monkeypatch.setattr(checks, "_find_word", lambda *_: pytest.fail("the corpus is searched"))
    OpenedPeer(path, PeerOptions())


def test_search_for_a_base_edited_after_invite_is_deferred_to_each_first_start(tmp_path):
    with contextlib.ExitStack() as cleanups:
        deployment = Deployment(tmp_path, cleanups)
        save_base(tmp_path)
        data = {"files": prepare_source(tmp_path, "web")["files"]}
        write_run(tmp_path, model=FINE_TUNING, data=data)
        deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
        inviter_path, path = deployment.directory / "a", deployment.directory / "b"
        token = run_cli("invite", inviter_path, "b").stdout.strip()
        run_cli("invite", inviter_path, "c")  # The inviter keeps collecting founders.
        save_base_with_word(tmp_path, "web")
        deployment.start_peer("a", worker_count=0)
        run_cli("join", token, "--dir", path)
        assert (path / "tokenizers.digest").read_bytes() == b""
        result = run_cli("invite", inviter_path, "c", expected_status=2)
        assert "only the model's has a token for 'web'" in result.stderr
    founders, run = load_members(path / "members.toml"), load_run_config(path / "run.toml")
    founders_text = format_founders(founders, "", run.numerics_version, founders_id="00" * 8)
    (path / "founders.toml").write_text(founders_text)
    with pytest.raises(InputError, match="only the model's has a token for 'web'"):
        check_edited_tokenizers(run, path)


@pytest.mark.parametrize("file_name", ["vocab.json", "tokenizer.json"])
def test_unusable_tokenizer_of_the_base_stops_no_run_on_bare_arrays(tmp_path, file_name):
    save_base(tmp_path)
    tokenizer_path = tmp_path / "source/tokenizer.json"
    normalizer = {"type": "Precompiled", "precompiled_charsmap": None}
    content = {
        "vocab.json": {"en": {"a": 0}},
        "tokenizer.json": json.loads(tokenizer_path.read_text()) | {"normalizer": normalizer},
    }[file_name]
    tokenizer_path.unlink()
    tokenizer_path.with_name(file_name).write_text(json.dumps(content))
    OpenedPeer(create_lone_peer(tmp_path, model=FINE_TUNING), PeerOptions())


@pytest.mark.parametrize("correction", ["equal_tokenizer", "absent_source"])
def test_edited_base_is_compared_with_the_source_of_an_amendment(tmp_path, correction):
    save_base(tmp_path)
    amendments = [{"from_step": 2, "data": {"sources": [prepare_source(tmp_path, "web")]}}]
    path = create_lone_peer(tmp_path, model=FINE_TUNING, amendments=amendments)
    save_other_tokenizer(tmp_path / "source/tokenizer.json")
    with pytest.raises(InputError, match="different tokenizers"):
        OpenedPeer(path, PeerOptions())
    if correction == "equal_tokenizer":
        shutil.copy(tmp_path / "web.json", tmp_path / "source/tokenizer.json")
    else:
        shutil.rmtree(tmp_path / "web")
    OpenedPeer(path, PeerOptions())


@pytest.mark.parametrize("location", ["working_directory", "hub", "hub_cache"])
def test_first_start_resolves_a_datatrove_name_only_in_the_cache(tmp_path, monkeypatch, location):
    save_base(tmp_path)
    np.arange(200, dtype=np.uint16).tofile(tmp_path / "a.ds")
    (tmp_path / "a.ds.metadata").write_text("named|2\n200\n1 kT")
    path = create_lone_peer(tmp_path, model=MODEL, data={"files": ["a.ds"]})
    replace_run_text(path, "[data]\n", f'[data]\ntokenizer = "{tmp_path / "source"}"\n')
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "cache"))
    requests = []
    monkeypatch.setattr("huggingface_hub.hf_hub_download", lambda *a, **_: requests.append(a))
    (repository := tmp_path / "cache/models--named").joinpath("refs").mkdir(parents=True)
    (repository / "refs/main").write_text("0" * 40)
    snapshot = repository / "snapshots" / ("0" * 40)
    if location != "hub":
        (directory := snapshot if location == "hub_cache" else tmp_path / "named").mkdir(
            parents=True
        )
        save_other_tokenizer(directory / "tokenizer.json")
    refusal = pytest.raises(InputError, match="different tokenizers")
    with refusal if location == "hub_cache" else contextlib.nullcontext():
        OpenedPeer(path, PeerOptions())
    assert not requests


@pytest.mark.parametrize("key", ["init_from", "tokenizer"])
def test_offer_defers_the_comparison_with_the_source_of_an_amendment(tmp_path, monkeypatch, key):
    save_base(tmp_path)
    shutil.copy(tmp_path / "source/tokenizer.json", tmp_path / "own.json")
    amendments = [{"from_step": 2, "data": {"sources": [prepare_source(tmp_path, "web")]}}]
    overrides = {
        "init_from": {"model": FINE_TUNING},
        "tokenizer": {"model": MODEL, "data": {"tokenizer": "own.json"}},
    }[key]
    path = create_lone_peer(tmp_path, amendments=amendments, **overrides)
    save_other_tokenizer(tmp_path / ("own.json" if key == "tokenizer" else "source/tokenizer.json"))
    run = load_run_config(path / "run.toml")
    with monkeypatch.context() as patch:
        patch.setattr(checks, "list_token_files", lambda _: pytest.fail("the source is listed"))
        assert not check_edited_tokenizers(run, path, may_search=False)
    with pytest.raises(InputError, match="different tokenizers"):
        check_edited_tokenizers(run, path)
