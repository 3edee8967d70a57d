# Peers and workers executed modules in the working directory

- **Found by** an independent tester (a model).
- **Symptom:** a user's `tokenize.py` ran inside every child process, and no worker started.
- **Cause:** `python -m` puts the working directory on the module path.
- **Fix:** every interpreter that burstmesh starts gets `-P`. `PYTHONSAFEPATH` would also have changed users' launch
  commands.
- **Cost:** none.
- **Test:** `test_module_in_the_working_directory_is_not_executed`.
- **The first attempt failed:** `-P` alone broke an API script whose custom model lay beside it. A local mesh now passes
  the script's directory on (`test_script_trains_the_custom_model_beside_it`).
