# A restored `revocations.json` admitted revoked credentials

- **Found by** a model that read the code. It was documented, with the advice to repeat `--revoke-all`.
- **Symptom:** after a restore, the holder of a revoked credential could read the weights and submit gradients again.
- **Cause:** that file was the only record of a revocation.
- **Fix:** the revocations in effect are the merge of the file, a copy in `/dev/shm`, and a copy in the approval ledger, under a second key of
  `hosts`. Digests are united. A replaced generation is recorded, as an entry that earlier releases take for a digest, so the file keeps its version.
  If neither generation has replaced the other, the file's stays if its time is later, and otherwise both end. Until a peer has merged the
  members' copy once since the machine's boot, it answers no worker whose credential it has not issued in this process.

| Rejected, on paper | Why |
|---|---|
| The later generation wins, by its time alone | A clock that was ahead undoes a `--revoke-all` after a restore |
| Refuse the waiting workers, or withhold only their `Setup` | A pilot counts both as its workers' failures |
| Wait for a majority after every start | A mere restart would cost pilots their timeout |

- **Cost:** at a first start, and after a reboot or a move, pilots find the peer unreachable until it reaches a majority, plus up to about a second, its polling interval. The ledger holds
  each lab's list. With all fixes together and both other members up, a moved peer's pilot completed a step
  [14.3 s after their start instead of 13.5](../cost-of-correctness-fixes.md#commands-and-starts). At a first start, that was 4.3 s instead of 4.1.
- **Open:** a revocation that no other member holds is lost by a restore together with a reboot or a move: that of a lone member, or one made while
  the peer reached no majority. No copy exists then.
- **Why no peer can fix that:** a stopped lone member's directory is copied. In history 1 the copy is a move, and starts on a new machine. In history 2
  the original runs on, revokes a credential and is lost, and the copy then starts on that machine. Every file, `/dev/shm` and the pilot's
  handshake are equal. The first is ordinary use, and must admit the pilot; the second must refuse it. A disk that is rolled back during a reboot
  equals a plain reboot in the same way, inodes and file times included.
- **Test:** `tests/peer/test_restored_revocations.py`, with a strict xfail for the open case, and `tests/peer/test_random_access.py`.
