# An abandoned change of members ended the healthy majority

- **Found by** an independent tester (a model).
- **Symptom:** one lab restored [an abandoned history](abandoned-history-ends-healthy-majority.md) that had a change of members. The two healthy peers exited with status 2.
- **Cause:** a peer served every contradicting member that lacked its last change of members. Only a former lone member needs that reply.
- **Fix:** a heartbeat says whether its sender's list has one member, and only such a sender is served.
- **Cost:** one byte in each heartbeat.
- **Test:** `test_abandoned_change_of_members_ends_no_peer_of_the_majority`.
