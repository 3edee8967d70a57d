# Commands that shared an output directory overwrote each other

- **Found by:** An independent tester (a model).
- **Symptom:** Two commands with different inputs both succeeded, and one input was lost. Of two equal ones,
  a paused one failed with "No such file". After a failed join, an array adopted the tokenizer of another
  `--vocab-size`.
- **Cause:** A test for absence preceded a replacing rename. The first to finish removed all temporary
  files. An array recorded its options only at its end.
- **Fix:** Token files, the tokenizer and the first state are published by `link`, which is exclusive
  between hosts too, and the loser compares contents. A state replaces another command's only if it
  continues it. A write whose staged file has vanished counts if the target is equal. A tokenizer.json
  without a state is trained again and compared. A lock was rejected: cluster file systems may lack it or
  keep it local, and a paused job would block its replacement.
- **Cost:** One more directory fsync for each file. Without hard links, `RENAME_NOREPLACE` is used.
  A slower equal command can still replace the final state within one system call's window; if it is
  then killed, the corpus reads as unfinished, and resumes.
- **Test:** `test_prepare_output.py`: `test_second_command_may_run_during_any_write`,
  `test_publication_without_hard_links_is_exclusive`, `test_options_of_a_failed_join_are_not_replaced`. `test_prepare_shares.py` again kills jobs that store
  equal chunks.
- **Second fix:** Without both, a command first compares the other staged files of that name with its own, and stops if one differs. Of two commands, at
  least one sees the other's file, staged or published. That needs a directory listing that shows other hosts' files. Refusing such file systems would
  have stopped single commands too. `test_publication_without_hard_links_or_an_exclusive_rename_is_exclusive`.
