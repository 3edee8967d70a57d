# One unreadable block cut off the rest of the log

- **Found by** independent testers (models).
- **Symptom:** on btrfs, one flipped bit in the log's second block cost a lone member 98 of 110 records and 14 committed
  steps.
- **Cause:** Linux returns a short count before a bad block. The scan took it for the end of the file, and the start
  truncated the log there.
- **Fix:** `storage/reads.py` continues short reads and repeats failed ones. The scan skips unreadable pages. A start
  copies the intact entries to a new file and keeps the original as `unreadable-log-N`; later starts take from it
  whatever has become readable and chains. Archiving stops at an entry that is unreadable at present.
- **Cost:** a file's first lasting error takes 3 s. A lone member whose log has a bad page does not archive until it
  restarts.
- **Test:** `tests/storage/test_read_errors.py`; the simulator's `read_errors` and `unreadable_pages`.
