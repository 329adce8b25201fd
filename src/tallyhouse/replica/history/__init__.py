"""A shard's sealed rounds on disk: storing, healing and reading them."""
