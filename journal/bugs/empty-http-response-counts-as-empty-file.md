# An empty HTTP response counted as an empty input

- **Found by** an independent tester (a model).
- **Symptom.** A status of 202, or a HEAD response with a length of 0, silently omitted that file from a corpus or a manifest.
- **Cause.** fsspec takes the size from any successful response, and a file of 0 bytes is never read.
- **Fix.** A size of 0 needs a GET response with status 200, whose length counts.
- **Cost.** One more request for each empty file.
- **Test.** `test_response_without_the_file_is_no_empty_file`, and `test_size_of_zero_is_confirmed_by_a_get_request`.
