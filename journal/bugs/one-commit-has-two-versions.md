# One commit had two versions, so an upgrade found no majority

- **Found by** an independent tester (a model).
- **Symptom:** a lab that installed from its updated checkout got another version than one with a new checkout.
- **Cause:** setuptools packed deleted modules that remained in `build/`, and the version hashes every installed source file.
- **Fix:** `setup.py` removes the earlier copy of the package before it builds.
- **Cost:** a repeated build compiles the kernels again.
- **Test:** `test_build_omits_a_module_of_an_earlier_build`.
