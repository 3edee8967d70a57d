"""Which attempts are repeated on another host, and what follows from a difference."""
