"""A new run uses the base and the tokenizer that its config names, or is refused."""

import json
import os
import shutil
import subprocess
import sys
from importlib.util import find_spec

import pytest
from msgspec.structs import replace
from tokenizers import Regex, Tokenizer, normalizers, pre_tokenizers

from burstmesh.api import run_local_mesh
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.config.locations import map_sources
from burstmesh.data.tokenizer import describe_tokenizer_difference, train_tokenizer
from burstmesh.storage.identity import claim_directory
from burstmesh.storage.reader import find_data
from tests.model.test_export import FINE_TUNING, save_tokenizer
from tests.model.test_hub_sources import COMMIT, REFERENCE_OPTIONS, serve_repository
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run, run_cli, write_run

HUB_MODEL = FINE_TUNING | {"init_from": "lab/model"}


def write_offline_cache(directory, file_names, absent_names=()):
    """Return the environment in which the cache has only `file_names` of the model in source/."""
    repository = directory / "cache/models--lab--model"
    for name in ("refs", f"snapshots/{COMMIT}", f".no_exist/{COMMIT}"):
        (repository / name).mkdir(parents=True, exist_ok=True)
    (repository / "refs/main").write_text(COMMIT)
    for name in file_names:
        shutil.copy(directory / "source" / name, repository / "snapshots" / COMMIT)
    for name in absent_names:
        (repository / ".no_exist" / COMMIT / name).touch()
    cache = dict.fromkeys(("HF_HOME", "HF_HUB_CACHE"), str(directory / "cache"))
    return cache | {"HF_HUB_OFFLINE": "1"}


def test_offline_run_must_know_that_its_base_has_no_adapter(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"])
    path = write_run(tmp_path, model=HUB_MODEL)
    arguments = ("reference", path, *REFERENCE_OPTIONS, "--dir", tmp_path / "run")
    environment = write_offline_cache(tmp_path, ["config.json", "model.safetensors"])
    result = run_cli(*arguments, environment=environment, expected_status=2)
    assert "may lack adapter_config.json" in result.stderr
    write_offline_cache(tmp_path, [], absent_names=["adapter_config.json"])
    run_cli(*arguments, environment=environment)
    shutil.rmtree(tmp_path / "cache/models--lab--model/.no_exist")
    run_cli(*arguments, environment=environment)  # A run that has begun resumes.


LOAD_MODEL = """
import transformers
transformers.AutoTokenizer.from_pretrained("lab/model")
transformers.AutoModelForCausalLM.from_pretrained("lab/model")
"""


def fill_cache_with_transformers(tmp_path):
    """Return the arguments and the environment of a new offline run."""
    save_model(tmp_path / "source", CONFIGS["llama"])
    save_tokenizer(tmp_path / "source")
    (tmp_path / "source/tokenizer_config.json").write_text("{}")
    with serve_repository(tmp_path / "source", tmp_path / "cache") as environment:
        # A mirror's timeout of decades overflows `epoll` if such a request opens a connection.
        environment |= {"HF_HUB_OFFLINE": "0", "HF_HUB_ETAG_TIMEOUT": "600"}
        environment = os.environ | environment
        subprocess.run([sys.executable, "-c", LOAD_MODEL], env=environment, check=True)
    path = write_run(tmp_path, model=HUB_MODEL)
    arguments = ("reference", path, *REFERENCE_OPTIONS, "--dir", tmp_path / "run")
    return arguments, environment | {"HF_HUB_OFFLINE": "1"}


def test_offline_run_starts_from_the_cache_of_transformers(tmp_path):
    arguments, environment = fill_cache_with_transformers(tmp_path)
    result = run_cli(*arguments, environment=environment)
    assert "The run starts from the cached weights alone" in result.stderr


@pytest.mark.skipif(find_spec("peft") is not None, reason="peft requests the adapter")
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="this cache equals that of a repository without an adapter",
)
def test_adapter_that_the_cache_of_transformers_omits_is_refused(tmp_path):
    (tmp_path / "source").mkdir()
    (tmp_path / "source/adapter_config.json").write_text("{}")
    arguments, environment = fill_cache_with_transformers(tmp_path)
    run_cli(*arguments, environment=environment, expected_status=2)


def test_plan_caches_the_listing_for_a_complete_model_table(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"])
    run = create_run(tmp_path, model=FINE_TUNING)
    model = replace(run.model, init_from=f"lab/model@{COMMIT}")
    (path := tmp_path / "run.toml").write_text(format_run_config(replace(run, model=model)))
    with serve_repository(tmp_path / "source", tmp_path / "cache") as environment:
        run_cli("plan", path, "--gflops=100", environment=environment)
    assert list((tmp_path / "cache").rglob(f"burstmesh-listings/{COMMIT}.json"))


def test_stored_sources_may_be_relative_to_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_model(tmp_path / "source", CONFIGS["llama"])
    save_tokenizer(tmp_path / "source")
    settings = {"numerics_version": 5, "model": FINE_TUNING | {"init_from": "../source"}}
    path = write_run(tmp_path / "configs", **settings, data={"tokenizer": "../source"})
    command, offline = ("reference", path, "--dir", "run", "--processes=1"), {"HF_HUB_OFFLINE": "1"}
    run_cli(*command, "--until-step=2")
    # Commit 4aa466f6 accepted and stored these paths.
    path.write_text(path.read_text().replace("../source", "source"))
    directory, identity = find_data(tmp_path / "run")
    claim_directory(directory, replace(identity, run=map_sources(identity.run, lambda _: "source")))
    run_cli("export", "run", "--output", "model", environment=offline)
    assert Tokenizer.from_file("model/tokenizer.json").token_to_id("alpha")
    run_cli("verify", "run", "--recompute", 1, environment=offline)
    run_cli(*command, "--until-step=3", environment=offline)
    monkeypatch.chdir(tmp_path / "model")
    run = load_run_config(path, find_data(tmp_path / "run")[1].run)
    assert run.model.init_from == str(tmp_path / "source")


def test_sources_of_the_api_are_relative_to_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    save_model(tmp_path / "source", CONFIGS["llama"])
    run = map_sources(create_run(tmp_path, steps=1, model=FINE_TUNING), lambda _: "source")
    assert len(run_local_mesh(run, "mesh", peer_count=1, worker_count=1)) == 1


def test_offline_run_must_compare_the_tokenizer_of_its_base(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"] | {"vocab_size": 300})
    (tmp_path / "text.txt").write_text("The barge left. " * 50)
    run_cli("prepare", tmp_path / "text.txt", "--vocab-size", 260, "--output", tmp_path / "text")
    path = write_run(tmp_path, model=HUB_MODEL, data={"files": ["text/train-*.npy"]})
    arguments = ("reference", path, *REFERENCE_OPTIONS, "--dir", tmp_path / "run")
    file_names = ["config.json", "model.safetensors"]
    environment = write_offline_cache(tmp_path, file_names, absent_names=["adapter_config.json"])
    result = run_cli(*arguments, environment=environment, expected_status=2)
    assert "cannot compare the tokenizer of model.init_from" in result.stderr


def test_working_directory_does_not_replace_a_hub_name(tmp_path, monkeypatch):
    save_model(tmp_path / "source", CONFIGS["llama"])
    save_tokenizer(tmp_path / "source")
    save_model(tmp_path / "work/lab/model", CONFIGS["gpt2"])
    train_tokenizer([], 0).save(str(tmp_path / "work/lab/tokenizer"))
    path = write_run(tmp_path, model=HUB_MODEL, data={"tokenizer": "lab/tokenizer"})
    monkeypatch.chdir(tmp_path / "work")
    with serve_repository(tmp_path / "source", tmp_path / "cache") as environment:
        options = (*REFERENCE_OPTIONS, "--dir", tmp_path / "run")
        run_cli("reference", path, *options, environment=environment)
        run_cli("export", tmp_path / "run", "--output", "model", environment=environment)
    assert find_data(tmp_path / "run")[1].run.model.init_from == f"lab/model@{COMMIT}"
    assert Tokenizer.from_file("model/tokenizer.json").token_to_id("alpha")


def test_sources_of_prepare_are_relative_to_the_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_tokenizer(tmp_path / "source")
    shutil.copy("source/chat_template.jinja", "template")
    messages = [{"role": "user", "content": "alpha"}, {"role": "assistant", "content": "beta"}]
    (tmp_path / "chats.jsonl").write_text(json.dumps({"messages": messages}))
    options = ("--format", "chat", "--tokenizer", "source", "--chat-template", "template")
    options += ("--held-out-fraction", 0, "--output", "chats")
    run_cli("prepare", "chats.jsonl", *options, environment={"HF_HUB_OFFLINE": "1"})
    # A resumed command compares these with its own.
    stored = json.loads((tmp_path / "chats/prepare.json").read_text())["options"]
    assert (stored["tokenizer"], stored["chat_template"]) == ("source", "template")


@pytest.mark.parametrize("is_equal", [False, True])
def test_space_at_the_start_of_a_text_is_compared(is_equal):
    first, second = (train_tokenizer(["The barge left."], 270) for _ in range(2))
    first.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    second.normalizer = normalizers.Prepend(" ")
    if is_equal:
        strip = normalizers.Replace(Regex(r"\A  "), " ")
        second.normalizer = normalizers.Sequence([second.normalizer, strip])
    assert (first.encode(" a").ids == second.encode(" a").ids) == is_equal
    assert (describe_tokenizer_difference(first, second) is None) == is_equal


def test_adapter_that_a_partial_cache_omits_is_refused(tmp_path):
    save_model(tmp_path / "source", CONFIGS["llama"])
    save_tokenizer(tmp_path / "source")
    (tmp_path / "source/adapter_config.json").write_text("{}")
    file_names = ["config.json", "model.safetensors", "tokenizer.json"]
    environment = write_offline_cache(tmp_path, file_names)
    options = (*REFERENCE_OPTIONS, "--dir", tmp_path / "run")
    path = write_run(tmp_path, model=HUB_MODEL)
    result = run_cli("reference", path, *options, environment=environment, expected_status=2)
    assert "to their directory in the cache's snapshots/" in result.stderr
    (snapshot,) = tmp_path.glob("cache/*/snapshots/*")
    path = write_run(tmp_path, model=FINE_TUNING | {"init_from": str(snapshot)})
    run_cli("reference", path, *options, environment=environment)
