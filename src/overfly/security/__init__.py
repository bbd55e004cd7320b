"""Authentication: certificates for nodes, tokens for people, and the log of rejected connections."""
