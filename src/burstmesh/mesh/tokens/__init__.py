"""How a lab gets the tokens of its shards: from its own copy of the corpus, or from members."""
