"""`target` scaled down to one machine."""
