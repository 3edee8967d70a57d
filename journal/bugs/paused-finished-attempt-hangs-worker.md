# A worker hung after an attempt was paused in its last chunk

- **Found by** an independent tester (a model).
- **Symptom.** Without any fault, a worker's next attempt stayed "at 0%, waiting" until the peer ended the worker as stuck, after 40 s or more.
- **Cause.** The job waited for a thread also after its last sum, but the peer gives a finished attempt none. Its cancellation then woke only the latest job, which was queued behind it.
- **Fix.** A job never pauses after its last sum, and notifications go to the job that is running.
- **Cost.** None.
- **Test.** `tests/worker/test_compute_thread.py`.
