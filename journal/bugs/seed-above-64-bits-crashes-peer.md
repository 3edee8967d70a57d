# A seed above 64 bits crashed the peer

- **Found by** an independent tester (a model).
- **Symptom:** `init` accepted it, and the peer ended with OverflowError. So did `warmup_steps`.
- **Cause:** MessagePack has no larger integers, and these two keys had no upper bound.
- **Fix:** the loader refuses them.
- **Cost:** none.
- **Test:** `test_integer_that_no_message_can_hold_is_refused`.
