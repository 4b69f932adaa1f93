"""A real cluster on loopback, and the ways to break it that the documents say it survives."""
