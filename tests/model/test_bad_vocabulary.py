"""A base's unusable vocab.json or merges.txt is an input error for a prepared corpus."""

import json

import pytest

from burstmesh.errors import InputError
from tests.model.test_export import FINE_TUNING
from tests.model.test_replaced_base import create_lone_peer
from tests.model.test_tokenizer_variants import prepare_source, save_base


@pytest.mark.parametrize("invalid_id", ["0", None, -1, "long_merge"])
def test_unusable_vocabulary_of_the_base_raises_input_error(tmp_path, invalid_id):
    save_base(tmp_path)
    data = {"files": prepare_source(tmp_path, "web")["files"]}
    tokenizer_path = tmp_path / "source/tokenizer.json"
    vocabulary = json.loads(tokenizer_path.read_text())["model"]["vocab"]
    tokenizer_path.unlink()
    if invalid_id == "long_merge":
        longest_token = max(vocabulary, key=len)
        tokenizer_path.with_name("merges.txt").write_text(f"{longest_token} {longest_token}\n")
        expected_message = "merges.txt does not fit"
    else:
        vocabulary["a"], expected_message = invalid_id, "vocab.json gives 'a' the id"
    tokenizer_path.with_name("vocab.json").write_text(json.dumps(vocabulary))
    with pytest.raises(InputError, match=expected_message):
        create_lone_peer(tmp_path, model=FINE_TUNING, data=data)
