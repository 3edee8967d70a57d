# A hole of zeros that covered no whole block was trained on

- **Found by** a model; it was a known issue.
- **Symptom.** A new run accepted a token file with 20,000 unwritten tokens.
- **Cause.** The check knew only the hashes of whole blocks, and the file's end.
- **Fix.** The manifest's scan records each file's longest run of zeros, outside the digest. A run that is too long for padding is refused. A prepared
  file with a shorter one, from a sector on, is compared with its hash in `prepare.json`. No other file is read again.
- **Second fix.** A lost write leaves whole pages. So a file's longest run is refused if it begins and ends at multiples of 4 KiB, and the 2²⁰ tokens on either side
  have at most four runs of 16 zeros, all aligned like it.
- **Still open.** Any other hole of up to 8,192 tokens, or the context length, in a file without a recorded hash. A file with a hole and one whose writer
  padded that row with id 0 have the same bytes, and padding is ordinary. Likewise, a mask with a hole in one conversation equals that of an answer with the weight 0. A manifest of an earlier release has no runs, and gets the earlier check.
- **Cost.** The scan probes every 64th token. That took 5% of the CPU time of hashing a segment.
  A scan that is unfinished at the upgrade starts again. A file with an aligned run has 2²¹ tokens read again.
- **Test.** `test_hole_of_zeros_that_covers_no_whole_block_is_refused`, `test_hole_of_one_sector_in_a_prepared_file_is_refused`,
  `test_hole_of_whole_pages_is_refused_unless_the_file_has_padding`, `test_rows_whose_padding_fills_whole_pages_are_accepted`.
  `test_short_hole_of_zeros_in_a_file_without_a_recorded_hash_is_refused` is expected to fail.
