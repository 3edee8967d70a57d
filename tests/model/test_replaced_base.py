"""A directory without steps may get another base model, which must fit the corpus."""

import pytest
from msgspec.structs import replace

from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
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
