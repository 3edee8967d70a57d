# Spill files exceeded the planned disk space

- **Found by** an independent tester (a model).
- **Symptom:** a peak of 366 MiB where `plan` gave 292. One of three peers, with 4 layers of width 384 and 32,768 tokens, took 695 MiB for 539.
- **Cause:** the estimate was the usual content. Files are reserved in slabs of 64 MiB, and the first steps' sums are larger.
- **Fix:** the disk estimates of `plan` and `doctor` add the sums once more, and two slabs. A start requires as much space as before.
- **Cost:** `doctor` reports a disk without that margin as an error.
- **Test:** `test_planned_disk_space_holds_the_first_spill_file`.
