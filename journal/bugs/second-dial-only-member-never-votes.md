# Changes of members that stopped the run were accepted

**Found by** independent testers, which were models.

**Symptoms.**

- `members add` without `--address` admitted a second member that only dials. It never recovered, and one reboot stalled the mesh.
- The address `[::ffff:127.0..1]:7000` committed, and every peer then exited with `UnicodeError` at each start.
- A lone member replaced its key. The new key could not fetch the run from a former member of its own name.

**Cause.** `init` had checks that a change of members lacked, and nothing checked the rest. The resolver's `UnicodeError` is no
`OSError`.

**Fix.** `check_new_members` runs before any approval is saved. It does not refuse what the present list already has, so stored
runs open and can be repaired. A committed malformed address is only unreachable. A lone member's new key is refused with the
procedure that works: add it under another name, then remove the old member.

**Rejected.** Fetching from the former key would make the new peer trust the key that is being revoked.

**Cost.** None.

**Tests.** `tests/config/test_new_members.py`.
