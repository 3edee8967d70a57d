# The simpler designs did not make the source smaller

The goal was fewer lines than the 58,770 of commit 123f9b9. It was missed.

The table has the net lines of `src/` in the commits that built those designs, by `git show --numstat`. Commits were assigned by their subjects, and some also prepare
later features, so the figures are approximate.

| Commits | Net lines |
|---|---|
| The canary, the verifier, streaming and holds | +289 |
| Members, disks, decisions and upgrades | -327 |
| Custom models | +511 |
| Faults of inputs | +1,010 |
| One object for each open step, one gradient index, the split of the mesh node | +688 |
| Later fixes of wrong answers in those areas | about +500 |
| Together | about +2,700 |

The rest of the growth is new features and speed. The estimate had been -3,400. It was most wrong for the faulty hosts, at -1,300: holds alone took 456 lines.

A search for dead code found one unused parameter and two duplicated helpers to delete. It used vulture, a scan for names, parameters and
attributes that nothing reads, and a comparison of all runs of four or more lines, whose matches were nearly all signatures of one interface.
