# A pattern omitted the S3 object `w/x` beside the prefix `w/x/`

- **Found by:** An independent tester (a model), as a lead. It was confirmed with s3fs against moto.
- **Symptom:** `w/*` and `w/**` lacked the object, without a message.
- **Cause:** Listings were keyed by name, so the directory replaced the object, also within fsspec's `find`.
- **Fix:** A directory's key ends with a slash, and the directories of a tree are derived from its files. An
  object of 0 bytes stays omitted, since some tools mark a directory so. Stored runs and corpora keep their listing.
- **Cost:** None.
- **Test:** `test_remote_backends.py`: `test_object_with_the_name_of_a_directory_is_listed_unless_it_is_empty`.
