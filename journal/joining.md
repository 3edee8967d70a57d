# Joining with one token, and `doctor`

## Problem

Setting up 16 labs took 116 commands and 46 file transfers. Now each invited lab runs `join`, `doctor` and `peer`, and the first lab runs
`init`, 15 times `invite`, and `peer`: 62 commands, 15 messages of about 140 characters, and no file.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How a guest passes the peer's port | The secret is an Ed25519 seed. Its self-signed certificate is deterministic, so the inviter and the relays pin that, and store no secret | A secret sent after a handshake without a client certificate: Python's `ssl` has no verification mode for a single connection, so the port would have to make certificates optional for all. A second port: another firewall rule. A whole credential in the token: over 1,000 characters |
| How founders join | The inviter's peer collects certificates before it opens the run. A founder's directory has no `founders.toml` until the list is final, so it cannot start with a partial one | Growing from one member, which lets a restored backup commit alone. A `join` that blocks until the last lab has joined, possibly for days |
| How a token works once, although `join` can be repeated | It is bound to the first certificate, and to a hash of that private key | Deleting it at its use: a lost reply would strand the lab. Comparing only certificates, which are public |
| What `join` does in a running mesh | It adds the inviter's approval, once, and only if that lab has none outstanding | Always approving: a guest could then replace the approval that removes a leaked key, or revive a withdrawn one |
| Where the corpus is | One key replaces the deepest common directory of the run's files | A pattern for each source, which `[data]` already offers |
| How `doctor` tests links before the run | It takes the directory's lock, and makes and answers the real handshakes, so it also finds a differing run | TCP connections alone, which prove nothing about relays, proxies or certificates |

## Result

`benchmarks/firewalled.py --kill --stop --closed-ports 2`: 15 founders joined with tokens, 12 of them from behind NAT. A 17th lab behind NAT joined
in mid-run through an inviter behind NAT, and became a member with the 9th approval. All 17 logs, of 31 to 33 steps, equalled the reference.

Following the docs as a new user found that `credential` and `members list` named only a missing file in a waiting founder's directory.
They now say what fetches it. The first version also let a removed member repeat its `join` until the token expired.

At first any one-member directory without `data/` accepted founders. A backup from between `init` and the first `invite` was thus a complete
lone run, and committed 12 steps by itself. An empty `data/`, linked to a larger disk, also made the inviter train alone. No later command can mark
an earlier backup, so `init --invite` now writes the marker, and such a directory waits for a second founder.

`doctor` estimates a peer's memory as twice its state, from one model size, so it only warns unless the state alone does not fit.
