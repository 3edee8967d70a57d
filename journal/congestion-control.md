# Congestion control between labs

## Problem

Since [relays](relays.md), two members without an address put every link of the mesh on CUBIC. That choice came from links without delay, where BBR
starved flows. At 100 ms and 100 Mbit/s it left 0.73 and 0.63 of the goodput at 0.1% of loss, and 0.19 and 0.15 at 1%. A mesh with open ports, on BBR, lost nothing.
