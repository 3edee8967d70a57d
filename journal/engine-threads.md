# Threads in the native engine

## Problem

An attempt took as long as a step should, and idle cores could not help a late one. A probe with static OpenMP
loops over products and attention gave 3 to 5.4 times on eight threads.

## Design

[docs/internals/native-engine.md](../docs/internals/native-engine.md#threads) describes the loops and their items.
