# After a restore, going back to 4aa466f6 admitted a revoked credential

- **Found by** an independent tester (a model), as a lead. Real processes of both versions reproduced it.
- **Symptom:** a restored peer refused a credential that was revoked after the backup. Once the mesh ran 4aa466f6 again, it admitted it.
- **Cause:** the [merge with the copies](restored-revocations-admit-credentials.md) was only in memory and in those copies, which that release does not read.
- **Fix:** the peer writes the merge to `revocations.json`. It does so through the disk queue and between requests, so the write cannot undo a command's.
- **Cost:** one write after a restore.
- **Limit:** a backup that 4aa466f6 opens before this version has reached a majority with it has that release's bug. The changelog names the remedy.
- **Test:** `test_rebooted_member_admits_workers_only_with_the_members_copy`.
