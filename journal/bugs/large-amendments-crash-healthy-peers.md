# Large amendments crashed healthy peers

- **Found by** an independent tester (a model).
- **Symptom:** a lagging peer's request for records, or a peer that lacked several approvals, ended every peer that
  answered.
- **Cause:** both replies were bounded by count, while each record and approval holds the whole list. The sender raises
  above 16 MiB.
- **Fix:** both are bounded by bytes, and `amend` and `init` refuse a list above 4 MiB.
- **Cost:** a long list of files must become a pattern. Large approvals travel one message a second.
- **Test:** tests/mesh/test_message_sizes.py.
