# The peer's machine confirmed itself although the pool had a remote host

- **Found by** independent testers (models). One run of a fuzzer showed it, and its cause was confirmed from the timelines of two further ones.
- **Symptom.** With a fault in the local workers and the verifier, a wrong step committed at `audit_fraction = 1`, once with 42,000 times the true loss.
- **Cause.** The verifier or a sibling worker repeated a local task whenever no remote worker was eligible at that instant:
  - The remote workers were starting or restarting. In the fuzzer's runs, their pilots had connected 3 s earlier.
  - The only remote host was suspect, as after a canary that the faulty peer had miscomputed.
  - The remote host had computed an earlier attempt at that task, or the local worker had ended before that host's worker began.
- **Fix.** Such an audit waits for up to 30 s after the last remote worker has left, or after the first pilot has connected. A suspect host
  is preferred to the peer's machine. After a retry, the verifier checks the task first, and the remote host then repeats it.
- **Limit.** A host that has not connected yet, or is away for longer, is no host of the pool. [A local pilot](local-pilot-ends-wait-for-remote-pilot.md) can end the wait at the start.
- **Cost.** In a pool with local workers, a required audit waits up to 30 s after the last remote worker has left for good. A local retry of the only remote
  host's task is repeated twice. Samples do not wait.
- **Test.** `test_the_peers_machine_does_not_confirm_itself_while_remote_workers_restart` and the five after it, in `tests/pool/test_faulty_peer_machine.py`.
