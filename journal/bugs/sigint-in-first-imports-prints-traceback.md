# SIGINT during a command's first imports printed a traceback

- **Found by** an independent tester (a model).
- **Symptom:** a traceback that ended in `KeyboardInterrupt`.
- **Cause:** the entry point imported Typer and the command before any handler existed.
- **Fix:** it first installs a handler that exits with status 130.
- **Limits:** Python installs its own handler before it runs `site` and the console script. In 125 starts on a loaded machine, signals after 14 to 36 ms still gave a traceback, and no later one did.
- **Cost:** none.
- **Test:** `test_sigint_during_the_imports_prints_no_traceback`.
