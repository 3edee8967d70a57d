# A lab's prepare.json changed committed steps

**Symptom.** With `document_masking`, three peers committed steps of which 8 to 10 of 10 differed from `reference`. One lab had the right
token files beside the `prepare.json` of a corpus with another `--eos-token`. `burstmesh manifest` said that all files match.

**Cause.** Each lab read the separator from the files beside its tokens, at every start. No digest covered it.

| Option | Verdict |
|---|---|
| `init` writes `separator_token_id` into the run config | Sources may have different separators, and `reference` and `amend` would each need the same logic |
| Add the ids to the identity's fields | Misses sources that amendments add, and every lab would need `prepare.json` |
| Store the id in the manifest's file entry, under its digest | Chosen. Added sources have manifests too, and the lab above now computes correct steps |

The founder could still make a manifest from a foreign `prepare.json`, and all labs would agree on a wrong separator. So that file counts
only if it has the hash of its directory's smallest token file. Hashing every file would double the scan's reads.

The other inputs of a row were checked: loss masks and conversation indices are manifest entries, and a chat file differs from a
plain one in the digest by its index entry. Manifests of runs without `document_masking` keep their digests.
