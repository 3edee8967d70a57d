# A restored directory that the kernel has not written

## Problem

A peer's directory was restored with `cp -a`, the peer started and committed, and the power was cut. `revocations.json`,
`hosts.json`, `creation-id` and `tokenizers.digest` came back with 0 bytes, and the peer exited with "Input data was
truncated". Every file that burstmesh writes is synced, and the store's recovery syncs all of `data/`. Nothing synced
a file beside `data/` that another program had written.

## Options

None was timed: all run once, at a start.

| Option | Verdict |
|---|---|
| Sync each file in its loader | Over 20 loaders, and the next new file would be forgotten |
| `syncfs` | One call, but it waits for every other program's writes on that file system, reports their errors, and misses a key that is a link to another one |
| Walk the directory, and sync every file, subdirectory and ancestor | Chosen. It needs no list of names. The ancestors cover `mv restored a` |

The walk runs after the store's recovery, since that frees a full disk, and inside the same retry loop. A file whose fsync has
failed is written again in place first: Linux reports the error once, and a second fsync would succeed without writing.

## Files that are empty anyway

The power can also fail before the first start. Each file was emptied on a running mesh of three. The first guess, that
all four files stop the start, was wrong: only `revocations.json` did, and the other three already counted as damaged or absent.

- `revocations.json` counts as an old backup if an intact copy exists, so pilots wait until the members' copy is merged.
  Without a copy it is never read as "nothing is revoked". Revoking everything automatically would be safe too, but would end
  every pilot's job although the members hold the list.
- A lone member does not use the copy in its own ledger. A revocation with the peer stopped never reaches that copy.
- The files that a peer needs to reach any member cannot be fetched. One check names all of them at once, with a remedy each.
  It matters most for `upgrades.toml`, since an empty TOML file is valid.

## Test

The test mounts an ext4 image on a loop device, copies a directory into it, lets the peer commit, and copies the image,
which then holds what a power loss would leave. A control file that nobody syncs must come back empty.
