# A peer without `data/` needed the dropped first files

- **Found by** an independent tester (a model).
- **Symptom:** a lab that had learned an amendment from the log lost `data/`, and its start was refused with "no file
  matches".
- **Cause:** the start looked for the amendment only in `run.toml`, the log and the lab's own approval.
- **Fix:** it reads every lab's approval in the ledger, each of which has the whole list. Starting without any check was
  rejected, since a mistyped path would then give a lab that silently only votes.
- **Cost:** none measured.
- **Test:** `test_lab_without_the_amendment_in_its_config_needs_no_dropped_files`.
