# A wrong entry of `data.sources` in peer.toml gave a traceback

- **Found by:** An independent tester (a model).
- **Symptom:** A KeyError instead of a message.
- **Cause:** msgspec writes `[...]` for a dictionary's key, which the error's path did not expect.
- **Fix:** The message names the table and shows its value.
- **Cost:** None.
- **Test:** `tests/config/test_locations.py`: `test_invalid_entry_of_sources_is_described`.
