"""Outputs of `prepare` as commit 4aa466f6 left them. "greetings" and "long" have wrong tokens.

"skipped" lacks the first, third and last record of its input, which are now accepted.
"""

import itertools
import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.data import prepare_batches
from burstmesh.data.chat_records import RecordError
from burstmesh.data.chat_renderer import ChatRenderer
from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus, prepare_share
from burstmesh.data.prepare_inputs import list_inputs
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import find_prepared_corpora, parse_prepare_state
from burstmesh.data.tokenizer import load_tokenizer
from burstmesh.errors import InputError


@pytest.fixture(autouse=True)
def copy_corpora(tmp_path, monkeypatch):
    shutil.copytree(Path(__file__).with_name("4aa466f6"), tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)


def read_files(name):
    return {path.name: path.read_bytes() for path in Path(name).iterdir()}


def repeat_command(name, *added_inputs, share=None, skips_malformed=False):
    options = parse_prepare_state(Path(name, "prepare.json").read_bytes(), name).options
    arguments = (
        list_files([f"{name.partition('-')[0]}.jsonl", *added_inputs]),
        Path(name),
        replace(options, allow_duplicates=bool(added_inputs)),
    )
    return (
        prepare_share(*arguments, share) if share else prepare_corpus(*arguments, skips_malformed)
    )


def mark_unfinished(name):
    state = json.loads((path := Path(name, "prepare.json")).read_text())
    path.write_text(json.dumps(state | {"is_complete": False, "groups": []}))


@pytest.mark.parametrize("name", ["chats", "short", "long"])
def test_finished_corpus_keeps_its_files(name):
    expected = read_files(name)
    Path(name, "train-000000.npy").unlink()
    repeat_command(name)
    assert read_files(name) == expected
    shutil.copy(f"{name}.jsonl", "added.jsonl")
    assert repeat_command(name, "added.jsonl").version == 6
    Path(name, "train-000000.npy").unlink()
    repeat_command(name, "added.jsonl")
    files = read_files(name)
    assert files["train-000000.npy"] == expected["train-000000.npy"]
    old_ids, added_ids = (
        np.concatenate([np.load(p) for p in sorted(Path(name).glob(pattern), reverse=True)])
        for pattern in ("*-000000.npy", "*-000001.npy")
    )
    assert np.array_equal(added_ids, old_ids)
    # The added input is split by its hash, and the earlier one by position.
    assert (files["train-000001.npy"] == files["train-000000.npy"]) == (name == "chats")


@pytest.mark.parametrize("share", [None, Share(1, 1)])
def test_extended_chats_record_the_stop_ids_of_all_parts(share):
    shutil.copy("chats.jsonl", "added.jsonl")
    state = repeat_command("chats", "added.jsonl", share=share)
    assert [part.stop_id_counts for part in state.parts] == [{30: 2}] * 2
    assert state.chat_format.stop_ids == [30]


@pytest.mark.parametrize("share", [None, Share(1, 1)])
@pytest.mark.parametrize("part_count", [0, 1])
def test_unfinished_text_gets_the_tokens_of_its_release(part_count, share):
    expected = read_files("long")
    mark_unfinished("long")
    state = json.loads((path := Path("long/prepare.json")).read_text())
    path.write_text(json.dumps(state | {"parts": state["parts"][:part_count]}))
    for _ in range(2):
        Path("long/train-000000.npy").unlink()
        assert repeat_command("long", share=share).is_complete
        assert read_files("long") | {"prepare.json": b""} == expected | {"prepare.json": b""}


def test_unfinished_array_gets_the_tokens_of_its_release():
    options = parse_prepare_state(Path("long/prepare.json").read_bytes(), "").options
    Path("array/.parts-0").mkdir(parents=True)
    Path("array/.parts-0", f"v4-{'0' * 32}.npz").touch()
    for output, number in itertools.product(("array", "new"), (1, 2)):
        prepare_share(list_files(["long.jsonl"]), Path(output), options, Share(number, 2))
    array, new, old = (read_files(name)["train-000000.npy"] for name in ("array", "new", "long"))
    assert array == old != new


def read_greeting():
    return Path("greetings.jsonl").read_text().splitlines(keepends=True)[0]


def insert_skipped_records(record_count=1):
    """Insert valid records into the input of "chats", whose state then counts one as skipped."""
    state = json.loads((path := Path("chats/prepare.json")).read_text())
    state["groups"][0]["skipped_record_count"] = 1
    lines = Path("chats.jsonl").read_text().splitlines(keepends=True)
    assert read_greeting() not in lines
    Path("chats.jsonl").write_text("".join([lines[0], read_greeting() * record_count, *lines[1:]]))
    state["groups"][0]["inputs"][0][1] = Path("chats.jsonl").stat().st_size
    path.write_text(json.dumps(state))


@pytest.mark.parametrize("record_count", [1, 2])
def test_finished_chats_that_lack_a_repaired_record_are_refused(record_count):
    insert_skipped_records(record_count)
    Path("chats.jsonl").write_text(Path("chats.jsonl").read_text().replace(": ", ":  "))
    expected = read_files("chats")
    with pytest.raises(InputError, match=r"other input text.*new --output"):
        repeat_command("chats")
    assert read_files("chats") == expected


def test_unfinished_chats_that_lack_an_earlier_record_are_refused(monkeypatch):
    ids = np.load("chats/train-000000.npy").tolist()
    text = "".join(map(load_tokenizer("chats/tokenizer.json").id_to_token, ids))
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", len(text))
    mark_unfinished("chats")
    Path("chats/train.filelist").unlink()
    records, expected = Path("chats.jsonl").read_text().strip() + "\n", read_files("chats")
    Path("chats.jsonl").write_text(read_greeting() + records)
    with pytest.raises(InputError, match=r"other input text.*new --output"):
        repeat_command("chats", skips_malformed=True)
    assert read_files("chats") == expected
    Path("chats.jsonl").write_text(records + read_greeting())
    state = repeat_command("chats", skips_malformed=True)
    assert [sum(part.conversation_counts.values()) for part in state.parts] == [2, 1]


def test_dangling_link_stops_only_an_input_that_version_4_did_not_begin(capsys):
    Path("data/books").mkdir(parents=True)
    shutil.copy("short.jsonl", "data/books/a.jsonl")
    Path("data/latest").symlink_to("absent")
    with pytest.raises(InputError, match="latest: No such file"):
        list_inputs(["data/*/a.jsonl"], Path("short"))
    mark_unfinished("short")
    assert [file.name for file in list_inputs(["data/*/a.jsonl"], Path("short")).files] == [
        "a.jsonl"
    ]
    assert "latest: No such file" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["chats", "short"])
def test_unfinished_corpus_with_unchanged_tokens_resumes(name):
    mark_unfinished(name)
    assert repeat_command(name).is_complete


@pytest.mark.parametrize("is_finished", [True, False])
def test_chats_with_wrong_tokens_are_refused_and_kept(is_finished):
    name = "greetings"
    if not is_finished:
        mark_unfinished(name)
    expected = read_files(name)
    with pytest.raises(InputError, match=r"earlier release that gave it other tokens.*--output"):
        repeat_command(name)
    assert read_files(name) == expected
    assert find_prepared_corpora(list_files([f"{name}/*.npy"]))


@pytest.mark.parametrize("name", ["skipped", "skipped-trained"])
def test_intact_chats_with_a_record_that_version_4_skipped_are_extended(name):
    shutil.copy("skipped.jsonl", "added.jsonl")
    expected = read_files(name)
    del expected["prepare.json"]
    state = repeat_command(name, "added.jsonl", skips_malformed=True)
    assert expected.items() <= read_files(name).items()
    assert [sum(part.conversation_counts.values()) for part in state.parts] == [2, 5]


@pytest.mark.parametrize("name", ["skipped", "skipped-trained"])
def test_chats_with_a_record_that_version_4_skipped_are_extended_and_rebuilt(name):
    shutil.copy("skipped.jsonl", "added.jsonl")
    expected = read_files(name)
    del expected["prepare.json"]
    with pytest.raises(InputError, match=r"line 1: the earlier release .*--skip-malformed"):
        repeat_command(name)
    for added_inputs in ([], ["added.jsonl"], ["added.jsonl"]):
        for path in Path(name).glob("train-*"):
            path.unlink()
        state = repeat_command(name, *added_inputs, skips_malformed=True)
        assert expected.items() <= read_files(name).items()
    assert [sum(part.conversation_counts.values()) for part in state.parts] == [2, 5]
    assert [group.skipped_record_count for group in state.groups] == [3, 0]


def test_unfinished_chats_lack_only_the_skipped_records_of_their_stored_parts(monkeypatch):
    ids = np.load("skipped/train-000000.npy").tolist()
    text = "".join(map(load_tokenizer("skipped/tokenizer.json").id_to_token, ids))
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", len(text))
    mark_unfinished("skipped")
    Path("skipped/train.filelist").unlink()
    for _ in range(2):
        state = repeat_command("skipped", skips_malformed=True)
        assert [sum(part.conversation_counts.values()) for part in state.parts] == [2, 1]
        assert state.groups[0].skipped_record_count == 2


def test_record_whose_tools_version_4_did_not_decode_stays_skipped():
    Path("tools.jinja").write_text(
        "{% for tool in tools %}{{ tool['function']['name'] }}{% endfor %}"
        "{% for m in messages %}{{ m.role }}:{{ m.content }}{{ eos_token }}{% endfor %}"
        "{{ 'assistant:' if add_generation_prompt }}"
    )
    options = parse_prepare_state(Path("chats/prepare.json").read_bytes(), "").options
    renderer = ChatRenderer(replace(options, chat_template="./tools.jinja"))
    tool, record = {"function": {"name": "f"}}, json.loads(read_greeting())
    assert renderer.render_record(record | {"tools": [json.dumps(tool)]})
    renderer.applies_version_4_checks = True
    assert renderer.render_record(record | {"tools": [tool]})
    with pytest.raises(RecordError, match="earlier release"):
        renderer.render_record(record | {"tools": [json.dumps(tool)]})


def test_skipped_record_that_has_been_repaired_is_not_omitted():
    lines = Path("skipped.jsonl").read_text().splitlines(keepends=True)
    lines[2] = lines[1].strip().ljust(len(lines[2]) - 1) + "\n"
    Path("skipped.jsonl").write_text("".join(lines))
    with pytest.raises(InputError, match=r"other input text.*new --output"):
        repeat_command("skipped", skips_malformed=True)


def test_readme_stops_only_an_input_that_version_4_did_not_begin():
    Path("data").mkdir()
    for name in ("a.jsonl", "README.md"):
        shutil.copy("short.jsonl", f"data/{name}")
    with pytest.raises(InputError, match="description of a data set"):
        list_inputs(["data"], Path("short"))
    mark_unfinished("short")
    assert len(list_inputs(["data"], Path("short")).files) == 2
