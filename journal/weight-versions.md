# Weight versions and the gradient delay

Cores idle from a pool's last sum until the next weights. With `optimizer.gradient_delay = 1`, step k + 1 uses weights that
step k - 1 has produced, so it need not wait. docs/internals/numerics.md has the rule.

## What a state stores

| Option | Bytes a parameter | Verdict |
|---|---|---|
| Always a queue, of one version without a delay | +2 or +4 | Synchronous runs would pay 0.7 GB at 355M for what the master weights give anyway, or need a checksum that omits it |
| W(k - 1) and W(k - 2), from which both versions follow | +8 | Twice the memory, and every publication encodes again |
| Two encoded versions, only with a delay | +4.03 | Chosen |

A version's buffers are immutable. The commit adopts those of the preview, so it encodes nothing, and publishing one needs no
pass over the state. A wrong preview changes the checksum, which the other voters compare.

The prediction is `new + (new - old)`, so no optimizer has to yield its update. It includes the weight decay.

## The snapshot

Released readers find the header directly after the arrays. Versions inside each chunk, or before the header, would make its offset
depend on the delay, and a reader would have to probe for it: a wrong probe reads a random length of up to 4 GB. So the versions follow
the header, at a fixed offset. They are further chunk indices, and downloads, scrubbing and repairs needed no new logic.

## The resolution

The first plan put it into the state's quantum rule. An amendment would then first change the gradient one or two steps after its
`from_step`. Workers already shift the exponents after a change of the batch size, so the resolution is one more term of that shift.
It applies exactly from `from_step`, and must be a power of two.

## Memory

The peak resident memory of a lone 355M peer over 6 steps of 2 sequences, with int8. It evaluates every step twice, and its gradients
have 510 to 800 MiB. No peer of a larger mesh was measured.

| Optimizer | GB |
|---|---|
| AdamW | 7.4 |
| AdamW with the delay, before steps overlapped | 8.8 |
| Muon with the delay and overlapping steps | 10.7 |
