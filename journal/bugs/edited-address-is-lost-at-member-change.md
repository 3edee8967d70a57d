# An edited address was lost at the next change of members

**Found by** independent testers, which were models.

**Symptom.** An address that was edited in a running peer's `members.toml` vanished when another member was removed.

**Cause.** The peer rewrote the file from the copy that it had read at its start.

**Fix.** The write reads the file again, and keeps its addresses unless the change commits others. If the file is invalid at that
moment, the addresses in memory are used.

**Cost.** None.

**Test.** `test_address_edited_while_the_peer_runs_outlasts_a_change_of_members`.
