"""Who holds a seat: giving a shard's seats to free workers, and describing them to its leader."""
