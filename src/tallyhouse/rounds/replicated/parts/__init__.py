"""Records that a `Job` holds. The rules that change each are in the folder of its feature."""
