# A partial TLS write would have dropped bytes

- **Found by** a model that read the code. It never showed: no tested Python enables partial writes.
- **Symptom.** With a shortened `SSL_write`, the rest of a frame was lost.
- **Cause.** Any positive count was taken for all of the data. The `SSL *` was also read from CPython's private object in any future version.
- **Fix.** Writes continue after a partial count. The pointer is used up to Python 3.14. A round trip through it was checked by a separate script on 3.11.7, 3.12.15, 3.13.16 and 3.14.8.
- **Cost.** A later Python releases the GIL for each TLS record, until it has been tested. Beside busy job threads, [a rig](../gil-convoy.md#sending) sent 52 to 82 MB/s with such releases,
  and 121 to 129 without. From the diff, not timed: a tested Python compares one count for each write.
- **Test.** `test_a_partial_write_of_openssl_loses_no_byte`, `test_an_untested_python_is_not_read_through_a_pointer`.
