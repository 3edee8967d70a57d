"""A renamed test must not leave `make test` unnoticed."""

from tests.conftest import SELECTION, TESTS_DIRECTORY


def test_selected_files_and_functions_exist():
    for prefix in SELECTION["quick"]:
        path, _, name = prefix.partition("[")[0].partition("::")
        assert (TESTS_DIRECTORY / path).exists(), prefix
        assert not name or f"def {name}(" in (TESTS_DIRECTORY / path).read_text(), prefix
