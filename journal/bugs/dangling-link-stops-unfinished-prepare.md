# A dangling link stopped an unfinished `prepare` of 4aa466f6

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](pattern-omits-directory-behind-dangling-link.md).
- **Symptom.** The command was refused for a link that had existed when it began.
- **Cause.** Only inputs that versions up to 3 began were exempt from the check.
- **Fix.** For an input that version 4 began, the link draws a warning. The other checks of the listing remain.
- **Cost.** As in 4aa466f6, such an input also resumes if the link lost its target later.
- **Test.** `test_dangling_link_stops_only_an_input_that_version_4_did_not_begin`.
