# A remote mask that the server forbids counted as absent

- **Found by** an independent tester (a model).
- **Symptom.** A web server could not read a `.ds.loss`, and answered 403. The run trained on the masked tokens, without a message.
- **Cause.** Object stores answer 403 for an absent key, so that status counted as absence on every server.
- **Fix.** For an optional file beside a token file, [other than JSON](forbidden-prepare-json-breaks-export.md), 403 means absence only if an absent name gets 403 too, and the token file does not. On a server
  that forbids absent names, no response tells a forbidden file from an absent one.
- **Second fix.** On any server, a new source refuses a forbidden mask if another of its files in that directory has a readable one.
- **Cost.** Two more requests for each optional file that gets 403. On a server that forbids absent names, one directory's files with and without masks need separate sources.
- **Test.** `test_forbidden_mask_is_an_error`, `test_forbidden_mask_beside_a_readable_one_is_an_error`, and `test_server_that_forbids_every_absent_name_has_no_mask` for the other kind of server.
- **Still open.** The server of that last test sends the same responses as one on which all masks are forbidden, and datatrove's metadata does not state that a mask
  exists. So the only fix refuses every `.ds` corpus without masks in a bucket that may not be listed, which is ordinary.
  `test_forbidden_mask_is_an_error_on_a_server_that_forbids_absent_names` is expected to fail.
