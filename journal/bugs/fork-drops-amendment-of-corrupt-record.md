# `fork` omitted the amendment of a corrupt last record

- **Found by** an independent tester (a model).
- **Symptom:** one bit flipped in a member's last record, which had committed an amendment. A fork from an earlier step named no damage,
  and trained that step with the earlier learning rate.
- **Cause:** `fork` approved the list of the shortened log. It is the rescue for such a log, so it had no check for a lost end.
- **Fix:** the fork has the log's list, and `fork` warns of a lost end. It approves no list if the lab's vote for a later step has another one.
  With a lost end and no vote after the last step known to be committed, an unwithdrawn approval of another list, or corrupt approvals,
  have the same effect. The first step then waits for `amend`, or for a majority of other labs.
- **Rejected:** a refusal, which blocks the rescue; and approving no list after every lost end, which adds a command to runs without amendments.
- **Limits:** an intact, older backup shows no lost end.
- **Open:** a directory that has neither the vote nor an unwithdrawn approval only gets the warning:
  `test_fork_repeats_an_amendment_whose_record_vote_and_approval_are_lost` is expected to fail.
- **Failed attempt:** counting withdrawn approvals made the fork wait that a lone member's error advises
  (`test_member_without_a_record_names_a_fork_that_works`).
- **Cost:** `fork` reads the log once more for each peer. A lab whose peer stopped or stalled between its vote for a changed list and
  the commit must run `amend` on its fork even with an intact log, since that directory looks like one with a truncated record.
- **Tests:** the `test_fork_*` in `tests/peer/test_damaged_log_amendments.py`.

An independent tester (a model) found three defects in the first fix, af90246b. The rule above corrects them.

## `fork` applied an amendment that the parent never committed

- **Symptom:** only one lab had voted for an amendment, which was then withdrawn. After a bit flipped in its log, its fork trained with it.
- **Cause:** with a lost end, `fork` approved the vote's list, although a vote is no commit.
- **Test:** `test_fork_approves_no_list_if_a_later_vote_has_another[0]`. It replaces a test that expected that approval, and compares the same checksum.

## `fork` omitted the amendment of a truncated record without a warning

- **Symptom:** the log lost its last 40 bytes, and the fork trained that step with the earlier learning rate.
- **Cause:** a short last entry counts as an unfinished append, and `fork` used the vote only with a known defect.
- **Test:** `test_fork_approves_no_list_if_a_later_vote_has_another[40]`.

## One lab's proposal made the forks of live backups wait

- **Symptom:** with a proposal that nobody had joined, no fork of a backup whose votes were newer than its log approved a list.
- **Cause:** any approval counted, although a later vote showed that no lost step had committed it.
- **Test:** `test_fork_ignores_an_approval_that_a_later_vote_lacks`.

A further independent tester (a model) found three defects in that rule. Commit 86621c8c omitted the amendment silently in all three.

## A losing vote hid the approvals

- **Symptom:** a lab's vote for step 6 lost, and it fetched the chosen record, which had an amendment. After a bit flipped in that record, its fork omitted the amendment.
- **Cause:** a catch-up does not rewrite the vote, which therefore seemed to be later than every committed step.
- **Fix:** after a corrupt tail, the approvals always count.
- **Test:** `test_fork_heeds_the_approvals_if_its_vote_for_the_corrupt_step_has_lost`.

## The fork that a lone member's error advises waited

- **Cause:** its vote counted as uncertain, although it is a commit.
- **Fix:** a lone member's fork has and approves the vote's list.
- **Test:** `test_fork_of_a_lone_member_takes_the_list_of_its_vote`.

## New labs approve the list of a fork that waits

- **Symptom:** two new labs ran `init` with the fork's `run.toml`, formed a majority, and trained without the amendment.
- **Cause:** a founder's `init` approved the list in `run.toml`, and no file showed that it was uncertain. The same held for the fork of a lagging lab.
- **Fix:** a fork that approves no list begins its `run.toml` with the comment `# unconfirmed-amendments`. `init --founders` then approves
  no list, says so, and keeps the comment in its copy. A successful `amend` removes it; `amend --approve` does not, since the file's list stays unchecked.
- **Cost:** a new lab with such a file runs `amend` or `amend --approve` if the first step needs it, even if the list was corrected by editing alone.
  `amend` replaces a `run.toml` that has the comment, and keeps its mode and owner. If it cannot keep them, it warns and leaves the comment.
- **Corrected:** the first version made a private `run.toml` readable for every user. The tests are in `tests/cli/test_unconfirmed_mark.py`.
- **Limits:** an earlier release's `init` ignores the comment, as does one that reads the file from a pipe. `local` approves the file that it is given, like `amend`.
- **Open:** `test_new_lab_approves_no_unconfirmed_list_from_a_pipe` is expected to fail.
- **Tests:** `test_new_lab_approves_no_list_for_a_fork_that_waits`, `test_only_a_successful_amend_removes_the_unconfirmed_mark`,
  `test_init_approves_no_list_from_the_fork_of_a_lagging_lab`.

A last independent tester (a model) found two more.

## A pending approval made a lone member's fork wait

- **Cause:** the rule for a corrupt tail also applied to a lone member, whose vote cannot have lost.
- **Fix:** it applies only with other members.
- **Test:** `test_fork_of_a_lone_member_with_a_corrupt_tail_ignores_a_pending_approval`.

## One start of the peer hid the corrupt tail

- **Symptom:** a lab had only fetched the amendment's step, whose record was then corrupted. After one start without a majority, its fork omitted the amendment silently.
- **Cause:** the start truncates the log, and no vote shows that step as committed.
- **Rejected:** waiting whenever a majority has approved another list, which would also delay the ordinary fork of a stopped or diverged run.
- **Fix:** before a member of several truncates a corrupt tail, it syncs the empty file `dropped-record-K`. While the log ends below step K,
  `fork` applies the rule for a corrupt tail. No other command reads that file, so none refuses more than before.
- **Cost:** one empty file and its sync at such a start. Earlier releases ignore it, and the format version stays.
- **Limits:** K is the first dropped step, since a corrupt tail does not show its last. A lab that has fetched K again, but not a later
  dropped step, looks like any lagging lab. So does one whose fetched record was truncated instead of corrupted.
- **Open:** after such a truncation, the fork approves a list without the amendment and does not warn:
  `test_fork_approves_no_list_without_the_amendment_of_a_fetched_truncated_record` is expected to fail.
- **Tests:** `test_fork_approves_no_list_after_a_start_has_dropped_a_fetched_corrupt_record`, `test_fork_ignores_a_dropped_record_that_is_logged_again`.
