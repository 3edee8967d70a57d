# A restarted peer admitted its previous process's launches, and refused its own

- **Found by** an independent tester (a model).
- **Symptom.** Jobs that were queued when the peer was killed started first and were admitted. The new jobs were refused as stale, and each exit disconnected a healthy worker.
- **Cause.** Every peer process numbered its launches, and its verifiers, from 1.
- **Fix.** Their ids contain ten hexadecimal digits of the session id.
- **Cost.** `{worker_id}` is 11 characters longer.
- **Test.** `test_a_queued_launch_of_the_previous_session_displaces_no_current_one`.
