# Launch commands inherited some proxy passwords

- **Found by** an independent tester (a model).
- **Symptom:** a proxy URL with "@" in its user name or "/" in its password reached the launch command, and through
  `srun` every node.
- **Cause:** the filter had a pattern of its own, which excluded those characters.
- **Fix:** it applies the rule for corpus URLs. In a proxy variable, any ":" before the last "@" also marks a password.
- **Cost:** a URL with a query string, or an HTTP URL with a user name, now needs `BURSTMESH_PASS_ENVIRONMENT` too.
- **Test:** `test_command_inherits_a_secret_only_on_request`.
