# A `.gz` file with `Content-Encoding: gzip` was refused

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** `prepare` exited with "the server reports no size" if the server labeled a stored `.gz` file with that header.
- **Cause:** fsspec omits the size of an encoded response, and aiohttp would decompress each range.
- **Fix:** for a name that ends in `.gz`, `.zst` or `.zstd`, in any case, a range request gives the size, and responses are not decoded.
  An encoded file of another name is still refused, since nothing would decompress it.
- **Cost:** one more request for each such file's metadata.
- **Test:** `test_gzip_file_with_a_content_encoding_yields_its_stored_bytes`, `test_other_suffix_with_a_content_encoding_yields_its_stored_bytes`.
