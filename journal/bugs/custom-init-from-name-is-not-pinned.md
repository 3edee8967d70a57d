# A custom model's `init_from` on Hugging Face was not pinned

- **Found by** an independent tester (a model).
- **Symptom.** After a new commit, `reference PEER_DIR` printed other checksums with status 0.
- **Cause.** The loader pinned a name only while it read a shape, which a custom model lacks.
- **Fix.** A new run pins it by the commit of its weights file. A stored run keeps its source.
- **Cost.** `init` and `plan` download that file.
- **Test.** `test_custom_base_model_is_pinned`.
