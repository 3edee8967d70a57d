# Oversized requests to the metrics port crippled a peer

- **Found by** an independent tester (a model).
- **Symptom:** 16 requests of 1.2 MB, without a credential, nearly stopped its commits, and SIGTERM did not end it.
- **Cause:** the standard header parser is quadratic for some headers, and shares the peer's GIL.
- **Fix:** headers above 16 KiB get status 431 before they are parsed.
- **Cost:** none.
- **Test:** `test_size_of_a_metrics_request_is_limited`.
