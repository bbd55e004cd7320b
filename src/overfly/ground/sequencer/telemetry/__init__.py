"""Takes in what the nodes report of themselves, and acts on it."""
