# Held-out loss for each source

One mean hides a source that gets worse while the others improve.

| Option | Verdict |
|---|---|
| Divide `evaluation.files` by pattern | Each lab has its own patterns, so results would depend on `peer.toml` |
| `held_out_files` in each of `data.sources` | Cannot evaluate a set that is not trained on, and ties it to changes of the mixture |
| `evaluation.sources` | Chosen |

The loss chunk has 64 values and used two, so each source sums into its own value at no cost in traffic.

| Where the losses go | Verdict |
|---|---|
| A new field of the record | Changes the hash of every stored record |
| Only `metrics.jsonl` | Lacks the steps for which a peer was down, and a reference run has none |
| The record's held-out field, as a map by name | Chosen. Runs without sources encode it as before, and an abbreviated record keeps the names |
