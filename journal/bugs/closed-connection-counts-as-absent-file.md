# A connection that closed without a response counted as an absent file

- **Found by** an independent tester (a model).
- **Symptom:** during such an outage a run started on a corpus of another tokenizer, an export lacked its stop token, and
  `prepare` failed without a retry.
- **Cause:** fsspec wraps every failure in `FileNotFoundError`. Only a cause of type `OSError` counted as a failure, and
  aiohttp's `ServerDisconnectedError` is none.
- **Fix:** every error of aiohttp without a status is a failure, and the request is repeated.
- **Cost:** none.
- **Test:** `test_connection_without_a_response_is_no_evidence_of_absence`.
