# Damaged archives passed, and valid ones were refused

- **Found by:** An independent tester (a model).
- **Symptom:** `prepare` succeeded without the later streams of an `.xz` or `.bz2` file whose second stream
  began with damage or padding, without a `.gz` or `.zst` file of 0 bytes, and with changed text from a
  Parquet page whose checksum was wrong. It refused `zstd --long=28` and above, `.parquet.zst`, and Spanish
  text with "ustar " at byte 257.
- **Cause:** `bz2.open` and `lzma.open` take an error at the start of a later stream for trailing data. No
  reader required one stream. pyarrow verifies page checksums only on request, and its Zstandard stream has
  a fixed window limit and no seek. The tar signature was too short.
- **Fix:** `data/compression.py` drives the libraries' decompressor objects, and accepts only complete
  streams and xz padding. An archive of 0 bytes is refused, page checksums are verified, and the tar
  signature is exact.
- **Cost:** Trailing bytes after a `.bz2` or `.xz` stream are now refused. A Zstandard window takes up to 2
  GiB of memory. Job arrays that are unfinished at the upgrade tokenize again.
- **Also:** `gzip.open` skipped members that were overwritten with zeros, so gzip uses the same reader, and a
  `.gz` file with zero padding is refused. In `.xz`, zeros in place of whole streams are valid padding (section
  2.2 of its specification), and the first fix omitted their text. Now 32 zero bytes, the size of an empty stream, are
  refused. xz 5.4, pixz 1.0.7, 7-Zip and GNU tar into a pipe wrote no padding. A file that a tape has padded must be
  decompressed first.
- **Test:** `test_damaged_inputs.py`.
