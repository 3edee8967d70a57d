"""Takes operators' decisions to the holder of the directory's lock, which saves them."""
