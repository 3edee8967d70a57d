# Restarts of a slow remote host delay every audited step (open)

- **Found by** an independent tester (a model), as a lead. The pool simulator shows it; it was not tried with real processes.
- **Symptom.** A pool has local workers, and its only remote worker never lives as long as an audit's timeout. Each step with a required audit then takes about 30 s longer.
- **Cause.** Each exit of a remote worker renews the pool's restart deadline. Each new audit adopts it once, so one audit waits for restarts for at most 30 s.
  Within that time, each exit resets the audit's own timeout, which therefore never expires. The next step's audit begins again. Overdue samples do not wait for a restart.
- **Versions.** 86621c8c has it. 4aa466f6 has no such wait: there [the peer's machine confirmed itself](peer-machine-confirms-itself-while-hosts-start.md) during a restart.
- **No fix was built.** A new worker begins the audit again, and needs the whole timeout. Keeping the old timeout, or renewing the deadline only after a finished task,
  would let the peer's machine confirm itself beside a healthy host whose worker was killed at the wrong moment.
- **Remedy.** Stop that pilot, give its workers longer lifetimes, or use the default `audit_fraction`.
- **Test.** `test_restarts_of_a_host_that_finishes_no_audit_do_not_delay_every_step` is expected to fail.

## Measurements

The pool simulator with that test's settings, one seed: `audit_fraction = 1`, one shard of 1 s, and 6 steps. Each cell has the shortest and longest step in simulated seconds.
A worker's lifetime begins when it is ready.

| Remote host, lifetime of its workers | 4aa466f6 | 86621c8c and now |
|---|---|---|
| 12 times slower, unlimited | 5.3 to 5.4 | 5.2 to 5.4 |
| 12 times slower, 10 s | 1.1 to 5.4 | 5.2 to 13.3 |
| 12 times slower, 3 s | 1.3 to 4.2 | 22.7 to 38.1 |
| Normal speed, 3 s | 1.1 to 2.1 | 1.1 to 3.7 |
